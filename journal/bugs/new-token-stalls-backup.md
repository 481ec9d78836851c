# Removing a dead node stalls the following backup (open)

- **Found by:** a model reading the project's own records.
- **How it showed:** `remove` of a node that cannot confirm its erasing replaces the admin token. `cluster follow` is refused until the operator has copied the new one, just after a failure. `hearth_backup_lag_seconds` grows meanwhile.
- **Cause:** The backup has no secret of its own, and the dead node's disk has the one that it shows.
- **Fix:** None was built. The nodes cannot tell the backup from that disk's thief, since both show the same bytes.
- **Not chosen:** Keeping the old token good for backups would give the thief every group's log. Letting a backup enrol a secret of its own with the admin token would let a thief enrol too.
- **What would do:** Credentials for a backup that the authority issues and an order revokes, as a relay has. That is a new step for every operator.
