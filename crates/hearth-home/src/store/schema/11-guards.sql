-- The ids of the failed edits that guard a text, one after another: see `guards.rs`.
ALTER TABLE edits ADD COLUMN guards BLOB;
