# Fetching a member's own edits

Three bugs had one cause: a server lacked edits that its member had signed and the host had saved. A restored server [forgot a `once`](bugs/restored-server-forgets-once.md), a recovered one [could bring nothing back](bugs/recovery-leaves-out-edits.md), and `resend` [missed an old copy](bugs/resend-doubles-old-copy.md).

## Where to get them

| Option | Outcome |
|---|---|
| Read the log with its evidence. | Not built. It downloads everyone's runs, and a private group refuses it to a former member. |
| Have the host keep `once` unique, by making every such write a copy. | Not built. A copy has no `after`, and a repeat would be rejected where it must get the same answer. |
| Add `edits` to `getOwnPosts`. | Chosen. That call already finds an author's entries from a table of hashes, and answers former members. The ids and numbers are in its signed list, so a relay can leave none out. |

## Runs of several edits

A personal server keeps each edit in a run of its own, and a proof goes only with such a run. An id does not depend on its run, so a restored server signs its own key's edits apart again, and lacks none.
A recovered server has another key. It first kept the runs that hold one edit, which [was undone](bugs/recovery-leaves-out-edits.md). For the others we weighed two ways, and built neither:

- **A run with stubs,** as exports have. Every part of a personal server would take it as it is. But then anyone could cut a run, and so choose which of its edits are decided, and every replica and auditor would have to read the new form.
- **A pick from the whole run,** as a witness makes for a hand-over. The host would have to take any edit that way on the word of its author's device. The server would need a table of shared runs, and syncs and exports a form for them.

The second is the one to try.

## A repeat that comes too early

Until the edits are fetched, an unknown `once` may be a repeat. We could have queued the write and dropped it later, but its caller would have been told of an edit that never comes to be, and no carrier could have been given it.
So it is refused as unavailable. The command line and the web app send a `once` with every write, and would then not work offline. They say `first` when they have just made the key.
