# Carrying a fellow member's edits

## Verdicts that a peer brings back

The design had a peer's verdict as a hint, to be confirmed by a signed frame or by a group server. A frame proves only `saved`. A member
who is cut off for weeks would see "a peer says that this was rejected", and could not safely send it again, since a lying peer could then
make them post twice.

Having the host sign a verdict on request took a dozen lines in `getVerdicts`, and removed hints altogether: there is no third state to
store, show or test. Each verdict is signed alone. One signature over a batch would be cheaper, but a carrier could not then give a banned
member their own verdict without everyone else's.

## Looking up before sending

`hearth-load peers --servers 300 --groups 6`, counting the edits that the host was sent (each run also has 612 foundings, channels and joins):

| Seed | Edits | With the look-up | Without (`experiments/peers/carry-without-a-look-up.patch`) |
|---|---|---|---|
| 1 | 4,844 | 6,190 | 6,415 |
| 2 | 4,747 | 5,925 | 6,276 |

We expected far more. Here most carriers are online, so an edit is decided before it has spread, and the look-up saves only 23% and
38% of the repeats. It is there for a region that syncs through an outage and returns at once, which this run does not play. It stays
because the same question brings the receipt.

## Private groups when nobody can ask the host

Two rules collide. Nothing private may be served on a stale list of members; and an author who is cut off must be able to hand a post to a
peer, in a group that is private by default.

| Option | Outcome |
|---|---|
| Give nothing while stale | Carrying never works when it is needed. |
| Go by the last view | Someone banned during the outage gets everyone's queued posts, and the frames that they missed. |
| Encrypt each edit to the host | No leak. It needs a second way in at the nodes, and a carrier could neither check a parcel nor match it to a retraction. Not built. |
| Only the author's own edits, only to a peer whom they added | Chosen. The most that leaks is a member's own new post, to someone whom they picked and who was banned since. |

With the host in reach the view is not used at all, even a fresh one. It may lack the member's page, and no page says which keys are revoked.

The first simulated run failed on this rule: 4 of 60 servers carried an edit for ever. Each was cut off, had taken an edit to a private
group after its view had passed the entry, and was not allowed to name it to anyone. A server now asks its chosen peers for verdicts by id.

## Addresses are posts

An action and a field in the member's page would make every address easy to find. It would also put a home's address in a log that nothing
can erase. As a post it can be retracted and hidden, and the rules, pages and checker did not change. The price is that an address scrolls
away in a busy channel, so a group that relies on them opens one called `peers`.

The guard checks the addresses that a name resolves to and dials those, so the name cannot change in between. Refusing private ranges was
not enough: a home network's IPv6 addresses are global. The machine's own prefix is refused too.

## Bodies that a carrier keeps

A carrier that takes an edit late may hold the text of a post that was saved and retracted before it looked, and no frame will ever say so.
So it keeps a body only if the edit's number is higher than its view's was when it took it, and drops all of them when the view jumps.

To offer a body, a connection showed its owner's pass, which a carrier lacks. A grant from the owner would have let the carrier hear
requests from the owner's other groups. It offers a hash of the one reference instead, and so is asked only about what it already knew.

## Found by playing the parts

- **A lying member** can sign thousands of edits that wait for one that never comes, and date them first. Each held a place in the
  carrier's window for 30 seconds, so a full quota would have delayed honest edits by about ten minutes. Waiting edits no longer count.
- **A wrong clock** did change more than the shown time. Invites and timeouts were given their ends by the personal server's clock, so a
  year slow made every invite expired. They now go by the host's, which its challenge already held.
- **A cut-off view** followed 8,400 entries through a peer and showed no post, in one run of a test that had passed before. The server had
  been killed before it had loaded the channel's first page. Peers now pass on the host's signed pages too.
