-- The channels for which a member wants more or less than mentions.
CREATE TABLE notify_levels (
    member TEXT NOT NULL,
    grp BLOB NOT NULL,
    channel BLOB NOT NULL,
    is_muted INTEGER NOT NULL,
    PRIMARY KEY (member, grp, channel)
) WITHOUT ROWID;
