-- The signed runs of other members' retractions, oldest first: see `witnessed.rs`.
CREATE TABLE witnessed (
    place INTEGER PRIMARY KEY,
    grp BLOB NOT NULL,
    id BLOB NOT NULL UNIQUE,
    -- The last epoch in which the host is known to have had it.
    epoch INTEGER NOT NULL,
    run BLOB NOT NULL,
    -- What the host said of it, as an encoded `Testimony`.
    testimony BLOB NOT NULL
);
CREATE INDEX witnessed_in_groups ON witnessed (grp, place);
CREATE INDEX witnessed_by_epoch ON witnessed (epoch, grp);
