-- Where to notify a browser. It ends with that browser's session.
CREATE TABLE subscriptions (
    session BLOB PRIMARY KEY,
    endpoint TEXT NOT NULL UNIQUE,
    p256dh TEXT NOT NULL,
    auth TEXT NOT NULL
) WITHOUT ROWID;
CREATE TRIGGER end_subscription AFTER DELETE ON sessions BEGIN
    DELETE FROM subscriptions WHERE session = old.id;
END;

-- The newest post of each channel that a member was notified of.
CREATE TABLE notified (
    member TEXT NOT NULL,
    grp BLOB NOT NULL,
    channel INTEGER NOT NULL,
    epoch INTEGER NOT NULL,
    post_index INTEGER NOT NULL,
    PRIMARY KEY (member, grp, channel)
) WITHOUT ROWID;
