# Trying to break the last changes before 0.3.0

A model that wrote none of them read the changes to saving, reading and access since 05348bcc, and every existing test that they changed. It had about half an hour, so most verdicts come from reading. Nothing here was run under load.
The builders' process tests of a hung disk, of private channels and of a device that may be stolen passed, and so did the browser's `conflicts`, `forms` and `marks`. No new slow disk or lying relay was set up.

## The changes

| Change | Verdict | How |
|---|---|---|
| An edit that only shuts a group | It [could publish another moderator's private group](bugs/going-private-and-back-publishes.md). That is fixed. | A test of the rules, and real processes |
| Unvouched devices' edits wait | A server with its root key is not left waiting if, after a loss, it is given a role, rejoins, is unbanned or approved, or its group goes private. | Real processes, in a new test in `sealed.rs` |
| | Retractions and edits with a valid proof never meet the check. | Reading |
| | Replicas decide alike. `whole_since` is in the command, a held run keeps it, and a channel stops together with the group whose record it reads. Commands of earlier rules get 1, which turns the check off. | Reading, and the differential tests |
| | A void proof passes the check. See below. | A test of the rules |
| Badges, tables, spoilers and links | Members' words are escaped on every new path, and a link within the app is built from parsed ids. After a block of code that names its language, a spoiler can open and close in different items of a list. That only misplaces a `span`. | Reading |
| A read of a text gives up after 2 s | No wrong answer or erasure was found. A late text makes a reply stale, or a share not whole, or leaves a frame without it. What erases still uses the read that waits. A stranger's stale read of a public group may be put off as unconfirmed. | Reading |
| Kept proofs, and a halt that comes with its verdict | Nothing was found beyond [the listed limits](kept-proofs.md#limits). | Reading |
| Plain `unseal` and private channels | Nothing was found. The channel's seal now ends only with its group's. | Reading |

## Left open

**A void proof lets an unvouched device use its powers.** `take_on_trust` decides an edit whose proof was signed by a replaced key, and takes its device for trusted. Whoever stole that key can forge such a proof. In [a probe](experiments/void-proof/README.md), the same unban waited with no proof, and was saved with a void one.
It takes a stolen device, the loss of its revocation, and a stolen signing key. The fix is to ask whether the device that vouches for the proof is trusted, and the rules are told that only of the run's own key. It also makes honest lost edits wait for a root key, and there was no time to test that against the order in which a server returns edits and vouches.

**An edit that closes a group can carry any name and About.** `tightens` compares only `public` and `open`, so an unvouched device's whole profile passes. This came from reading, and [a test](../crates/hearth-core/tests/rules/unvouched.rs) has since shown both faults.

## The arguments about vouching

The core of [the argument](vouching.md#what-is-left) stands: the two pasts leave the same bytes, so each request gets one answer in both. These parts do not.

| Claim | Finding |
|---|---|
| The phone can use no other power. | The two faults above refute it. |
| An edit that returns with its proof must pass. | That holds for a valid proof. A void one can be told from it, so a system can do better. |
| Posts in public must pass. | It is a choice between two harms, and none of the five promises forces it. An honest moderator's public post also still waits behind their own held edit, which it names as `after`, until they vouch or abandon that. |
| Each gap needs a third server that is online. | Not the thief's own join, as its row admits. If a member's join was lost too, the thief can make the first one. |
| No system can close the last two gaps. | The page does not claim it. Each names a remedy that is not built, so both are rightly listed as bugs. |

## The changed tests

| Tests | As strict as before? |
|---|---|
| The checker's guarded copies and `trusting`, `mirror.rs`, `polls.rs`, the stories' `cluster.py` | Yes, or stricter. |
| The test of pairs, told twice | Yes. The first telling draws from the earlier 30 lots. |
| The test of pairs gives a phrase | Yes, since 0162de46. Before that it confirmed on every device, which hid a server that has its root key and fails to vouch. |
| The checker's `aftermath` gives a phrase | Yes. It does so only if the server with the root key is revoked or offline. |
| `offline::order`, `stranded`, `private`, `conflicts.test.js`, `forms.test.js` | Yes. Their assertions are the same, or follow the new edit. Only `conflicts.test.js` has posts behind a rejected edit that shuts, and [none follows one through a restore](changed-tests.md#a-change-to-private-no-longer-loses-a-conflict). |
| `outnumber_the_seal`, the load tool's model, the client's mock world, and the added `shuts: false` | Yes |
| `texts_outlast_an_outage_a_dead_line_and_time_offline` | Yes, for the rule as it now is. The case that left it has a test that demands the opposite. |
| The differential tests | From b90218df to 2158fec3 they gave rules 5 and 6 a header of version 7, and failed. They are as before now. |
| The server tests' `Reader` | It was looser in two ways. It now passes over `#cutOff` only after a poll, as servers send it. **It is still looser about `#slow`**, and no test fails on a needless one. That word depends on the machine's load, so such a test would be timed. |
