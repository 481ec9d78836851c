# A relay kept a connection after `#error`, and later runs passed earlier ones

- **Found by** a model checking the order of pipelined runs under faults.
- **How it showed.** The relay's node hung for 7 s. The relay said `#error`, and sent the client's next runs to another node, which saved them before those that the first still held.
- **Cause.** The error went out as an ordinary message, and the next `#submit` opened another way upstream.
- **Fix.** The connection ends with that error, as the protocol says.
- **Test:** `relay::a_writer_is_told_to_reconnect_when_the_relays_upstream_dies` waits for the end.
- **Cost.** A client that ignored the error must connect again. Hearth's own always did.
- **Left.** A node also keeps the connection after the errors for a clock that was set and for a dismissed reader. Its runs keep their one way, so their order holds.
