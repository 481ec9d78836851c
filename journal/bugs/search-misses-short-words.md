# A search missed short words' forms, and hid what it left out

- **Found by** a model that used the web app in Chromium.
- **How it showed.** `try`, `using`, `drying` and `adding` did not find tried, used, dried and added. `from: birch` and `from：birch` were taken for words. With the match in a private channel, the page said "Every post was searched".
- **Cause.** The forms of a word had to share their first three letters, which the index narrows by. The stemmer also takes adding for a form of ad.
- **Fix.** A short stem has several beginnings, such as try and tri, and the index is asked for any of them. A shorter common beginning would have read every post. `from:` and `in:` take the next word and a wide colon. The page says that private channels were not searched, and their tabs keep the words.
- **Test.** `search.test.js`, its last two stories, and `search::query::tests::a_word_finds_its_other_forms_and_no_other_word_with_the_same_beginning`.
- **Cost.** A word whose stem has two letters, such as going, is not narrowed by the index. `in:` before a word now names a channel, unless it is in quotes.
