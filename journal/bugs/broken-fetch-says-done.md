# A fetch that broke off in a file exited with 0

- **Found by:** a model testing personal servers.
- **How it showed:** The line broke while a recovered post's file was coming. `fetch-records` and `account recover` exited with 0. A device that was paired then kept the stump for good.
- **Cause:** Every failure to get a part counted as the host's word that it was gone. `account recover` ignored its fetch's outcome. Devices compared recovered records by their ids alone.
  By the code, a former member of a private group was also never told that a text was only withheld.
- **Fix:** Only a fresh reply makes a part missing. `account recover` exits with 4 unless its fetch is done. Devices compare how many parts they have. An owner who fetches is told each reason.
- **Test:** `a_fetch_that_breaks_off_in_a_file_says_so_and_no_paired_device_keeps_the_stump`.
- **Cost:** A script that recovers an account with no host in reach needs `--no-fetch`.
