-- Whether an edit was written for a private group, so that no view that says "public" lets it go to a peer.
ALTER TABLE edits ADD COLUMN private INTEGER NOT NULL DEFAULT 0;
-- Nothing says what an edit that is queued already was written for.
UPDATE edits SET private = 1 WHERE pending AND NOT withdraws;
