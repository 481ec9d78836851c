-- The posts whose records came from a backup, until the host has said which were retracted since: see `restored.rs`.
CREATE TABLE restored_posts (
    member TEXT NOT NULL,
    grp BLOB NOT NULL,
    post BLOB NOT NULL,
    PRIMARY KEY (member, grp, post)
) WITHOUT ROWID;

-- The members whose groups and posts are yet to be fetched from the host. One who `is_restored` meets no peer
-- until the host has said which of their devices were revoked since the backup.
CREATE TABLE catching_up (member TEXT PRIMARY KEY, is_restored INTEGER NOT NULL) WITHOUT ROWID;
