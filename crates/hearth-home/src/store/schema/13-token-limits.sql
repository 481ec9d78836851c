-- A token may be limited to reading, and to one group.
ALTER TABLE app_tokens ADD COLUMN read_only INTEGER NOT NULL DEFAULT 0;
ALTER TABLE app_tokens ADD COLUMN only_group BLOB;
