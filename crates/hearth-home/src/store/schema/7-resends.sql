-- An edit's nonce tells which request it answers: see `resends.rs`. A withdrawal's is not kept.
ALTER TABLE edits ADD COLUMN nonce BLOB;
CREATE INDEX edits_by_nonce ON edits (nonce) WHERE nonce IS NOT NULL;
CREATE INDEX resendable_edits ON edits (substr(id, -8)) WHERE seq IS NULL AND NOT withdraws;
CREATE INDEX rejected_edits ON edits (author, place)
    WHERE coalesce(reason, refusal) IS NOT NULL AND seq IS NULL AND NOT dismissed AND NOT withdraws;
