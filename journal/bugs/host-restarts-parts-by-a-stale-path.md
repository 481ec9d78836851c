# `hearth host` restarted its parts with the wrong program, or with none

- **Found by** models testing the operator's tools, and one that read the code against dpkg. 0.3.0 has it.
- **How it showed.** Behind a link, `cluster upgrade` restarted the old program and reported success, and once that was deleted no part started again. After an installation by rename, a crash upgraded one part unasked. And an upgrade left the proxy and the personal server old.
- **Cause.** Children were started by the path that the program had resolved to at its start.
- **Fix.** Children run `/proc/self/exe`, under the name that the host was started by. A node that is told to upgrade exits with a code of its own, and the host then stops the rest and executes that name.
- **Not chosen.** Letting the node execute the new program by itself. After its next crash the host would start the old one on a converted folder.
- **Tests.** `hosting::supervising::a_part_that_stops_before_the_upgrade_starts_again_with_the_program_that_ran` and `an_upgrade_restarts_every_part_with_the_program_that_the_link_now_names`.
- **Cost.** An upgrade closes the HTTPS port for a moment.
- **Left.** Other systems than Linux still start children by the path.
