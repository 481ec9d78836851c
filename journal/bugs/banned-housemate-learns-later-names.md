# A banned resident learnt later names

- **Found by:** a model testing servers that several members share.
- **How it showed:** He was shown a private group's new name, and could tell which channels were opened after his ban.
- **Cause:** What he last saw was taken from the view after a whole frame, which a housemate's pass had brought.
- **Fix:** If the view has gone on past the entry in a way that could show, he loses sight of it first, and nothing is noted.
- **Test:** `a_banned_resident_takes_no_texts_from_housemates_and_learns_no_later_channel`.
- **Cost:** In that case his post fails on his own server, and not with the host's `banned`.
