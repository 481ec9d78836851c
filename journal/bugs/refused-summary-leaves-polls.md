# A refused signed summary took its group out of the polls

- **Found by:** a run of `storm-never-ends`, in which an owner's other server erased a retracted text after 81 s.
- **How it showed:** A group that was set aside heard of no retraction while the host was too busy for `getSummary`.
- **Cause:** Any refusal paused the whole follower for up to 10 s, and a paused group was left out of the next poll. The server then forgot its terms and refused it again. When a pause ended, the call went first and began the next one.
- **Fix:** Only an `#ended` keeps a group out of polls. A busy answer to a signed summary pauses only signed summaries, so the members' own entries are still fetched.
- **Test:** `a_host_too_busy_for_signed_summaries_is_still_polled_and_tells_of_an_own_retraction`.
