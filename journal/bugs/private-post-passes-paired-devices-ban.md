# A private post passed a ban that its author had written on a paired device

- **Found by** a model testing the new guards of private logs. 0.3.0 has the first case.
- **How it showed.** Offline, a moderator banned someone on a laptop and posted in a private channel on a phone. The phone delivered the post first, and the banned member read it. In a second case the ban had failed, and a later post in an open channel freed the private one.
- **Cause.** The personal server checked a private text only as it was written, and named no guards for it. The host then took a device to have known of a failure from the time of the failure.
- **Fix.** None was made for these. The tester's build was from just before the change that [keeps order across a group's logs](leaving-overtakes-own-report.md). Both stories failed on that build in two runs of two, and passed on later ones in four of four. That this change is what fixed them is inferred.
- **Tests.** The kept stories `private-post-overtakes-paired-devices-ban` and `later-post-frees-private-post-behind-failed-ban`.
- **Left.** The host still dates that knowledge from the failure, so it relies on the client's guards in the second case.
