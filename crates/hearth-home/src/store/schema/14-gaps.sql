-- The members who came from a backup, until they have caught up in the host's epoch of that time: see `gaps.rs`.
CREATE TABLE gaps (member TEXT PRIMARY KEY, epoch INTEGER NOT NULL) WITHOUT ROWID;
INSERT INTO gaps SELECT member, 1 FROM catching_up WHERE is_restored;

-- The groups' ids and devices' keys that this server speaks for all the same.
CREATE TABLE confirmed_across_gaps (
    member TEXT NOT NULL,
    id BLOB NOT NULL,
    PRIMARY KEY (member, id)
) WITHOUT ROWID;
