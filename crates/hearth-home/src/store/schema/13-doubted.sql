-- Whether the edit was rejected after a loss, while a paired device may have had a proof that it was saved.
ALTER TABLE edits ADD COLUMN doubted INTEGER NOT NULL DEFAULT 0;
CREATE INDEX doubted_edits ON edits (author, place) WHERE doubted;
