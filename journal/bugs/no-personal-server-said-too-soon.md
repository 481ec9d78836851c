# Commands said "there is no personal server" of one that was there

- **Found by** a model that [followed the manual as a newcomer](../checking-as-a-newcomer.md).
- **How it showed.** In two ways. With the package, `hearth host` prints `hearth --home /var/lib/hearth-host/home web`, and any other user who ran that was told to start a server. And when `hearth home &` and the next line of the manual were pasted together on a new machine, the second failed.
- **Cause.** `Client::find` first asked whether the folder's lock exists. That counts a refusal as "no", and came before the two seconds that a starting server is given.
- **Fix.** It asks only once those two seconds are over. A folder that cannot be read has been reported as such by then. A mistyped `--home` now takes two seconds to be refused.
- **Tests.** `a_folder_that_cannot_be_read_is_not_said_to_have_no_server`, `a_first_server_is_given_time_to_make_its_folder`.
