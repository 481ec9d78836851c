# A repeated write did not get its first answer

- **Found by** models testing the clients (once-retract, once-invite-no-code).
- **It showed** as a second, rejected retraction; an invite with no code; and a founding without its channel.
- **Cause.** A withdrawal's nonce was not stored, an invite's secret was random, and only the edit with the nonce was looked up.
- **Fix.** Every nonce is stored. With `once`, the secret is derived from that text and the device's key, so it is still not stored. Another device cannot derive it, and refuses (`writes/once.rs`).
- **Test:** e2e `meaning::a_repeated_write_of_any_kind_gets_its_first_answer`.
- **Cost.** One more index entry for each withdrawal.
