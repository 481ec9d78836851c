# No node could join once one had moved to a new address

- **Found by** a model testing the operator's tools (`join-after-new-address`).
- **How it showed.** A token from the moved node named its old address. With another node's token, the newcomer never linked to the moved one.
- **Cause.** Nothing changed the address in the catalog, which tokens and newcomers go by.
- **Fix.** A node writes its own entry under `[peers]` into the catalog.
- **Test.** `joining::a_node_joins_by_one_that_has_moved_to_another_address`.
- **Not chosen.** Giving newcomers the inviter's `[peers]`, whose entries for other nodes may hold only from where the inviter is.
