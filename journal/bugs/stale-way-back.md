# The way back from an upgrade was stale

- **Found by** a model testing the operator's tools (`stale-format-folder`).
- **How it showed.** The new `follow` was once started before the nodes were upgraded, and the old one then went on. A rollback from `format-N` restored 12 of 112 entries.
- **Cause.** `follow` kept the older backup as it started, and never again if the subfolder was there. Its scrub also rewrote the index in the new format, though no node had been followed.
- **Fix.** It writes nothing to an earlier release's folder until it has seen a node of its own. A subfolder with another backup is renamed, and the present one is kept.
- **Test.** `formats::orders::the_way_back_is_the_backup_as_it_was_*`.
