# Another device's uncached copy spoiled an upload

- **Found by:** a model testing the clients and connectors.
- **How it showed:** A member posted a file that another of her devices had in a `--no-cache` post. `flush` exited with
  0, and the host had none of the file.
- **Cause:** The host asks all of an owner's devices for each part. The other one found it by its hash, and marked it as
  uncached. The host did not store it, and still listed it as taken.
- **Fix:** The post's own record decides whether an upload is stored.
- **Test:** `a_file_is_stored_though_another_device_has_it_in_an_uncached_post`, which failed before.
- **Cost:** None.
