CREATE TABLE extent (only INTEGER PRIMARY KEY, epoch, first, last, filled, since_ms, texts, used_ms);

CREATE TABLE authors (number INTEGER PRIMARY KEY, did TEXT NOT NULL UNIQUE);

-- A place is a channel's number and a post's index in it. A row whose post's own entry has yet to be
-- applied has no seq, time, id or author.
CREATE TABLE posts (
    place INTEGER PRIMARY KEY,
    seq INTEGER,
    time_ms INTEGER,
    id BLOB,
    author INTEGER,
    -- The newest entry that gave it a body, and what pins that body.
    version INTEGER NOT NULL DEFAULT 0,
    cid BLOB,
    size INTEGER,
    -- The newest entry that hid it or showed it again. Nothing is newer than a retraction.
    hiding INTEGER NOT NULL DEFAULT 0,
    -- -1: uncached, 0: not asked for, 1: asked for in vain, 2: in `texts`, 3: hidden or retracted.
    text INTEGER NOT NULL DEFAULT 0
);
CREATE INDEX posts_by_id ON posts (id);
CREATE INDEX lacking ON posts (text, seq, author) WHERE text < 2;

CREATE TABLE texts (seq INTEGER PRIMARY KEY, place INTEGER, author INTEGER, words TEXT);

-- Its rowid is the post's seq.
CREATE VIRTUAL TABLE trigrams USING fts5 (terms, content = '', columnsize = 0, detail = none, tokenize = ascii);
INSERT INTO trigrams (trigrams, rank) VALUES ('secure-delete', 1);
