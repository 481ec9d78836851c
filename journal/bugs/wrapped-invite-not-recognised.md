# An invite that mail had broken over lines was taken for a group's name

- **Found by:** a model trying Hearth as a new member would.
- **How it showed:** `hearth join` said that the pasted link was neither a group's id nor a name. So it did for a link that was cut short, or had words after it.
- **Cause:** Only the ends of the text were trimmed, and whatever did not parse was looked up as a name.
- **Fix:** Line breaks and quoting marks are dropped, and the code is found by its shape wherever it stands. A text with only part of an invite is refused as cut short or damaged. The command line, the web app and the sign-up page share that code.
- **Test:** `a_code_is_found_however_it_was_pasted_and_a_part_of_one_is_known_as_such` breaks and cuts a link at every place.
