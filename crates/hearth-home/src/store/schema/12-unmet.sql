-- A paired device that has not synced since a loss may hold a lost retraction of any edit before this place.
ALTER TABLE devices ADD COLUMN unmet INTEGER NOT NULL DEFAULT 0;
-- The last place when this server heard of that loss, and the time then, as an edit's id begins with it.
ALTER TABLE devices ADD COLUMN loss_place INTEGER;
ALTER TABLE devices ADD COLUMN loss_time BLOB;
