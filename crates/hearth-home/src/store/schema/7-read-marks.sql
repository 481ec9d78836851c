-- A count of posts means nothing in a later epoch, so a mark also has its epoch, and when the last of
-- those posts was admitted. An older mark is of no known epoch, and covers nothing after this step.
ALTER TABLE read_marks ADD COLUMN epoch INTEGER NOT NULL DEFAULT 0;
ALTER TABLE read_marks ADD COLUMN time_ms INTEGER NOT NULL DEFAULT 0;
UPDATE read_marks SET time_ms = unixepoch() * 1000;
