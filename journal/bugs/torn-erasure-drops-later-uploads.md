# A power cut during one erasure destroyed every body behind it in that file

- **Found by** a model testing the confirmation of uploads. The build before that fix has it too.
- **How it showed.** The power failed when only some of a retracted file's zeros had been written back. At its start the node cut off five other files, which were confirmed and whole.
- **Cause.** Reading a cache file stopped at the first record that was neither sound nor all zeros. The node also went on treating its cache as complete, which was a known issue for any damage.
- **Fix.** Such a record is zeroed, and reading goes on behind it. Only a damaged length ends the file. A node that finds any damage at its start copies what it lacks from the other replicas.
- **Tests.** `an_erasure_that_a_power_cut_tore_is_finished_and_costs_no_other_body` in `hearth-store`, and `inheriting::what_damage_took_from_a_cache_is_copied_again`. The tester's story passed.
- **Cost.** After such a start the node goes through that shard's log once, and the cluster is not at rest meanwhile.
