-- The tokens with which programs act for one member. `era` says which runs of the server accept one.
CREATE TABLE app_tokens (
    hash BLOB PRIMARY KEY,
    member TEXT NOT NULL,
    name TEXT NOT NULL,
    era BLOB NOT NULL,
    UNIQUE (member, name)
) WITHOUT ROWID;
