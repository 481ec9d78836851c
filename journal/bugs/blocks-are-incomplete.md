# A blocked person's reaction showed, and blocks were lost in a move

- **Found by** a model trying the web app as a new user.
- **How it showed:** a reaction can be any short text, so a blocked person could still write under one's posts. After a move to one's own server, all their posts were back.
- **Cause:** only posts were held against the blocks, and an export left those out.
- **Fix:** a page leaves out a reaction that only blocked people give. One that others give too keeps the group's count, and one with more givers than the 32 that a post lists always shows. Asking the host for each blocked person's number lost, since that would name them to it. An export has a `block` line for each, and an import adds them up to the limit of 1,000.
- **Tests:** "a reaction that only blocked people give is not shown" and "blocks go along to a server of one's own", in `reporting.test.js`.
- **Cost:** for a member who blocks anyone, a page loads about one page of members for each reaction. Offline, a reaction shows if that page is not held. Paired devices still do not share blocks.
