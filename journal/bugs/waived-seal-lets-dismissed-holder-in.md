# A waived seal let in someone whose role had been taken

- **Found by** a model that was testing 0.3.0 on real processes. [An earlier fix](plain-unseal-opens-private-channel.md) had left it.
- **What happened:** A restore lost the taking of Eve's role, and the operator waived the moderator who had taken it. Eve then read what the other holders had written since.
- **Cause:** The taking of a role was no closing, so no holder could prove it. In a public group, nor could they prove a ban.
- **Fix:** From version 8 of the rules, a private log [lists the edits that put its readers out](../private-closings.md#closings), and the group's seal waits for those that a reader recalls.
- **Tests:** `private_logs::losses` in the machine's tests, and `its_readers_are_given_the_hosts_word_on_each_loss_of_its_role_and_on_no_other_closing`.
- **Cost:** The operator must waive such an edit too, or have a moderator repeat it.
