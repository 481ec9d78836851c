# A seal waited for the holder of a role that has no power

- **Found by** a model that was testing 0.3.0 on real processes.
- **What happened:** The giving of a role came back before the role. The seal then waited for its holder, an ordinary member on holiday, though all moderators and edits were back.
- **Cause:** The host awaits such a holder in case the role can close, and nothing ended that wait.
- **Fix:** From version 8 of the rules, the host notes which edits a wait rests on, and ends it with their verdicts unless anything else has shown a power.
- **Not chosen:** Ending it when the role is back. A lost change of that role could then return before the giving is sent again, and would not find the holder.
- **Test:** `a_seal_waits_for_the_holder_of_a_lost_role_only_until_that_proves_to_have_no_power`.
- **Cost:** One memo for each such holder.
