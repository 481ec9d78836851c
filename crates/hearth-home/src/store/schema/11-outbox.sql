-- The index also has the edits that were dismissed, so that listing the outbox by status reads no saved one.
DROP INDEX unsaved_edits;
CREATE INDEX unsaved_edits ON edits (author, place, dismissed) WHERE seq IS NULL;
