# One bad bit let a revoked device back into private groups

- **Found by** a model testing the core (`flipped-bit-unrevokes-device`).
- **How it showed.** On a single node, a bit of `revoked-devices` went bad while the node was down. The device then read and wrote in every group but the one that had revoked it.
- **Cause.** The file had no checksum, so a line that still parsed was believed, and the logs were never searched again.
- **Fix.** Each line has a checksum. A file with any other line does not count as whole, so the node searches its groups before it serves, and writes the file anew.
- **Test.** `no_flipped_bit_leaves_a_file_that_passes_for_whole_and_lacks_a_device`.
- **Cost.** The first start after an upgrade makes that search once. Earlier lines are still read.
