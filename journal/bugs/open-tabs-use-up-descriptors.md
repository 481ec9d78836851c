# Open tabs used up a personal server's descriptors

- **Found by:** a model testing personal servers.
- **How it showed:** About 1,000 tabs left it unable to take a retraction.
- **Cause:** Only nodes and relays raised the soft limit.
- **Fix:** A personal server calls the same function.
- **Test:** `a_personal_server_raises_its_limit_on_descriptors`.
- **Cost:** None.
