-- Whether the host has shown that it keeps a device out. A revocation that was made here has the root
-- key's signature, and its edits say how far it has come.
ALTER TABLE devices ADD COLUMN enforced INTEGER NOT NULL DEFAULT 0;
UPDATE devices SET enforced = revoked AND revocation IS NULL;

-- The entries of retractions that this server is to witness, and whose runs it has yet to fetch.
CREATE TABLE unfetched (grp BLOB NOT NULL, seq INTEGER NOT NULL, PRIMARY KEY (grp, seq)) WITHOUT ROWID;
-- A group whose log has shown the revocation. A fresh reply about that group confirms it.
ALTER TABLE devices ADD COLUMN logged_in BLOB;
