# A restored server synced with a stolen device, if its member had only public groups

- **Found by** a model that wrote [the rule for restored servers](../restored-servers.md).
- **How it showed.** Both the host and a personal server were restored, and both had lost a revocation. The stolen device could sync its member's records.
- **Cause.** A group named its trusted devices only if it kept something from the others, and the server took silence for trust.
- **Fix.** Every group that may have lost entries names them. A member with several devices who confirms one tells their public groups too.
- **Tests.** `one_whose_member_has_only_a_public_group_and_no_role_trusts_none_either`.
- **Cost.** One entry in each public group for such a confirmation.
