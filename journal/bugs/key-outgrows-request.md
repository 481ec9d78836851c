# The signing key outgrew a request

- **Found by:** a model testing the operator's tools.
- **How it showed:** After about 400 replacements, `replace-key`, `remove` and `recover` would all be refused for good.
- **Cause:** Each replacement adds up to 26 proof keys to those that the key spares, and the admin port took only 1 MiB.
- **Fix:** A key spares at most the newest 16,384, and the two requests that carry it may be 8 MiB.
- **Test:** `a_key_can_be_replaced_and_a_host_recovered_after_any_number_of_replacements`.
- **Cost:** A proof that nobody has renewed through more than 600 replacements is void.
