# A community's operator was told several things that did not hold there

- **Found by** models that [followed the manual](../checking-as-a-newcomer.md), and one that ran openapi-python-client.
- **How it showed.** `ready` did not mention a seal. A restore said to start `hearth server`. A lone node was short of replicas. The manual's bot got 403, since a lasting token works only at the proxy's address. And two schemas that were just `true` made the generator refuse all of `openapi.json`.
- **Fix.** Each of those messages, the bot's address in the manual, and the two schemas. The generator then dropped every kind of change, so the objects inside those now have names. It still has no type for the lines of `follow`.
- **Wrong guess.** That the owner's view would show the seal. The test failed once in ten with that, so the node is asked now.
- **Tests.** `hosting::page::the_first_words_after_a_restore_are_of_the_community_and_its_seal`, `the_manuals_bot_answers_in_a_community` and `no_schema_in_the_openapi_file_is_a_bare_boolean`.
