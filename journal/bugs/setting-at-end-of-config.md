# A setting at the end of `config.toml` was refused as an invalid digit

- **Found by:** a model trying Hearth as a new operator would.
- **How it showed:** With `body_cache_mib = 500` added as the last line, the node said "invalid digit found in string" and did not start.
- **Cause:** The file ends with the table `[peers]`, whose keys are read as numbers, and the parser's words were passed on.
- **Fix:** The refusal names the key, says that it is under `[peers]`, and says where to move it. Taking it as a setting would give the file another meaning than TOML does.
- **Test:** `a_setting_at_the_end_of_the_file_is_said_to_be_under_peers`.
