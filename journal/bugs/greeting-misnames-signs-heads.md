# The greeting said `signs_heads` where the protocol says `signsHeads`

- **Found by:** a mock relay that was written from the protocol's pages, and did not find the field.
- **Cause:** The field was not renamed for the wire. Hearth's client shares the type, so no test noticed.
- **Effect:** Another client would have asked for no signed heads. One that checks endorsements as documented would have refused every relay.
- **Fix:** The field has its documented name.
- **Test:** `a_greeting_says_that_heads_are_signed_by_the_name_that_the_protocol_gives`.
