# Whoever could read at the backup reads until their ban is back

**Found by** a model reading the project's own list of limits after a disaster. This is still open.

**How it shows.** A banned member reads the surviving posts while all who know of the ban are away. In the same gap, an unpaired device gives back a text whose retraction is lost, and that post shows.

**Cause.** A seal withholds only the texts of lost posts.

**What was tried.** In [one patch](../experiments/losses/no-texts-in-doubt.patch), the host asks no owner for any text while a seal is due or in doubt. A restored shard has none, so nobody reads any, and a shard that lost nothing goes on serving its own.
With it, a newcomer saw no retracted text before or while the owner returned. Of 324 end-to-end tests in the modules that restore or recover, seven then failed on it, and perhaps an eighth.
Most had an author give texts back while the owner was away. That author's `flush` cannot end, so a member who is online only then leaves their posts blank for good.
In one, `flush` did not end even after the operator had waived the seal, and we did not find out why. So it is not in. It looks worth finishing.

[A second patch](../experiments/losses/no-readers-in-doubt.patch) on top of it refuses every reader of a private group meanwhile, which would also hide who posted when, and posts whose retraction is away. It was compiled, and not run.
It cannot cover a public group that had turned private, unless every public group goes dark too.

**Tests.** `a_member_whose_ban_is_lost_reads_nothing` and `a_newcomer_is_shown_no_text_while_all_who_could_bring_its_retraction_back_are_away` are expected to fail.
