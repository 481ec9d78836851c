# A relay could give a member's roles from after its reply's number

- **Found by** a model, by reading. It was not seen on real processes.
- **Cause.** Rows come from a node that may be ahead of the feed. The relay held only the entry that set the standing against its own head.
- **Fix.** Each row is kept with the entry that it is as of, and is given only once the feed has reached that.
- **Test.** `a_row_is_not_passed_off_as_of_an_earlier_entry`.
- **Cost.** The first members to enter a group at a relay wait for its feed to reach the rows, for 2 seconds at most.
