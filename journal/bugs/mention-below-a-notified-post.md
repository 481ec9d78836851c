# A mention that a revision added was never notified

- **Found by** a model that tested real processes.
- **How it showed.** A post that came to mention a member got a badge and no notice, if a later post of its channel had been notified.
- **Cause.** Each browser had one mark for each channel, the highest index that it was told of.
- **Fix.** The mark also lists the mentions that were told. An entry's number would have served for revisions, but not for a text that comes late or an author who gains `announce`.
- **Test.** `notifying.test.js`: "a mention that a revision adds is told once…".
- **Cost.** A column in two tables of the personal server, with up to 512 indexes in a row.
- **What is left.** A mark from an earlier release has no list until its channel's next notice. In a channel that notifies of all posts, one that is shown again and mentions nobody gets no notice.
