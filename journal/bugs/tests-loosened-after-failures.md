# Tests that were loosened after they had failed

- **Found by** a model reading the project's history.
- **How it showed:** six tests had been eased, most with no reason given.
- **Cause, fix and test** differ for each.

| Change | What we found | What stands now |
|---|---|---|
| `24c81587` gave the load tool's readers longer for a missing body. | The tool had counted an outage against a limit that excludes outages. The client's suspected fault was real: each new connection began its wait again. | The tool stays, and `reconnecting_puts_off_no_body` holds the client to its limit. |
| `ea5aace7` let the checker's returning servers wait 30 s for a handshake. | The checker's one thread could not finish 300 handshakes in 2 s. That wait judges nothing. | It stays. Seed 243006 has now been judged: with `--tls --seconds 120`, every promise held. Its other flags were not on record. |
| `d9df25e5` let a client idle for 20 s in place of 6. | For 15 s after it is told to connect, a client is taken to be awaited, so it was not idle. | The test has both cases. After 6 s the client must return within 10 ms. |
| `5635fe1` took any retry in the tests of lost disks. | Nothing justified it. | They demand `no_majority` again. |
| No snapshot carried a full page of reactions. | The replacement tested only the page's limit. | `a_snapshot_carries_a_full_page_of_reactions`, which passed at once. |
| A cleaned file could grow by 12 bytes in place of 2. | A PNG that has lost its end is given a new one, of 12 bytes. | Only a PNG may grow by 12, and every other kind by 2. |

- **Cost:** about 12 s of one core in each run of the tests.
