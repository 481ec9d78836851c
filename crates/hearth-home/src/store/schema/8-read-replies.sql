-- The replies past a channel's read mark that a member has seen in a thread.
CREATE TABLE read_replies (
    member TEXT NOT NULL,
    grp BLOB NOT NULL,
    channel INTEGER NOT NULL,
    epoch INTEGER NOT NULL,
    post INTEGER NOT NULL,
    PRIMARY KEY (member, grp, channel, epoch, post)
) WITHOUT ROWID;
