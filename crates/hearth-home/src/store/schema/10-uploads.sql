-- How often an upload has become owed anew. A try pays only for the times before it began.
ALTER TABLE uploads ADD COLUMN renewals INTEGER NOT NULL DEFAULT 0;
