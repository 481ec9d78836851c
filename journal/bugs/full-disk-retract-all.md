# A full disk stopped retractions

- **Found by** a model testing leaks and erasure.
- **Showed as:** `retract-all` of 2,000 posts retracted none (full-disk-retract-all), and a paired server took none of the other's (full-disk-sibling-retraction).
- **Cause:** The reserve held about a thousand, all were stored in one transaction, and a sync could not use the reserve.
- **Fix:** The reserve grows with the records. `retract-all` stores 500 at a time. A sync takes withdrawals by themselves, and may use the reserve for them.
- **Test:** `home_disks::on_a_full_disk_it_retracts_all_of_thousands_of_posts`, `home_disks::on_a_full_disk_it_takes_and_sends_the_retractions_of_a_paired_server`.
- **Cost:** A megabyte of disk for every thousand records, and one query after each transaction.
