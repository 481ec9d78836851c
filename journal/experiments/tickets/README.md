# The first draft of tickets

In `consensus.patch` the stopping node draws its ticket and gives it out after its sync. It no longer applies. [Tickets](../../tickets.md#what-the-first-draft-got-wrong) says what it got wrong.
