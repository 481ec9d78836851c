# A paired device gave back a text whose retraction was lost

**Found by** a model reading the project's own list of what no system can fix.

**How it showed.** A phone retracted a post while its paired laptop was off, and a restore lost the retraction. The laptop was back first, and gave the text to the host. Everyone could read it until the phone or a witness returned.

**Cause.** In a new epoch, a device trusted its own records to say what was retracted.

**Fix.** It gives nobody a text from before the loss until it has synced with each paired device. Revoking a device or removing it as a peer ends the wait for it. New posts do not wait.

**What was guessed wrongly.** We had [rejected this](restore-revives-text.md), since posts stay blank while a device is away. That costs only time, and their member can end it.

**Tests.** `a_device_gives_no_text_from_before_a_loss_until_it_has_met_its_pair` and `paired_devices_give_their_texts_once_they_have_met`.

**Cost.** After a disaster, a member's earlier posts are blank while any of their paired devices is off, also in their own view. Each read of an edit or a record makes one more look-up.
Seed 33142 of the random test of disasters met that cost, as a member's older device never returned. That test's members now give up such a device at the end, and every text must then show.

**Left.** The post itself still shows, with no text. Hiding every post until its author is back would take all of an absent member's posts from the group.
A device that is not paired with the retracting one, or was told to give it up, has no way to ask it, and holds just what it would if nothing had been retracted. So does another member's peer.
The expected failure `a_newcomer_is_shown_no_text_while_all_who_could_bring_its_retraction_back_are_away` now shows that case.
