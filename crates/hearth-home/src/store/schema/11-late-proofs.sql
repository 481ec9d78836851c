-- The edits whose attestation from before a loss may tell more than the host now knows of them.
CREATE TABLE late_proofs (id BLOB PRIMARY KEY) WITHOUT ROWID;
