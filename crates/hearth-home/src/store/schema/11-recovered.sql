-- The edit that made a record which was fetched from the host, and its number then.
ALTER TABLE records ADD COLUMN made_by BLOB;
ALTER TABLE records ADD COLUMN made_at INTEGER;
CREATE INDEX recovered_records ON records (owner, made_by) WHERE made_by NOT NULL;
