# A resident who had moved out kept the server from its duties

- **Found by:** a model testing servers that several members share.
- **How it showed:** An owner's server witnessed nothing, had no word of a revocation to show a seal, and took reports that nobody could open.
- **Cause:** Three places each chose a resident by standing alone. Someone who has moved is still active, though their key there is revoked.
- **Fix:** `following/acting.rs` says who can act for a group: inside, not refused, and neither revoked here nor removed. One is drawn by chance for each try. Closings count as listed only if such a member asked.
- **Test:** `an_owners_server_witnesses_the_retraction_of_a_resident_who_has_moved_out`, `a_report_is_refused_if_the_only_moderator_here_has_moved_out`.
- **Cost:** One small query a second.
