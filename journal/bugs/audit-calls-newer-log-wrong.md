# An audit called a sound log wrong if its rules were newer than the program

- **Found by** a model that audited an upgraded host with 0.3.0, as a member who upgrades last would.
- **How it showed.** Exit code 3 and `sound: false`, where the manual gives 1 for a log that cannot be checked.
- **Cause.** Unknown rules were told as a fault at entry 1. A replay would say the same of an entry that it could not decode.
- **Fix.** No log with newer rules is called wrong. It is a failure of its own kind, which says to upgrade.
- **Test.** `replay::an_audit_passes_across_a_change_of_rules_but_not_one_that_is_misstated`.
- **Left.** Released programs still say it.
