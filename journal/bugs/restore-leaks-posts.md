# After a restore, private posts reached people who had been shut out

- **Found by:** a model testing restores.
- **How it showed:** A revoked invite admitted a stranger, a member whose ban was lost read new posts, and a carried post passed a ban. Other posts stayed blank
  for good after a member left.
- **Cause:** The host acted on a state that it knew to be partial, and the guard was on the author's server, which knew least.
- **Fix:** A group is sealed until its moderators have reported, and every body leaves through one door.
- **Test:** `rules/sealing.rs` and `e2e/sealed.rs`.
- **Cost:** A group takes no new posts until its moderators' servers are back, or the operator ends the seal.
- **More:** [seal](../seal.md) has the options that lost, and the wrong guesses.
