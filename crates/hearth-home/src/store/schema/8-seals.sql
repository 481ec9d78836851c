-- The host now withholds bodies after a loss. This server shows it the closings that it knows of:
-- `word` is the host's signed word on this one and perhaps on those after it, and `unrecalled` says
-- that the host has yet to be shown it in this epoch.
ALTER TABLE closings DROP COLUMN gap;
ALTER TABLE closings ADD COLUMN word BLOB;
ALTER TABLE closings ADD COLUMN unrecalled INTEGER NOT NULL DEFAULT 0;
CREATE INDEX unrecalled_closings ON closings (grp) WHERE unrecalled;
UPDATE closings SET unrecalled = 1 WHERE grp IN (SELECT grp FROM withheld WHERE NOT released);

-- The members who have yet to finish their return to a group, and to report that.
CREATE TABLE unreported (author TEXT NOT NULL, grp BLOB NOT NULL, PRIMARY KEY (author, grp)) WITHOUT ROWID;
INSERT INTO unreported SELECT DISTINCT author, grp FROM withheld WHERE NOT released;
-- An earlier release did not report, so after a loss any seal may still wait for this server.
INSERT OR IGNORE INTO unreported SELECT member, grp FROM memberships
WHERE standing IS NOT NULL AND (SELECT value ->> 'epoch' FROM settings WHERE name = 'host') > 1;
DROP TABLE withheld;

-- The host has listed a group's closings up to `listed`, and has none after it up to the entry
-- `heard`. There may be some up to `seen`, so from `due_ms` on it is asked.
DROP TABLE readers;
CREATE TABLE listings (
    grp BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    listed INTEGER NOT NULL DEFAULT 0,
    heard INTEGER NOT NULL DEFAULT 0,
    seen INTEGER NOT NULL DEFAULT 0,
    due_ms INTEGER NOT NULL DEFAULT 0,
    PRIMARY KEY (grp, epoch)
) WITHOUT ROWID;
CREATE INDEX unheard_listings ON listings (due_ms) WHERE seen > heard;
