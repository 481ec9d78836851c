# Scrubbing the search index's pages

`erasing.rs` zeroes the unused middle of every b-tree page of a SQLite file, where old SQLite leaves copies of rows that it has moved. It ran after each erasure, at up to 16 MB a second.
It was dropped because the bundled SQLite no longer leaves such copies. [The journal](../../search-index.md) has the numbers. It would be needed again only with an older SQLite.
