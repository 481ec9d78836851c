# A group token's `once` met another program's

- **Found by:** a model testing tokens.
- **How it showed:** A program with an unlimited token used `GROUP 2027-01-10` as its `once`, and a token for that group used `2027-01-10`. The second post was dropped, and its bot was told `saved`.
- **Cause:** The server kept a group token's keys apart only by putting the group's id and a space before them.
- **Fix:** It puts a label with zero bytes before them. The old spelling still counts for an edit that was made before the upgrade, so a request that is repeated across it is not doubled.
- **Test:** `no_once_of_another_program_meets_that_of_a_token_for_one_group`, which failed before.
- **Cost:** One more look-up for each such write, and a table of one row in format 14.
