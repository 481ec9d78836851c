# Five known issues that are limits

For each of these, an earlier reading had argued that two pasts leave the same bytes with everyone who can be asked. A reviewer who had not written the code tried to refute each argument, by reading the code and its tests.
None fell. They are now in [the guarantees](../docs/guarantees.md#what-no-system-can-fix), and each has a test of what does happen. Nothing here was proved by a tool.

Every argument assumes that the disaster has taken all copies of the end of the log. A synchronous copy elsewhere avoids the first, second, third and fifth, but that is a further replica, and can be lost as well.

## A survivor's texts are blank

| Attempt | Why it fails |
|---|---|
| Keep the texts, and show them when the seal ends. | The seal waits for moderators, and not for authors. A witness may have missed the retraction, since a view can skip entries. |
| Keep them unshown, until the owner says that nothing was retracted. | An owner who can say that has the text too, unless all their devices are lost. Meanwhile a retracted text stays on the host's disk. |
| Ask a reader who saw the whole lost tail. | Nobody can know that the tail ended where their view did. |
| Have every replica sync a retraction before it is acknowledged. | One dead node would then stop all retractions, against promise 4. |

The second attempt would help a member who has lost every device and has only their phrase. They could then choose to risk their own retractions. That is a feature and not a right answer, and it was not built.

The test is `a_survivors_text_that_nobody_retracted_is_blank_until_its_owner_is_back`.

## A retracted text returns

| Attempt | Why it fails |
|---|---|
| Take a text only from the device that wrote it. | Another device may have retracted it. |
| Have the host list a member's devices, and wait for all. | A device that was added after the backup is in no list, and a lost device would keep the posts blank for ever. |
| Acknowledge a retraction only once a witness has it. | The witness can be away too, and a member who is alone in a group could never retract. |

More witnesses make it rarer, and no number ends it. The test is `it_is_shown_once_nobody_waits_for_them_and_until_a_witness_is_back`.

## An unproved edit counts as new

| Attempt | Why it fails |
|---|---|
| Order one device's edits by their `after`. | Hearth does so, but two moderators' edits have no such link. |
| Order by what each edit `saw`. | That would show that a lifting was written after the limit, and not that it was saved. An undelivered lifting has the same field, and for it the stricter edit must prevail. |
| Let the author's clock decide. | A member chooses it. |

This is the weakest of the five. The two pasts need opposite answers only because we promise both that the last saved edit prevails and that the stricter prevails against a new one. Hearth keeps the promise that fails closed.
The tests are `a_lifting_that_nobody_has_a_proof_of_yields_to_the_proved_limit_if_it_is_back_first` and `a_saving_that_nobody_heard_of_or_named_leaves_what_an_undelivered_edit_does`.

## A post outruns a ban on another device

| Attempt | Why it fails |
|---|---|
| Have a device announce its ban first. | It is offline, which is why the ban is late. |
| Let only one of a member's devices moderate offline, and have the others wait for it. | They would then post only while that device is on. |
| Hide the post when the failed ban arrives. | It may have been read by then. |

The test is `a_post_that_reaches_the_host_before_another_devices_failing_ban_is_saved`.

## A thief has every key behind a proof

| Attempt | Why it fails |
|---|---|
| Use keys that move on and forget the past. | That shortens the stretch in doubt, as replacing the key does. The thief still has every key from the backup or the theft onwards. |
| Take the word of members who saw the post. | Any of them may be the thief's friend, and they saw it under the same stolen key. A moderator's word would do, but a moderator can already lift the ban. |
| Have an outside service stamp the log. | That is one more secret, and the limit is about a thief who has them all. |

The tests are `a_banned_members_lost_post_is_rejected_if_a_thief_has_every_secret_behind_its_proof` and `a_banned_members_post_from_before_a_thiefs_removal_is_rejected_after_a_restore_from_before_both`.

## Two sightings that did not repeat

Once after a disaster a lost invite's join kept waiting, and once a channel's saved closing was rejected. The likely causes were fixed, and neither was seen again. They were a known issue until this review.
