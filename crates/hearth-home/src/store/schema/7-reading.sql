-- The entry as of which the host confirmed that the member, with this server's device, is in the
-- group. A private view that has skipped no entry since then may be shown to them.
ALTER TABLE memberships ADD COLUMN admitted_epoch INTEGER;
ALTER TABLE memberships ADD COLUMN admitted_seq INTEGER;

-- A view that is one member's alone came with that member's own pass. The rest await the host's word.
UPDATE memberships
SET admitted_epoch = (SELECT value ->> 'epoch' FROM settings WHERE name = 'host'), admitted_seq = since
WHERE standing = '"active"' AND grp IN (SELECT grp FROM memberships GROUP BY grp HAVING count(*) = 1);
