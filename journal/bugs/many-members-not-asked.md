# Members of a personal server past the 65,536th were never asked for their bodies

- **Found by** a model testing answers at the stated limits.
- **Cause.** A node ignored further offers on one connection, and a personal server takes 100,000 members.
- **Fix.** A connection holds 100,000.
- **Test.** `bodies::the_last_member_of_the_largest_personal_server_is_asked_too`.
- **Cost.** One connection can make a node keep half as many passes again. A node still ignores offers past 1,048,576 members in all.
