-- Anyone's retractions, oldest first: see `retractions.rs`. `signer` is empty if the host saved it.
CREATE TABLE retractions (
    place INTEGER PRIMARY KEY,
    grp BLOB NOT NULL,
    owner TEXT NOT NULL,
    post BLOB NOT NULL,
    signer BLOB NOT NULL,
    UNIQUE (post, owner, grp, signer)
);
CREATE INDEX retractions_in_groups ON retractions (grp, place);
CREATE INDEX unsaved_retractions ON retractions (owner, signer) WHERE length(signer);

-- Anyone's devices that are known to be revoked.
CREATE TABLE revoked_keys (owner TEXT, key BLOB, PRIMARY KEY (owner, key)) WITHOUT ROWID;
