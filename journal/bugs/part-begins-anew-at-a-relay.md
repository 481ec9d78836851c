# On a relay's line of 18 kbit/s, a part began anew for ever

- **How it showed.** [`thin_relay.py`](../experiments/thin-relay/thin_relay.py) has all of a relay's links share 2,300 bytes a second. In four runs of four, a file of 60 KB had not come after 95 s.
- **Causes.** The part starved the relay's feeds, so after about half a minute the client dialled again. The relay dropped the call with its connection, threw the reply away, and fetched a second copy.
  Where the part starved the other links wholly, the one that carries clients was given up after 21 s, and its clients were sent away.
- **Fix.** A fetch goes on without its caller, and whoever asks for the same part waits for it. A link with clients is not given up while one long message is still arriving from the same server.
- **Result.** With the first fix alone, the file came in 55 and 56 s where links take turns, and one run of three succeeded where they starve. With both, three of three starved runs succeeded, in 54, 71 and 79 s. The machine was overloaded throughout.
- **Tests.** `a_reader_who_reconnects_gets_the_part_that_was_on_its_way_and_no_second_copy_is_fetched` and `a_link_with_guests_outlasts_the_one_message_that_starves_it`. Each fails without its fix.
