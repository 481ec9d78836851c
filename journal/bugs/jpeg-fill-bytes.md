# A valid JPEG lost most of its rows

- **Found by:** a model testing attached files.
- **How it showed:** The published picture was cut short. One with no end marker kept its trailer, and one with many scans took much memory.
- **Cause:** Spare `0xff` bytes before a restart marker ended the scan, and the library copied the file for each scan.
- **Fix:** Our own walk over the markers, which refuses whatever is unknown and may be needed.
- **Test:** `a_jpeg_keeps_its_rows_whatever_fills_it_and_however_many_scans_it_has`.
- **Cost:** A JPEG with no end marker is refused.
- **More:** [photo-metadata](../photo-metadata.md) has the options that lost, and the wrong guesses.
