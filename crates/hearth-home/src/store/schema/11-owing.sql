-- A text is now in `offers` from when it is written until the host says that it is safe. No host has
-- said so of the earlier ones.
INSERT OR IGNORE INTO offers (author, grp, place, post)
SELECT author, grp, min(place), post FROM edits WHERE post NOT NULL AND EXISTS (
    SELECT 1 FROM records AS r
    WHERE r.post = edits.post AND owner = author AND r.grp = edits.grp AND NOT uncached)
GROUP BY author, grp, post;
