# An import published a post that the same file abandons

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The post was saved and read, and its abandonment was rejected as `no_change`.
- **Cause:** An import sends the pending edits of each part as it comes, and the abandonment stood in a later part.
- **Fix:** An export lists its pending abandonments first, as it does its retractions. A file that an earlier release
  wrote keeps the old order.
- **Test:** `an_import_does_not_send_a_post_that_a_later_part_of_the_file_abandons`.
- **Cost:** Each such abandonment stands in the file twice.
