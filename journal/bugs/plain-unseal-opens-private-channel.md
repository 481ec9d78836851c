# A plain `unseal` let a banned member read a private channel

- **What happened:** A restore lost a ban, or the taking of a channel's role, which the other holders had seen. Its maker stayed away, and the operator ended the group's seal and waived nobody. The member who had been put out then read each new post in the channel.
- **Cause:** The channel's seal ended with its group's, unless that listed a missing closing. In a private group every member can prove a ban, so new posts stay withheld. But a public group lists no closings, and the taking of a role is none in any group.
- **Fix:** A channel is sealed for as long as its group has any seal. That deleted a state and three of five cases. The log of reports follows the same rule, since a dismissed moderator would read it.
- **Test:** `it_stays_sealed_when_the_operator_ends_its_groups_seal_and_waives_nobody`, which fails on the earlier program.
- **Cost:** While a moderator stays away, private channels and reports wait until the operator waives them.
- **Not chosen:** Making both kinds of edit closings that holders can prove. Channels would then reopen sooner, but it needs a new kind of closing, and the host's signed words in public groups.
