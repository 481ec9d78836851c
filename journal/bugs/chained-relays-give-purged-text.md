# Chained relays gave a purged text for nearly a minute

- **Found by** a model that tested relays on real processes. The first relay missed a purge while its links were down. It passed the text to a second after 27 seconds, and that one kept it for 30 more.
- **Cause.** A purge reached a relay only as the end of a subscription that was open just then. Otherwise each relay counted 30 seconds from when the text came to it.
  By reading, frames of an earlier subscription on the same link could also count as the new one's, and so keep their texts for ten minutes.
- **Fix.** Each subscription of a relay's begins with a digest of the group's purges and suspension. A relay whose feed began with another closes it, which tells the next relay. A feed is confirmed only through a subscription, so one that has missed a purge stops giving texts within 25 seconds, however long the chain is.
  A subscription counts as begun once that digest has come.
  Sending each frame's age was the other way. It would have cost a message for each frame, and still have let every relay give the text for 30 seconds.
- **Test.** `relays_that_have_missed_a_purge_or_a_suspension_learn_of_it_when_they_follow_again`. No test has the frames of an earlier subscription.
- **Cost.** One short message for each subscription. Lifting a suspension now makes its readers follow again.
