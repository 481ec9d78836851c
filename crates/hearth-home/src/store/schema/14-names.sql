-- The newest name that a view has shown for each private channel and role, in case the host loses it.
CREATE TABLE seen_names (
    grp BLOB NOT NULL,
    -- The edit that created the channel or the role.
    id BLOB NOT NULL,
    is_role INTEGER NOT NULL,
    name TEXT NOT NULL,
    -- The edit that gave the name, and its entry.
    version BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    seq INTEGER NOT NULL,
    PRIMARY KEY (grp, id)
) WITHOUT ROWID;
