-- Retractions that went to a group on the member's word alone: see `writes/guesses.rs`.
CREATE TABLE guesses (
    id BLOB PRIMARY KEY,
    missed INTEGER NOT NULL DEFAULT 0
) WITHOUT ROWID;
