"""What the protocol pages say: formats, roots, pages and rules. No I/O."""
