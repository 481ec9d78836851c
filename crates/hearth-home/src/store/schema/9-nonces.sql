-- Until now a withdrawal's nonce was kept only in its run, after the key "nonce": see `resends.rs`.
-- An index takes far less room than rewriting those rows would.
CREATE INDEX older_withdrawals_by_nonce ON edits (substr(run, instr(run, x'656e6f6e636548') + 7, 8))
    WHERE withdraws AND nonce IS NULL;
