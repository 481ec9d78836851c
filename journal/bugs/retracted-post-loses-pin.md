# A retracted post lost its pin in a restore

- **Found by:** a model testing the operator's tools, as a lead.
- **How it showed:** A post was pinned and then retracted, and so stayed in its list as retracted. If the retraction returned first, the list lacked it.
- **Cause:** A returning pin was checked again for its post's retraction, and was saved void.
- **Fix:** From version 6 of the rules that is not checked again.
- **Test:** `a_pin_returns_after_its_posts_retraction`, which failed before.
- **Cost:** None.
- **What is left:** If the post was lost too and returns after its retraction, it [has no place](returning-order-loses-effects.md) that a pin could name.
