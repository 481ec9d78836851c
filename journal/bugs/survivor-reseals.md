# An edit that had survived sealed its group again

**Found by** the random test of disasters, in seed 31034.

**How it showed.** A seal that had gone came back, and waited for a former moderator who was online. She could not read the group, so she never reported.

**Cause,** from that record. A revoked device is not told which of its edits survived, so it sent them all with their proofs. One had given her the role. The host
took that for a lost edit, and so for a sign that she might have lost closings.

**Fix.** Under version 4 of the rules, an edit that is saved already adds nobody to a seal.

**Test.** `sealing::a_role_that_survived_and_is_sent_again_seals_nothing`. **Cost.** One look-up for each returning closing or role.

If the role really was lost, and comes back after the seal has gone, the former member learns of the new seal [by asking](../ranking.md#two-seeds-that-failed).
