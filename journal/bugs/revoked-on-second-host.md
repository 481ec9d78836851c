# A revoked device still posted on a second host

- **Found by:** a model testing keys.
- **How it showed:** A revocation reached only the personal server's own host, and said nothing of that.
- **Cause:** A personal server has one host, and does not know which others its member uses.
- **Fix:** It names the host that it reached, and gives the steps that send the revocation to another. It cannot send it there itself.
- **Test:** `a_revocation_says_that_it_misses_other_hosts_and_its_advice_reaches_one`.
- **Cost:** None.
- **More:** [upgrades](../upgrades.md) has the options that lost, and the wrong guesses.
