# Checking what relays answer and keep

A model that wrote none of it read the relay's mirror, its cache of texts and the signed heads, and tried them on real processes, in a debug build on a crowded machine.
It found two bugs, which are fixed: [a purge that a relay missed](bugs/relay-misses-purge-as-it-subscribes.md), and [a misnamed field](bugs/greeting-misnames-signs-heads.md).

## What was run

| Trial | Cases | Result |
|---|---|---|
| Reading after a ban, a hiding ban, a removal, leaving, a revocation here or in another group, and a change to private. The relay was live, paused, cut off for 1.5 s or 30 s, restarted, or resting the group. | 7 × 6 | Nobody was told of a later entry. A former member's new connection got nothing at all. |
| Asking for a text that the relay had held for 32 s, in a frame or from a fetch, after a retraction, a revision, a hiding, a hiding ban, a purge and a suspension. The relay was live, paused, briefly cut off, or resting the group. | 6 × 4 | None was given. |
| A restore under a live and a paused relay | 2 | A member whose join was lost got nothing, and nobody got a text under the seal. |
| A mock relay that kept a retraction from a personal server. It withheld heads, passed true ones without frames, lowered them, stripped or replayed their proofs, or dropped `signsHeads` from a later greeting. | 6 | Every read from 10 to 45 s after the retraction was stale. |
| Earlier stories of faults on relays, access, revocation, freshness and `follow` | 46 | All ended rightly, before the two fixes. |

The first trial asked by `#follow`, `#probe`, a poll's summary, `getMembers`, `findPosts`, `getSummary`, `getSummaries` and `getBodies`, on a connection that had been let in and on a new one.
Each of the first four trials had a control that did get its answers. Their scripts are not among the tests.

## What was not

- TLS, chains of relays, attachments, nodes that do not hold the group, and anything under load.
- A relay's memory itself. Only what it gives out was looked at, and never for the whole ten minutes.
- A seal that lists a lost ban. `a_member_whose_lost_ban_a_seal_lists_gets_nothing_from_a_relay` covers that.
- A first greeting without `signsHeads` on a connection without TLS. By the code, the client then takes the relay's word for heads, since only an endorsement shows that the host signs.
