# `hearth host` showed what its operator had purged or suspended

- **Found by** a model that tested real processes.
- **How it showed.** Half a minute and a restart after a purge or a suspension, the community's own address still showed the texts and gave their files, also to someone who had just signed up.
- **Cause.** No entry tells of a directive, and `hearth host` passed none to its personal server. That kept the bodies in its view, and had the records of the members who live there.
- **Fix.** That server reads the node's file of directives before it serves anything, and whenever the file changes. Its views take no withheld body. A purge erases the post's records, parcels and words in the index, and they are never stored again. A suspension keeps the records, and gives them to nobody. See [the design](../directives-on-the-communitys-server.md).
- **Tests.** `hosting::directives`.
- **Cost.** One `stat` four times a second. An author who lives there loses the purged text. While a group is suspended, its search, and the export and list of records of anyone who has written in it, are refused there.
