# A member who upgraded before the host had edits refused for good

- **Found by:** a model testing upgrades.
- **How it showed:** An invite that a 0.1.0 host could not decode cost a post in the same run too.
- **Cause:** Every refusal was taken as final.
- **Fix:** A refusal says which rules its sender knows, and an edit of later rules waits.
- **Test:** `client/old_hosts.rs`.
- **Cost:** An edit that 56c5a26 refuses for a real fault waits until the host is upgraded.
- **More:** [upgrades](../upgrades.md) has the options that lost, and the wrong guesses.
