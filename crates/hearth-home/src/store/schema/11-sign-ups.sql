-- The groups whose invites let newcomers sign up here. `sponsor` is the member through whose eyes
-- an invite is checked.
CREATE TABLE sign_up_terms (
    grp BLOB PRIMARY KEY,
    sponsor TEXT NOT NULL,
    people INTEGER NOT NULL,
    disk_bytes INTEGER NOT NULL
) WITHOUT ROWID;

-- The members who signed up. `uses_left` is what the invite had left after them. `bytes` counts
-- their records, and each edit as its size and 1,024 more for its indexes and proofs. The row of one who
-- is `removed` outlasts their account, since they have used their invite.
CREATE TABLE sign_ups (
    member TEXT PRIMARY KEY,
    grp BLOB NOT NULL,
    invite BLOB NOT NULL,
    uses_left INTEGER NOT NULL,
    time_ms INTEGER NOT NULL,
    bytes INTEGER NOT NULL DEFAULT 0,
    removed INTEGER NOT NULL DEFAULT 0
) WITHOUT ROWID;
CREATE INDEX memberships_by_member ON memberships (member);
CREATE TRIGGER charge_for_edit AFTER INSERT ON edits BEGIN
    UPDATE sign_ups SET bytes = bytes + 1024 + length(new.run) WHERE member = new.author;
END;
CREATE TRIGGER charge_for_record AFTER INSERT ON records BEGIN
    UPDATE sign_ups SET bytes = bytes + new.size WHERE member = new.owner;
END;
CREATE TRIGGER refund_for_record AFTER DELETE ON records BEGIN
    UPDATE sign_ups SET bytes = max(0, bytes - old.size) WHERE member = old.owner;
END;

-- The public keys of members' passkeys, as SubjectPublicKeyInfo.
CREATE TABLE passkeys (
    id TEXT PRIMARY KEY,
    member TEXT NOT NULL,
    key BLOB NOT NULL,
    made_ms INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX passkeys_by_member ON passkeys (member);
CREATE INDEX sessions_by_member ON sessions (member, expires_ms);
