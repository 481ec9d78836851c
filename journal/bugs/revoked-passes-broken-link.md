# A revoked device read and posted across a broken link

**Found by** a model checking its record of clients' requests (revoked-passes-broken-link).

**How it showed.** With the link between two of three nodes down, the far node took a revoked device's posts in another group, and gave it a later private post, for up to 5 s after the acknowledgment.

**Cause.** Only a node that first learnt of a revocation by applying it told the others. The third node heard from the leader first, so it told nobody, and the far node waited for its next poll.

**Fix.** Every node passes on whatever is new to it, on the lane that consensus uses, so the news is ahead of any later confirmation from that node. And a revocation is acknowledged only after it has been
spread by the same code as [an order](purged-passes-broken-link.md): to each linked node, and through go-betweens to the rest.

**Test.** `links::a_revocation_holds_across_a_broken_link_before_it_is_acknowledged`.

**Cost.** A revocation's answer takes a round trip more, and up to 10 ms. While a linked node is silent it takes 2 s more, and at worst 4 s. Each new revocation costs a small message on every link. Every batch's answer
passes one more check, which is empty for a run with no revocation.

**Wrong guesses.** Letting a node's word expire would bound the delay without ending it, and a slow network would then confirm no reads at all. Passing news on without holding the answer leaves a race between
the news and the thief.

**Left.** A frame or a call may show the revocation's entry a few milliseconds before every node has it. A node that answers neither the request nor a go-between is bound by a [lease](late-node-admits-revoked.md).
