-- The group's name as the member last saw it: see `views/naming.rs`.
ALTER TABLE memberships ADD COLUMN last_name TEXT;

-- Whether no sync with this peer has reached its end since it was added or paired.
ALTER TABLE peers ADD COLUMN unfinished INTEGER NOT NULL DEFAULT 0;
