# A relay went on giving a private channel's purged text

- **Found by** a model testing the core, from a lead that another had read. 0.3.0 has it.
- **How it showed.** A post of a private channel was purged while its shard had no majority for six seconds. The nodes erased it, and a relay gave it for as long as it was watched.
- **Cause.** With no replica to ask, the purge names the group and not the channel's log. Only the feed of exactly that log was closed, which is what makes a relay drop its texts.
- **Fix.** A purge that names a group closes the feeds of its private logs too, as a suspension does.
- **Test.** `barring::a_purge_that_could_not_find_its_log_ends_a_private_channels_feed`.
- **Cost.** Relays subscribe to a group's private logs again after each purge in it.
