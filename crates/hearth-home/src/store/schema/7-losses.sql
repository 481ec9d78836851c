-- The host's signed proofs of verdicts. One may cover several edits.
CREATE TABLE attestations (number INTEGER PRIMARY KEY, signed BLOB NOT NULL);

-- Each edit's attestation from the earliest epoch, and from the latest.
CREATE TABLE attested (
    id BLOB PRIMARY KEY,
    saved INTEGER NOT NULL,
    first INTEGER NOT NULL,
    first_epoch INTEGER NOT NULL,
    last INTEGER NOT NULL,
    last_epoch INTEGER NOT NULL
) WITHOUT ROWID;

-- Whether the host has attested the edit's verdict, or was asked to, in this epoch and by this key.
ALTER TABLE edits ADD COLUMN checked INTEGER NOT NULL DEFAULT 0;
CREATE INDEX unchecked_edits ON edits (author, grp, place)
    WHERE NOT checked AND NOT pending;

-- The edits that the host may have lost, or that wait for one which it lost.
CREATE TABLE returns (
    author TEXT NOT NULL,
    grp BLOB NOT NULL,
    place INTEGER NOT NULL UNIQUE,
    PRIMARY KEY (author, grp, place)
) WITHOUT ROWID;

-- Whether a group was public as of an entry, in each epoch. The host has listed its closings up to
-- `listed`, and `due` says that it has hinted at more.
CREATE TABLE readers (
    grp BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    public INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    listed INTEGER NOT NULL DEFAULT 0,
    due INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (grp, epoch)
) WITHOUT ROWID;

-- The entries that took reading from someone. `gap` says that some before this one are not here.
CREATE TABLE closings (
    grp BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    id BLOB NOT NULL,
    gap INTEGER NOT NULL,
    PRIMARY KEY (grp, epoch, seq)
) WITHOUT ROWID;

-- A version of a post that is given to nobody until the closings of `epoch` before `seq` are back.
-- With epoch 0 they are not known, and it is given only if it still has the number `seq`.
CREATE TABLE withheld (
    id BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    author TEXT NOT NULL,
    grp BLOB NOT NULL,
    post BLOB NOT NULL,
    released INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (id, epoch)
) WITHOUT ROWID;
CREATE INDEX withheld_posts ON withheld (post) WHERE NOT released;
CREATE INDEX withheld_in_groups ON withheld (author, grp, epoch) WHERE NOT released;
CREATE INDEX withheld_unknown ON withheld (grp) WHERE epoch = 0;
