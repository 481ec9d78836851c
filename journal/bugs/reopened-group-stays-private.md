# After a restore, a group that is public again refuses outsiders

- **Found by** a model testing the fix that [closes a group while its seal lists a change to private](listed-privacy-still-public.md). That fix caused it.
- **How it shows.** After the backup a moderator makes a group private, and the owner makes it public again. After a restore the moderator stays away. The owner's change returns and she ends the seal, but strangers are refused,
  while `group show` and the web app say that the group is public. That lasts until the moderator is back or the closing is waived by name. Nothing is lost.
- **Cause.** Any listed change to private closes the group, and a later change to public that returns does not take it off the list.
- **Not fixed, and no code was tried.** The seal lists a closing without its old number, so a reader cannot tell a returned change to public that came after it from one that came before. Trusting either would open a group that must be private.
  Having the rules count the closing as met would change verdicts, which needs a new version of the rules, and would release the texts that were posted while the group was private.
- **Why the fix stays.** The old bug showed a private group to strangers. This one fails closed, and the owner can end it.
- **Test.** The story of the same name, an expected failure.
