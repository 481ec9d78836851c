# Small wrong answers of the command line

Models found these while testing answers, the clients and upgrades.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A saved write exited with 1 when its output was full (`saved-exits-failed`). | A failure to print came before the verdict. | The report of something done only warns. | `exit_codes.rs` |
| `flush` exited with 3 for a retraction that had nothing left to do. | Only a single write looked at `why`. | Both do. | `rejections.rs` |
| A running 0.1.0 server was "not running" (`new-cli-old-home`). | It holds no lock on `api.json`. | If the folder's lock is held, the message says to restart it. | `exit_codes.rs` |
| Three marks of direction were printed raw (`direction-marks`). | The list had nine of twelve. | It has all. | `output::tests` |
| `group find` repeated groups, and left `cursor` out at the end (`group-find-repeats`). | The cursor counted groups, and a founding shifted it. | It is a place among the first four bytes of ids. | `finding.rs` |
| `channel list`, `role list` and `invite list` had no `epoch`. | They built their own JSON. | They have it. | `whole_reads.rs` |

**Cost.** A cursor from an earlier release starts the list again near its beginning. A cursor can give away four of the twenty bytes of a private group's id.
