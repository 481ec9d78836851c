-- How many notices in a row a browser's service has put off, and until when it is left alone.
ALTER TABLE subscriptions ADD COLUMN failures INTEGER NOT NULL DEFAULT 0;
ALTER TABLE subscriptions ADD COLUMN rests_until_ms INTEGER NOT NULL DEFAULT 0;

-- The newest post of each channel that one browser was notified of. It begins with its member's `notified`.
CREATE TABLE pushed (
    session BLOB NOT NULL,
    grp BLOB NOT NULL,
    channel INTEGER NOT NULL,
    epoch INTEGER NOT NULL,
    post_index INTEGER NOT NULL,
    PRIMARY KEY (session, grp, channel)
) WITHOUT ROWID;
CREATE TRIGGER end_pushed AFTER DELETE ON sessions BEGIN
    DELETE FROM pushed WHERE session = old.id;
END;
INSERT INTO pushed
SELECT session, grp, channel, epoch, post_index
FROM subscriptions JOIN sessions ON id = session JOIN notified USING (member);
