-- What the server remembers of its host: its addresses and its key.
CREATE TABLE settings (name TEXT PRIMARY KEY, value TEXT NOT NULL) WITHOUT ROWID;

-- The members who live here, oldest first. Their secrets are in key files, never in this database.
CREATE TABLE members (
    did TEXT NOT NULL UNIQUE,
    name TEXT NOT NULL UNIQUE,
    device BLOB NOT NULL,
    device_grant BLOB NOT NULL
);

-- The devices that a member is known to have granted, here or elsewhere.
CREATE TABLE devices (
    member TEXT NOT NULL,
    key BLOB NOT NULL,
    name TEXT NOT NULL,
    revoked INTEGER NOT NULL DEFAULT 0,
    -- The root key's signature that says so, if it has reached this server.
    revocation BLOB,
    UNIQUE (member, key)
);

-- Every edit of every member, in the order accepted. It is pending until one of seq, reason and
-- refusal is set.
CREATE TABLE edits (
    place INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    author TEXT NOT NULL,
    grp BLOB NOT NULL,
    -- The edit, signed, in a run of its own.
    run BLOB NOT NULL,
    -- The author's post that it makes, revises or retracts.
    post BLOB,
    -- Whether it changes the profile, a channel or a role, which later edits may name.
    shapes INTEGER NOT NULL,
    -- Whether it is a retraction, an abandonment or a revocation.
    withdraws INTEGER NOT NULL,
    seq INTEGER,
    reason INTEGER,
    cause INTEGER,
    refusal TEXT,
    -- Whether it was pending here, and only another device has given its verdict. It is still sent.
    hearsay INTEGER NOT NULL DEFAULT 0,
    -- Whether it failed, and the member has since sent it again or chosen not to.
    dismissed INTEGER NOT NULL DEFAULT 0,
    pending INTEGER AS (coalesce(seq, reason, refusal) IS NULL)
);
CREATE INDEX edits_by_author ON edits (author, place);
CREATE INDEX edits_by_post ON edits (post, place) WHERE post IS NOT NULL;
CREATE INDEX shaping_edits ON edits (author, grp, place) WHERE shapes;
CREATE INDEX pending_edits ON edits (author, grp, place) WHERE pending;
CREATE INDEX unsaved_edits ON edits (author, place) WHERE seq IS NULL AND NOT dismissed;
CREATE INDEX hearsay_edits ON edits (place) WHERE hearsay;
CREATE INDEX failed_withdrawals ON edits (author, place)
    WHERE withdraws AND coalesce(reason, refusal) IS NOT NULL AND NOT dismissed;

-- The members' own records, one for each version of a post, and the parts of their attachments.
CREATE TABLE records (
    post BLOB NOT NULL,
    owner TEXT NOT NULL,
    grp BLOB NOT NULL,
    cid BLOB NOT NULL,
    slot INTEGER NOT NULL,
    size INTEGER NOT NULL,
    uncached INTEGER NOT NULL,
    PRIMARY KEY (post, owner, grp, cid)
) WITHOUT ROWID;

-- The edits whose attachments the host's caches have yet to get.
CREATE TABLE uploads (id BLOB PRIMARY KEY) WITHOUT ROWID;

-- All that may hold a post's text is in slots, where it can be erased for certain.
CREATE TABLE slots (slot INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
CREATE TABLE free_slots (room INTEGER, slot INTEGER, PRIMARY KEY (room, slot)) WITHOUT ROWID;

-- The members' retracted posts. No record of one is ever stored again.
CREATE TABLE tombstones (
    post BLOB NOT NULL,
    owner TEXT NOT NULL,
    grp BLOB NOT NULL,
    PRIMARY KEY (post, owner, grp)
) WITHOUT ROWID;

-- The groups that each member has to do with, and where they stand as of the entry `since`.
CREATE TABLE memberships (
    grp BLOB NOT NULL,
    member TEXT NOT NULL,
    standing TEXT,
    since INTEGER NOT NULL DEFAULT 0,
    -- The channels as the member last saw them, once they may see the group no more.
    last_channels BLOB,
    -- Up to this entry, each of the member's posts has a retraction, here or in the log.
    searched INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (grp, member)
) WITHOUT ROWID;

-- Each group's view, with other people's bodies, which all the members here share.
CREATE TABLE views (grp BLOB PRIMARY KEY, slot INTEGER NOT NULL, size INTEGER NOT NULL);

-- The hashes of browsers' sessions, and of the keys in sign-in links.
CREATE TABLE sessions (
    hash BLOB PRIMARY KEY,
    member TEXT NOT NULL,
    is_link INTEGER NOT NULL,
    expires_ms INTEGER NOT NULL
) WITHOUT ROWID;

-- How many posts of a channel a member has seen.
CREATE TABLE read_marks (
    member TEXT NOT NULL,
    grp BLOB NOT NULL,
    channel INTEGER NOT NULL,
    posts INTEGER NOT NULL,
    PRIMARY KEY (member, grp, channel)
) WITHOUT ROWID;

-- The peers that a member added or paired with, and where to dial them.
CREATE TABLE peers (
    member TEXT NOT NULL,
    key BLOB NOT NULL,
    endpoint TEXT NOT NULL,
    -- Whose device the key is, once it has answered.
    did TEXT,
    -- Whether a browser added it, so that it is dialled only where a published address would be.
    guarded INTEGER NOT NULL,
    PRIMARY KEY (key, member)
) WITHOUT ROWID;

-- The edits that are carried for others, with their bodies.
CREATE TABLE parcels (id BLOB PRIMARY KEY, slot INTEGER NOT NULL, size INTEGER NOT NULL) WITHOUT ROWID;
