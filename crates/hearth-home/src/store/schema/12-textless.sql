-- Abandonments and revocations, which are looked for once for each edit that is held back for want of its text.
CREATE INDEX other_withdrawals ON edits (author, post, place) WHERE withdraws AND post IS NULL;
