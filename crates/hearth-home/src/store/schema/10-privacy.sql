-- Whether an edit was written for a private group, so that no view that says "public" lets it go to a peer.
ALTER TABLE edits ADD COLUMN private INTEGER NOT NULL DEFAULT 0;
