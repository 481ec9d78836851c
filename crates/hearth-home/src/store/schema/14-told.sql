-- The indexes of the mentions that were notified, as a JSON list. NULL stands for all up to `post_index`.
ALTER TABLE pushed ADD COLUMN mentions TEXT;
ALTER TABLE notified ADD COLUMN mentions TEXT;
