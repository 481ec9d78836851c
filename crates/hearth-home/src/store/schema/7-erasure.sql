-- Each retraction of one of the member's posts after the entry `swept_after` has a tombstone here,
-- if it came no later than the entry `swept_seq`.
ALTER TABLE memberships ADD COLUMN swept_after INTEGER;
ALTER TABLE memberships ADD COLUMN swept_epoch INTEGER;
ALTER TABLE memberships ADD COLUMN swept_seq INTEGER;
CREATE INDEX records_by_owner ON records (owner, grp);

-- Zeros, which are deleted to make room for a retraction when the disk is full.
CREATE TABLE ballast (zeros BLOB NOT NULL);
