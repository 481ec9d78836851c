# A `Host` header with `:443` was taken for another site

- **Found by:** a model trying Hearth as a new member would.
- **How it showed:** Behind a proxy that passes the host on with its port, every request got 403.
- **Cause:** `:443` was taken off the configured origin, but only `:80` off a request's host. The redirect to the app's own origin compared the header unchanged, and would have looped.
- **Fix:** Both read the header through one function, which drops the port of the request's scheme and ignores case.
- **Test:** `a_proxy_may_spell_the_host_with_its_port`.
