# Damage that a start met in a file of texts cost the rest of that file

- **Found by** a model reading the project's records, where [texts-are-never-checked](texts-are-never-checked.md) admits it.
- **How it showed.** One flipped bit in a length, or one bad sector, cost up to 8 MiB of texts. With one replica no other node had them.
- **Cause.** A start could only walk from length to length. Searching had been rejected, since a text can hold bytes that look like a record.
- **Fix.** A start searches past the damage (`bodies/shelf/indexing.rs`). What it finds so never takes the place of a record that was walked to, in any file, and each reader checks a text's hash. The gaps are zeroed at once, and the records move to a sound file.
- **Tests.** `a_start_loses_only_the_bodies_that_damage_lies_in_and_leaves_nothing_of_them` and `a_text_that_looks_like_a_record_pushes_out_no_other`.
- **Cost.** None on a sound disk, and no change of format.
