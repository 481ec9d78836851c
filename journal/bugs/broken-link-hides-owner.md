# One broken link hides an owner from the readers at its other end

**Found by** a model testing for hangs, in `broken-link-hides-owner`. A fresh view called a post `unavailable` while its owner was connected.

**The cause:** a search for a body asked only the nodes that were linked directly.

**The fix:** a node that cannot be heard is asked by way of one that can (`bodies/detour.rs`). The check of the owner's device goes back the same way, since only the seeker's replica is known
to have every revocation that counts.

**Test:** `an_owner_behind_a_broken_link_is_asked_by_way_of_another_node`.

**The cost:** while a node is down, each search sends one more request, which its receiver refuses at once.
