# Whoever keeps a revoked relay's address sees members' private traffic

**Found by** a model testing for leaks, in `revoked-relay-address`. It is still open.

**The cause:** a client trusts whatever holds a valid certificate for the address that it dials. The stand-in ends TLS and passes bytes on to a
node, so it needs no relay credentials, and it reads all that goes by.

**Why no small change mends it.** None of these was built. The stand-in does exactly what an operator's own proxy does, and proxies must work.

| Change | Why it fails |
|---|---|
| Sign the TLS session into the pass | Behind a proxy, and over HTTP, the node has no such session. If the binding is optional there, the stand-in dials such a node. |
| Have the server sign the TLS session, and the client check that | It would protect only a host on which no node or relay is behind a proxy, since the stand-in picks which one it dials. A client would also have to refuse every released host, which signs nothing. |
| Sign the dialled address into the pass, and refuse a revoked relay's | The host does not know under which names a relay was reached. It would stop reads, but the client still sends its own posts through the stand-in. |
| Have the server prove unrevoked credentials | The node behind the stand-in proves its own. |
| Tell clients which addresses are retired | The stand-in carries that message, and can withhold it. |

What remains is to encrypt between the client and a holder of the host's credentials, inside the connection. That is a new channel, with a new
way to call over HTTP. Until then the operator must take the address or its certificate away, as the page on relays says.

**Test,** expected to fail: `whoever_keeps_a_revoked_relays_address_carries_no_private_post`, in `server/revoked.rs`.
