# Limits after a disaster, tried again

A model that [listed the journal's admissions](faults-in-0.3.0/from-the-journal.md) proposed a fix for part of each of these. Another tried each proposal against the code, by reading. Nothing here was proved by a tool.

## A survivor's texts are blank (L1)

The proposal was to keep them unshown, and release them on the root key's word.

The root key knows nothing of retractions. In one past its member retracted a post, and the host lost that. In the other they did not. If the member still has a device, that gives the right answer in both, and has the text as well.
If they have lost every device, the phrase signs the same word in both, so the retracted post would be shown. Until then it would also lie on the host's disk for ever, in the name of an author who may never return.
So the proposal turns a blank post into an ignored retraction, which is the worse of the two.

## Void proofs lose saved edits (L10)

Two cases were named in which the thief does not have every secret. A node that signs with the old key after an absence [has since been mended](bugs/returning-node-signs-with-old-key.md).
The other is a stolen disk that is started as a node, and links before it is removed. It is then [given the other shares](proof-keys.md), so that thief does have every secret. The nodes cannot refuse it, since it shows the same bytes as that node after a restart.

## A group that had gone private shows who posted when (S7)

The proposal was to let nobody read a public group under its seal.

The entries that survived were public, so only those that return can tell a stranger anything. A server recalls the closings that it knows of before it sends any edit, and from that recall on [strangers are refused](bugs/listed-privacy-still-public.md).
The host's word on the change to private came with the verdict of each text, and any other reader asked for it within 10 ms for each member. So the gap was a join or a reaction by someone who was cut off within that time, and who is the first to return.
[That word now comes with every verdict in a private group.](bugs/returning-join-shows-private-member.md)

What is left is an edit whose verdict a carrier brought, or whose author was cut off before they could ask for a change that is older than the four newest closings.
The proposal would close that too, until the operator ends the seal. But it would take every public group from all its readers until the last moderator is back, after each disaster, so it was not built.
A narrower rule would have each attestation name the change to private, and the host treat that as a recall. That is possible, and there was no time to build it.

## An earlier owner closes a channel (S9)

The proposal was to hold back what cannot be undone, or to void it once the hand-over returns.

A seal already holds `closeChannel` for as long as it awaits anyone, the heir included once the hand-over has been shown. After that the host holds the same bytes as if there had been no hand-over, and a true owner must be able to close a channel.
To void the closing needs an entry that reopens a channel. No released reader has one, so that too needs a new version of the protocol. The channel's posts stay readable meanwhile.

## A carrier's proof overrules a rejection (W1)

The proposal was that a device knows whether it gave the edit to any peer, and could say so.

It could, but that changes no answer. For an edit that it gave away, [both pasts](bugs/saved-post-listed-as-rejected.md#why-no-system-seems-able-to-end-that) remain, and to call the rejection doubtful for ever is that page's first attempt.
For an edit that it gave nobody, the rejection is final already. So the argument stands.

## The smaller wrong answers (W4)

| Case | Why it stays |
|---|---|
| Approval stays on | [A sequel cannot carry it.](bugs/late-proof-leaves-approval-on.md) It fails closed. |
| A returning `clear-reaction` is void after 65,536 later reactions | Sequels could give the spared reactions back, but with one entry each, so one command would have no bound. The moderator can clear again. |
| A carried hiding beats its unhiding | The unhiding's author is away with both proofs. The host holds the same bytes as if the hiding had been queued and never lifted. |
| Clocks decide an unproved unban | That takes the epoch in each signed edit, which [no released peer can decode](bugs/slow-clock-rejects-unban.md). |
| Two channels share a name | Both edits were saved, and neither may be changed. Commands ask for an id. |
