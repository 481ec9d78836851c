# A search took punctuation for part of a word

- **Found by** a model that tested real processes.
- **How it showed.** `kiln, glaze` and `where is the kiln?` missed a post that had all those words.
- **Cause.** A query was split only at spaces and quotation marks.
- **Fix.** The marks that a sentence puts around a word are taken off it. Other signs stay, as in `C++`, `50%` and `.NET`, and a query of marks alone is searched for as it is.
- **Test.** `search::query::tests::the_marks_around_a_word_need_not_be_in_the_post_but_those_of_the_word_must`.
- **Cost.** A search can no longer insist on a word's comma or full stop.
