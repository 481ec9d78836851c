# A renewed certificate lost a link of its chain in silence

- **Found by:** a model testing the operator's tools.
- **How it showed:** The leaf's file lacked its last newline, and was joined to the issuer's. `--check` passed, the node took the file at SIGHUP, and every new client refused the node.
- **Cause:** The PEM parser passes over a section that does not begin its line, and over any line that it does not know.
- **Fix:** One function, `certificates_in`, reads every file of certificates, for nodes, relays and clients. It finds a section wherever that begins, and fails unless each marker belongs to a certificate that it has read. A renewal is also refused if a link is not whole DER, and the old chain stays in use.
- **Test:** `a_text_is_read_whole_or_refused` tries every cut and every flipped bit of a text with two certificates.
- **Left:** A file that is cut exactly between two certificates is a sound file with a shorter chain.
