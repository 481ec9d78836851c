# Making room erased the catalog

- **Found by** a model testing full disks (`full-node-erases-catalog`).
- **How it showed.** A node that came back far behind and short of disk knew no groups, and passed on no reads or posts until it had room.
- **Cause.** `make_room` erased the catalog like any other old state, and the disk was still too full to fetch a new one.
- **Fix.** `make_room` never erases the catalog.
- **Test.** `custody::an_old_catalog_is_never_erased_to_make_room`. A first version looked only every 10 ms, and passed without the fix. It now looks every millisecond.
- **Cost.** The node keeps its old catalog until there is room for the new one.
- **Left.** A data shard's old state is still erased even if that does not free enough.
