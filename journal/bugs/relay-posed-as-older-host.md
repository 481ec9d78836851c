# A relay could pose as a host that signs no heads

- **Found by:** reading the code.
- **Cause:** A client asked for signed heads only once some greeting had said `signsHeads`. Over TLS the host's endorsement exposed the lie, but without TLS nothing did.
- **Effect:** A dishonest relay could make a new client's view seem fresh while it kept back a retraction.
- **Fix:** A client refuses any greeting without `signsHeads`, and always asks for signed heads.
- **Test:** `a_server_that_greets_without_signed_heads_pieces_or_polls_is_sent_nothing`.
