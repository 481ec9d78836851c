-- Changes that were rejected a moment ago, and may have to be sent again on top of another's.
CREATE TABLE unmerged (id BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TRIGGER note_unmerged AFTER UPDATE OF reason ON edits
WHEN new.shapes AND new.reason IS NOT NULL AND old.reason IS NULL BEGIN
    INSERT OR IGNORE INTO unmerged VALUES (new.id);
END;
