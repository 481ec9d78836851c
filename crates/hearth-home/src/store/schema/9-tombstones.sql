-- Whether the host has said that the post is retracted. If not, the tombstone falls with the
-- retractions that it rests on: see `records.rs`.
ALTER TABLE tombstones ADD COLUMN firm INTEGER NOT NULL DEFAULT 1;
UPDATE tombstones SET firm = 0
WHERE (post, owner, grp) IN (SELECT post, author, grp FROM edits WHERE withdraws AND seq IS NULL);
CREATE INDEX rejected_withdrawals ON edits (reason) WHERE withdraws AND reason NOT NULL;
