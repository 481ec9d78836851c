# A server that had the root key told its member to start the server that has it

- **Found by** a chance failure of `host_keys::everything_goes_on_under_a_new_signing_key` in CI. 0.3.0 has it.
- **How it showed.** After a restore, a read was `forbidden`, with advice that could not help. A moment later it worked.
- **Cause.** The refusal was called passing only while a round of returning was under way. A round that cannot deliver the root key's word, as when the host's answer is stale, rests for a second or more, and the refusal was final meanwhile. The same condition held for ever for a private channel of a public group, whose member was told to try again and never to give the phrase.
- **Fix.** The answer goes by what the server has, and not by the moment. It is final only once a round has looked for a word that names this device in this epoch, and found none.
- **Test.** `sealed::a_server_with_the_root_key_never_refuses_its_member_for_want_of_it` holds the server in that state, by a line that hides the host's list of vouched devices. That CI's failure came the same way is inferred.
