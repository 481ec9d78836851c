-- Whom each member has blocked, in all their groups.
CREATE TABLE blocks (member TEXT NOT NULL, blocked TEXT NOT NULL, PRIMARY KEY (member, blocked)) WITHOUT ROWID;

-- The posts that members here have reported, until a moderator here closes the report. `channel` and
-- `post_index` say where the post was.
CREATE TABLE complaints (
    grp BLOB NOT NULL,
    post BLOB NOT NULL,
    reporter TEXT NOT NULL,
    channel INTEGER NOT NULL,
    post_index INTEGER NOT NULL,
    reason TEXT NOT NULL,
    time_ms INTEGER NOT NULL,
    PRIMARY KEY (grp, post, reporter)
) WITHOUT ROWID;
CREATE INDEX complaints_by_reporter ON complaints (reporter);
