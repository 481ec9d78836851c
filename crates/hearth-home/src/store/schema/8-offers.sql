-- The posts whose bodies the host dropped at a new epoch, and has yet to get again: see
-- `writes/offering.rs`. `place` is that of the post's first edit here.
CREATE TABLE offers (
    place INTEGER PRIMARY KEY,
    author TEXT NOT NULL,
    grp BLOB NOT NULL,
    post BLOB NOT NULL,
    -- How often it has been offered in vain.
    misses INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX offers_in_groups ON offers (author, grp, place);
