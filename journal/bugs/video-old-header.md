# A video was published with its position

- **Found by:** a model testing attached files.
- **How it showed:** A phone's video kept an old copy of its header, with the position, inside its data.
- **Cause:** The cleaner listed what to keep only at a file's top level, and passed the data whole.
- **Fix:** The copy begins as zeros, and takes only the samples that its tracks of pictures and sound point to.
- **Test:** `nothing_hides_in_a_movies_data_or_at_any_depth_of_its_header`. No file from a real phone was tried.
- **Cost:** Subtitles and chapters go with the rest.
- **More:** [photo-metadata](../photo-metadata.md) has the options that lost, and the wrong guesses.
