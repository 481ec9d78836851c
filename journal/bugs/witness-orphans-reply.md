# A witness's retraction barred a post that was still lost, and a reply lost its parent

**Found by** a model testing members' return after a loss (witness-orphans-reply).

**How it showed.** A member ran `retract-all` over posts from before and after a backup. The witness returned first. Her newer post then came back void, and a reply to it stood alone for good.

**Cause.** One signature covers a run, so a witness could send only all of it. It did so as soon as any one of the posts was there.

**Fix.** Its `witnessed` grounds name the places in the run that the host is to decide. The rest get no verdict, and go back when their posts have.

**Test.** `retracted::a_witness_holds_back_only_that_part_of_a_run_whose_posts_are_still_lost`, which also audits the log.

**Cost.** A run that returns in parts is stored once for each part. The log's format is unchanged.

**Wrong guesses.** Waiting for all of a run's posts would leave the older ones up while the author is away. Signing each retraction alone would mend only Hearth's own client, at a signature for each post.
Giving a barred post its place would need a new kind of entry, which older readers could not apply.
