# An Ogg video kept its position

- **Found by** a model testing the clients.
- **Showed as:** A clip named `.ogg` was attached with its location.
- **Cause:** Its name said sound, and its first bytes were not looked at.
- **Fix:** An Ogg file is refused unless each of its streams is a known kind of sound.
- **Test:** `files::tests::an_ogg_file_is_refused_under_any_name_unless_it_is_sound_alone`.
- **Cost:** Ogg sound with a rare codec needs `--keep-metadata`.
