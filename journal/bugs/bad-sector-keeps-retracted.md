# Open: bad sectors at a start leave a cache file's bodies in free blocks

- **Found by** a model testing [the fix that keeps a file's readable part](failed-sync-destroys-uploads.md), which in part caused it.
- **How it showed.** With 70 bad sectors in a row, five of six files stayed whole on the raw disk after their retraction, with no warning. `8ead677` erased them. With only the last sector bad, 41% of one stays, where `8ead677` left all six.
  No reader is given them.
- **Cause,** by reading. The unreadable end is zeroed in pieces that do not begin at a page. One that ends inside a bad page fails, the later ones and the sync are skipped, and the file is cut all the same.
- **Not tried.** To end each piece at a page, go on after an error, and always sync. The earlier fix is kept, since without it a read error destroys confirmed files.
- **Test.** The story `bad-sector-keeps-retracted`, as an expected failure.
