# One resident's refusal blanked the others' texts

- **Found by:** a model testing servers that several members share.
- **How it showed:** After a housemate moved out or was banned, posts that had been read were blank offline.
- **Cause:** The client dropped all bodies when a pass was refused, before the next pass was tried.
- **Fix:** A shared view keeps them. The personal server erases the whole view once no pass is left.
- **Test:** `a_banned_resident_takes_no_texts_from_housemates_and_learns_no_later_channel`.
- **Cost:** `Following` has a new field, `is_shared`.
