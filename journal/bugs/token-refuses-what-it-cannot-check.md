# A token for one group got 403 when it repeated a saved reply

- **Found by** a model testing on real processes.
- **How it showed.** A bot repeated a `write` with the same `once` while the host was slow, and was told `forbidden`.
- **Cause.** The reply's post was looked up before the `once`, and no answer counted as a post of another group.
- **Fix.** A repeat gets its first answer with no lookup. A post that the host cannot be asked about is `unavailable`.
- **Test.** `tokens::a_token_for_one_group_repeats_its_reply_while_the_host_is_away`.
- **Cost.** Without the host, such a token can tell a post that its server holds in another group from one that it does not hold.
