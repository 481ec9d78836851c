# A lost laptop

A member who gave `account recover` their phrase got their identity back and nothing else. They had to know each group's id, so they could not even revoke the lost device everywhere.
Yet the host had their groups, and usually their texts. The options were weighed by argument.

## Which groups

| Option | Why, or why not |
|---|---|
| An index from member to groups | It would be global, and on the write path of every join. |
| **Ask every group, as `listGroups` does** | It is rare, and a call already looks at 500 groups at most. A group is listed if `getOwnPosts` would answer, so there is no second rule of access. |

The list is not signed, since no one replica knows it. A relay could leave a group out, and the member can ask again through another server.

## Which records

A personal server keeps each edit in a signed run of its own. The host has the runs as they were sent, often of many edits, and only the lost key could sign them apart.

| Option | Why, or why not |
|---|---|
| Store whole runs as edits | Exports, pairing and returning all take one edit for each run, and released peers refuse more. |
| Take the edits that were sent alone, and bare records for the rest | Two ways to do one thing, and whether a post could return would depend on how busy the outbox had been. |
| **Take only records** | The host signs each post's current version, and the text is checked against that hash. A record needs no edit to be supplied, swept or erased. Its row names the edit, for lists and exports. |

A former member could already fetch their own texts from a private group, but not their files. Now they can fetch both.

## What does not come back

- Earlier versions, hidden posts, and texts that were uncached or evicted. The host does not have them.
- Texts that a hiding ban, a suspension or a seal holds back. `fetch-records` gets them once that has ended.
- The signed edits and their proofs. So if the host then loses those posts too, this server cannot send them again. Pairing passes on only edits, so each device fetches for itself, or imports an export.
  After a restore such a text is supplied when a reader asks, but not offered.

## What a review tried

It recovered a member through a relay, with a file on each of nine posts, and found no fault. A purged post and one under a hiding ban did not come, even with the old device back to supply them.
A recovered text and its file left the disk when they were retracted here while offline, by `retract-all`, or on another device: live, during an absence, or in a private group that the member had left. Fetching again brought none back.
A revision kept its file, and after a restore a newcomer got a text while the old device was off.
