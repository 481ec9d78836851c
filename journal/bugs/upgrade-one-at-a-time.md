# Upgrading one node at a time left no way back

- **Found by:** a model testing upgrades.
- **How it showed:** The upgraded node linked with no other, and the old program refused its folder.
- **Cause:** A node marked its folder at its start.
- **Fix:** It waits, and changes nothing, while it sees a node of an earlier release.
- **Test:** `it_leaves_its_folder_to_the_earlier_release_until_no_other_node_runs_that`.
- **Cost:** An upgrade is a short outage.
- **More:** [upgrades](../upgrades.md) has the options that lost, and the wrong guesses.
