-- Whether a former member has asked that the group be followed no longer.
ALTER TABLE memberships ADD COLUMN forgotten INTEGER NOT NULL DEFAULT 0;
CREATE INDEX refused_edits ON edits (author, refusal) WHERE refusal NOT NULL;
