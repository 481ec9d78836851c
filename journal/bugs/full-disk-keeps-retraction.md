# A full disk kept a retraction from peers, and stopped `retract-all`

- **Found by:** a model testing personal servers.
- **How it showed:** A server with a full disk and no host never gave its retraction to a peer that had news for it. And `retract-all` failed while the server carried a
  peer's post that it had no room for.
- **Cause:** The dialler takes first, and a failed turn ended the session. Every save reported that the carried edits were not written, though only a session with a peer
  needs them to be.
- **Fix:** A turn that the disk cuts short is ended, and the peer still gets its own. Only a session with a peer fails for carried edits that are not on disk.
- **Test:** `home_disks::on_a_full_disk_it_gives_its_retraction_to_a_server_whose_news_it_cannot_take` and
  `on_a_full_disk_a_post_that_it_cannot_carry_stops_no_retraction`.
- **Cost:** None.
