# Another host's export stopped all writes

- **Found by:** a model testing personal servers.
- **How it showed:** After the import, every post and retraction stayed pending on a healthy host.
- **Cause:** A server that had not met its host took the file's epoch, and the real one then looked older.
- **Fix:** An export names its host, and another host's is refused. A server that does not know its host refuses any
  epoch past the first. Letting the first greeting lower the epoch was dropped: the other host's saved edits would have
  been sent to this one.
- **Test:** `another_hosts_export_is_refused_also_by_a_server_that_has_yet_to_meet_its_own`.
- **Cost:** Earlier releases cannot import a new export. An offline import from after a disaster needs `--host-key` on a
  new server.
