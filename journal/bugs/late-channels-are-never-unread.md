# Nothing was unread past a group's first 256 channels

- **Found by:** a model trying everyday use.
- **How it showed:** A mention in the 260th channel got no badge.
- **Cause:** The list of channels was cut at 256 and that of their pages at 512, so that they fitted a view. A revision on a page that was not held also counted as none.
- **Fix:** Every channel is counted, with 512 missing pages asked for at a time. A tab keeps each count that it made from whole pages. The view notes the last change to each channel's marks, held or not, so the tab knows when to count again.
- **Test:** `a_late_channel_has_its_marks_and_a_late_members_longer_name_is_no_mention`, and `a_view_of_very_few_pages_says_what_a_replay_says`.
- **Cost:** A new page fetches the newest pages of every channel.

`a_view_of_the_largest_group_says_what_a_replay_says` compares the web app, `read` and `follow` with a full replay at the real bounds, on 60,000 members and 4,000 channels. CI runs only its small form.
It passed at 74736914 in 19 s, with `cargo test --test e2e a_view_of_the_largest_group -- --ignored`.
