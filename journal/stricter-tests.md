# Making four tests strict again

[Reviews](changed-tests.md) had found that four tests were looser than before. A model that wrote none of them tightened each. It then [broke the product on purpose](experiments/stricter-tests/README.md), and ran the looser and the stricter test on the same program.

| Test | It now demands | The planted bug | Looser | Stricter |
|---|---|---|---|---|
| The checker's guarded copies | Only one copy of a text is excused. | The host rejects such copies for ever. | Passed | Failed |
| | It is dated before the failed device went on posting, and a rejection of another text had told its device. | The host goes on guarding copies once their author knows. | Passed | Failed |
| The test of pairs | Its three earlier stories, as well as the three new ones | Every `import-records` ends with an error. | Passed | Two seeds failed |
| The relay's answer in `mirror.rs` | The relay answers the first call itself, unless it has waited a second. All then begins anew. | A relay passes on the first such call for each feed. | Passed | Failed |
| The resting group in `polls.rs` | One confirmed poll lists the last post, and brings its frame. | Frames come one poll late. | Passed | Failed |

## What we found on the way

- **The checker was looser than its review said.** It asked whether any edit of the device had been stopped, and counted the very edit that it was judging. So that was always true. Three made-up histories now test the three conditions, and all three fail on the earlier checker.
  Its load seldom makes such a copy, so the planted bugs were shown by a script of fifteen edits on a real node.
- **The test of pairs had lost a whole event.** We expected each older kind to be 12% rarer. But the three seeds that CI runs drew new stories, and in none did a member move by an export.
  Drawing 34 events would have restored the rates and not the stories. So each seed is now told twice, with the earlier lots and two groups, and with the new ones. That doubles the test's processor time.
- **A wait in `mirror.rs` can only excuse.** A slow machine cannot fail the test by it, since the relay's own waits are all longer than a second.

The two Rust tests of relays passed twelve times of twelve, on a machine with a load of over 200.

## Steering's wire form

Commit f2937836 put each inner list of `#steer` and `#steered` in an object, and nobody had reviewed it. The code is right. Both ends share one codec, no release has the earlier form, and the Lexicon's limits are those of the code.

| Finding | What was done |
|---|---|
| The protocol's page still gave the earlier form of both messages. A relay that was written from it would have been refused. | It is corrected. |
| No test held the bytes to the Lexicon, which is how the two came to differ. | One now walks both messages against it, and fails with the earlier Lexicon. It also checks that the longest question takes under half of a message. |
| A node stops answering at the first client whose list is empty, and the Lexicon allows one. | Nothing. A relay never sends one, and asks again about a client that gets no answer. |
