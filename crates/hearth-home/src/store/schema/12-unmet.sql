-- A paired device that has not synced since a loss may hold a lost retraction of any edit up to this place.
ALTER TABLE devices ADD COLUMN unmet INTEGER NOT NULL DEFAULT 0;
