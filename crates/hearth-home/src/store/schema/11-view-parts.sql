-- A view is stored in parts, so that a change writes little. A part with an empty name is a whole
-- view, as earlier formats kept it.
CREATE TABLE view_parts (
    grp BLOB NOT NULL,
    part BLOB NOT NULL,
    slot INTEGER NOT NULL,
    size INTEGER NOT NULL,
    PRIMARY KEY (grp, part)
) WITHOUT ROWID;
INSERT INTO view_parts SELECT grp, x'', slot, size FROM views;
DROP TABLE views;
ALTER TABLE view_parts RENAME TO views;
