# A returning clearing was void after 1,000 later reactions

**Found by** a model reading the project's own list of limits after a disaster.

**How it showed.** If over 1,000 later reactions were back first, the cleared ones stayed.

**Cause.** Its entry lists the reactions that it spares, and that list had a low limit. Applying it took time in the square of its length.

**Fix.** From version 6 of the rules it lists up to 65,536, which is at most 4 MiB, and pages look them up in a set.

**Test.** `a_clearing_returns_after_thousands_of_later_reactions_and_spares_them`, with 2,500. No entry near the new limit was sent through real nodes.

**Cost.** Such an entry is large, and every reader of the channel gets it.

**Left.** The limit is raised and not gone. It takes a group of over 65,536 members to meet it.
