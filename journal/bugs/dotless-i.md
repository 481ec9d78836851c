# Two spellings of one name counted as two names

- **Found by:** a model testing names.
- **How it showed:** `Ilgın` and `ILGIN` could both be taken.
- **Cause:** The key did not join the Turkish letters, nor Greek capitals that drop their stress mark.
- **Fix:** Version 3 of the rules computes a new key from the old one.
- **Test:** `every_letter_has_the_key_of_its_capital_and_of_its_small_form`.
- **Cost:** `sık` and `sik` cannot both be channels.
- **More:** [others-text](../others-text.md) has the options that lost, and the wrong guesses.
