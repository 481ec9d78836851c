# Edits to a lost group were not listed as lost in time

**Found by** the random test of disasters, in seeds 711007, 711008 and 711019.

**How it showed.** A group's founder stayed away after a disaster. Its members' edits still waited after 85 s, where they are to be listed as lost after 45.

**Cause.** Those 45 s began again at each new connection, up to a few times. In the log that we read, the server had moved to another node twice in that time, without ever being offline.

**Fix.** They begin again only after the server has been offline.

**Test.** Only those seeds. No test of its own makes a server move.

**Cost.** None.
