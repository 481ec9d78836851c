# A photo lost its colour space

- **Found by:** a model testing attached files.
- **How it showed:** A camera's Adobe RGB photo was published as if it were sRGB.
- **Cause:** The camera names the colour space in EXIF alone, which was dropped.
- **Fix:** The tags that name it are kept.
- **Test:** `a_colour_space_that_only_exif_names_stays_in_every_kind`.
- **Cost:** None known.
- **More:** [photo-metadata](../photo-metadata.md) has the options that lost, and the wrong guesses.
