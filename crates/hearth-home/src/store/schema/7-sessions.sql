-- Browsers' sessions: see `web/resuming.rs`. Tokens and links are no longer stored, so those of
-- format 6 end here.
DROP TABLE sessions;
CREATE TABLE sessions (
    id BLOB PRIMARY KEY,
    key BLOB NOT NULL,
    member TEXT NOT NULL,
    expires_ms INTEGER NOT NULL
) WITHOUT ROWID;
