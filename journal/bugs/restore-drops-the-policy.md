# A restore gave a host of five replicas three

- **Found by** a model testing the operator's tools. 0.3.0 has it.
- **How it showed.** With two of five restored nodes down, groups took no posts.
- **Cause.** No backup had the policy.
- **Fix.** The backup's record of the nodes has it, and the founding adopts it in the same command. A restore keeps at least three replicas unless `--replicas` says otherwise.
- **Wrong guess.** That the catalog's `Heritage` could take another field. It is encoded by position, in old backups and old logs.
- **Test.** `restoring::a_restored_cluster_keeps_its_policy_unless_it_is_given_another`.
- **Left.** The two further replicas are copied after the founding. Older backups have no policy.
