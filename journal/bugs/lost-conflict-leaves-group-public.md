# A change to private lost to a change of the About, and the group stayed public

- **Found by:** a model using the web app in Chromium.
- **How it showed:** An offline moderator made a group private while another changed only its About. The first was rejected as a conflict, and nothing said that the group was still public.
- **Cause:** A profile is replaced whole, so the host cannot tell which parts an edit meant to change.
- **First fix:** The author's server sent the change again on top of the winner. That left the group public for a round trip, or until that server was back if a carrier had delivered the change. If both had changed the About, it stayed public until its author acted.
- **Fix:** A change to private is an edit that only `shuts`. The host applies it to the profile as that is by then, so it has nothing to lose to. The rest of the request follows as a second edit.
- **Tests:** `private::a_change_to_private_that_a_carrier_brings_loses_to_no_other_change_of_the_profile`, and `shutting.rs` among the tests of the rules.

## The options

| Way | What came of it |
|---|---|
| A change to private always wins, whole. | It would undo the other moderator's name and About, and tell nobody. |
| The host merges the two profiles. | A returning edit brings its whole profile. After a loss, the merged change would undo the other moderator's. |
| The host makes the group private by an entry of its own, when it rejects such a change. | No author could bring that entry back after a loss. |
| **An edit that sets only `public` and `open`** | We first thought that the ranking would need each part of a profile as a thing of its own. But it already had a value for "private, and no more is known", for closings that are not back. That value now narrows the others and replaces none, which took one condition. |

The new edit brought a danger of its own. Its author's next change, written offline, would name it as the version that it replaces, and so undo the About that it had kept. That change now names the version before, which counts as current only if nobody else has changed the profile.

One conflict remains, on purpose. If a group stays open and approval has ended unseen, anyone could join and read. The change would shut nobody out, so it is rejected, and so are the posts behind it.
