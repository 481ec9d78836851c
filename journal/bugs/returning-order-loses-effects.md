# A closed channel got its old name back

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a restore, a channel's closing returned before its renaming, and the channel kept its old name. In the same story, an answer to a retracted reply left its thread.
- **Cause:** A returning renaming was void in a closed channel. It had to be, since our pages reopened a channel at each `channel` entry, which the protocol does not say.
- **Fix:** That entry leaves `closed` alone, and from version 6 of the rules the renaming takes effect. No earlier log renames a closed channel.
- **Test:** `a_renaming_returns_after_its_channels_closing`.
- **Cost:** By the code, a personal server of an earlier release computes another core for that entry than the host does.
- **What is left:** A post whose retraction returns first is void and has no place, so a reply to it stands alone. A fix needs an entry that makes a post already retracted, which no reader knows. Giving the reply its grandparent would show it as an answer to someone else. Neither was built. `a_reply_stays_in_its_thread_though_its_parents_retraction_returns_first` is expected to fail.
