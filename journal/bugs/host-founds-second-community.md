# `hearth host` founded a second community, whose nightly copy replaced the only host key

- **Found by** a model that followed the hosting page. 0.3.0 has it.
- **How it showed.** A community's folder was lost, and its unit started `hearth host` again, which founded a new community. That night the page's `cp` put the new `host.key` over the old one, so no backup could be restored.
- **Cause.** An empty folder was taken for a first run, and the copy had no guard.
- **Fix.** Each start notes in the user's state folder that this path has a community. With that note and no node, the command refuses, and names the note to remove. A new machine has no note, so the page's `cp` also runs only after `cluster backup`, which refuses another host's file.
- **Not chosen.** A flag for founding would break the README's one command, and would stay in `host.env` for ever. A dated copy of the keys would leave the newest copy without an authority once that is moved off the machine.
- **Test.** `hosting::page::a_lost_folder_gets_no_second_community_unasked_and_none_spoils_the_copies`, which runs the page's own lines.
- **Cost.** Someone who deletes a folder to begin anew must remove one more file.
- **Left.** A script that was copied from 0.3.0's page has no `&&`, and is guarded only on a machine that has the note.
