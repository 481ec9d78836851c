# At a host of 0.1.0, a ban waited for the upgrade behind an invite

- **Found by:** a model testing upgrades.
- **How it showed:** A member had upgraded before her host, and her invite waited as `old_host`. Her server started again offline, and she banned someone. The ban and her later posts waited until the host was upgraded.
- **Cause:** That the host was too old for the invite was known only in memory. After the restart the ban was signed with the invite as its `after`, and 0.1.0 cannot unchain an edit.
- **Fix:** The personal server stores that its host cannot unchain. While that holds, no new edit is chained to one that the first rules lack, or to what follows or names such a one. It is held back until the host has answered that one.
- **Tests:** `old_hosts::what_is_written_offline_passes_it_if_the_host_is_remembered_to_be_old`, and the one after it.
- **Cost:** With such a host, no carrier is given an edit while it is held. With a newer host nothing changes.
- **Left:** An edit that is written before the upgraded server has ever reached its host is still chained, and waits as the manual says.
- **A later tester** found the price of the hold: until it greets a newer host, such a server gives a carrier no post that was written offline after an invite. The post is delayed, and not lost.
