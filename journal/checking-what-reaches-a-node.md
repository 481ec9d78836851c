# Checking what relays no longer ask of nodes

A reviewer who had written none of them tried to break [the changes that spare nodes](what-reaches-a-node.md), from 9cbe2a2e to 4acf4cfd. One small bug was found and fixed. No way was found to a text, a private fact or a false mark of freshness.
The trials used the server's own tests, with one node and one or two relays. Nothing was tried under load.

## Getting past a closing

| Attempt | How it was checked | Result |
|---|---|---|
| A witness is let in at two chained relays, and is then banned, or revoked, or the group becomes private. The relays get no more frames, but their calls pass. The witness asks for an old run, a new one, and a new entry. | A new test, which fails if the round does not wait | All are refused. A round ends only once the feed has reached the node's head, and the asker is judged again then. |
| A device is revoked in a group, and asks a relay for that group's private channel, whose log has no word of it. | A new test | Its feed ends before the next post, and every call is refused. |
| Someone outside a private channel calls `getWitnessed`. | Added to the channel's tests | Refused. |
| A short `getLog` reaches past the entry as of which its asker was let in. | Read, and the tests above | It goes to a node. The frame is checked again when it comes, and has no bodies. |
| A relay learns other groups' heads from a round that it shares, or that other feeds have joined. | Read | A reader's proof is cut to the groups that they are cleared for. |
| A text is fetched from a relay whose node has put off sealing its revision. | Read | The relay first reaches a head that was confirmed after the question, and that has the frame sealed. |
| A reporter is let into the log of reports by a relay's list of members. | Read | They stand there as having left, and the list admits only active members. |

The comment in `feed/doze.rs` said that no entry waits that takes back a text or an access. A revision does, and so does the host's entry that puts someone out of a private channel. Frames keep their order, so that gives nobody a later entry. The comment now says so.

A member who was let in before a ban that the relay has yet to hear of can still get entries from before it, for up to 25 seconds. The reply is marked stale and has no text. `findPosts` already did the same.

## Looking fresh

This part was only read. A routine probe and a relay's poll each join a round that begins after they came, and their nonces are in what the host signs.
An answer that comes after its round has ended reaches no reader. It renews only the feed's right to send bodies, from the time at which it was asked for, and only once the feed has reached its head.

## Hiding a loss

Two claims count as one only if their key, epoch, number and root are the same, and a node compares nothing else of a view or a checkpoint. So showing each once loses nothing.

[Two cold relays in a row](bugs/cold-relay-swallows-a-relays-proof.md) did drop a proof, and no longer do.

## What is left

These were read from the code, and not run. Each needs a host that was put back unannounced and has already written past the lost entry, and that nobody else shows the loss.

- **A client is never told that its proof was judged.** A follower has always dropped it for the next frame's header. A group that is set aside used to show its own on every connection, and now drops it for a checkpoint.
  A cold relay holds such a proof for five seconds or more. If it dies in that time, after its client has had something newer, the proof is gone. A relay that lies can do the same at will.
- **A cold relay keeps a proof that is not the furthest for good** if its client neither writes nor holds texts, and the relay still has no confirmed head of that group when the wait ends. Before, it kept all such proofs.
- **A relay takes over at most 2,048 proofs at a time,** and drops those of further clients who leave.

A word from the node that it has judged a proof, before which the client keeps it, would end all three. Clients now [keep their proofs](kept-proofs.md) without such a word.
