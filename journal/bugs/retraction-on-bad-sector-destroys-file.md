# A retraction on a bad sector destroyed a whole file of texts

- **Found by:** a model testing the core.
- **How it showed:** A lone node had one bad sector in its cache. Retracting a post that lay in it blanked 1,999 other saved posts, where the damage alone cost 22.
- **Cause:** A file in which an erasure could not be written or synced was given up whole.
- **Fix:** The bodies that can still be read are first copied to another file, and synced there.
- **Test:** `an_erasure_that_fails_costs_no_other_body_of_its_file`.
- **Cost:** That shard's erasures and checkpoint wait while up to 8 MiB is copied, and two seconds more if a sector cannot be read. A disk that takes no copy still loses the file.
