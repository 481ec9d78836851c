-- Whether the edit pins a cacheable text that the host has never said that it has safely. Its member is
-- told that it is pending until then, even if it has a number.
ALTER TABLE edits ADD COLUMN unconfirmed INTEGER NOT NULL DEFAULT 0;
UPDATE edits SET unconfirmed = 1
WHERE pending AND NOT withdraws AND place NOT IN (SELECT place FROM returns) AND EXISTS (
    SELECT 1 FROM records AS r
    WHERE r.post = edits.post AND owner = author AND r.grp = edits.grp AND NOT uncached);
CREATE INDEX unconfirmed_edits ON edits (author, grp, place) WHERE unconfirmed AND seq IS NOT NULL;
