# A former resident's retraction was not witnessed

- **Found by:** a model testing servers that several members share.
- **How it showed:** After a restore, a post stood again although the owner's server had seen its retraction.
- **Cause:** A server left out every retraction by someone who lives there, as if it held the edit. Another device may have made it.
- **Fix:** A resident's retractions are witnessed like any other. A witness holds back only while the author's own return has that edit in hand.
- **Test:** `an_owners_server_witnesses_the_retraction_of_a_resident_who_has_moved_out`.
- **Cost:** A witness also fetches the runs of its own members' retractions.
