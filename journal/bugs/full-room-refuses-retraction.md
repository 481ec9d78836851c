# A member far past their room could neither retract nor revoke

- **Found by:** a model reading the project's records.
- **How it showed:** Both were refused once the member held four times their room, as when the operator lowers it.
- **Cause:** The limit on withdrawals did not tell a needed one from a flood.
- **Fix:** The one retraction that a known post needs is always taken, and so are 4,096 revocations.
- **Test:** "whoever is far past their room can still retract a post, and revoke a device", in `lodging.test.js`.
- **Cost:** A member can pass the limit by one small edit for each post.
