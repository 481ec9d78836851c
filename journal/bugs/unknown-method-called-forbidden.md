# A bot that called an unknown method was told to use the command line

- **Cause:** A member's token was checked against the methods that it may call before the method was looked up.
- **Fix:** A method that does not exist is `not_found` for such a token too.
- **Test:** `a_bots_token_is_told_an_unknown_method_from_one_that_it_may_not_call`.
