# `hearth host` threw away certificates, and ignored an authority that asked for a pause

- **Found by** a model that read the code against RFC 8555, and ran it against pebble and a mock.
- **How it showed.** A certificate that could not be stored was ordered again after 2 minutes, which spends a week's allowance in half an hour. `Retry-After` was ignored, and every error blamed port 443.
- **Cause.** Ordering, fetching and storing were one step with one failure.
- **Fix.** A new certificate is shown from memory, and only the write is repeated. An order whose domain is proved is kept with its key until the authority calls it failed. `Retry-After` is heeded for up to a week, and is stored. Only a failed challenge names the port. A deactivated account is replaced, and the wait for a renewal goes by the date.
- **Tests.** `hosting::acme::a_certificate_that_cannot_be_stored_is_shown_and_is_stored_later`, `an_authority_that_asks_for_a_pause_gets_it_though_the_host_restarts` and `a_new_certificate_is_due_by_the_date_and_not_at_once_under_a_wrong_one`. A kept order and a deactivated account have none.
- **Left.** A restart before the write has succeeded orders again. An authority that needs an external account cannot be used, which the manual now says.
