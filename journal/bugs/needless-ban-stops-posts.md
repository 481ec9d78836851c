# Posts are refused behind a rejected ban of someone who is banned already

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`, which brought it.
- **How it shows:** A ban is rejected as `not_permitted`, and its target was banned already. The posts behind it are refused, though they would have gained no reader. They can be sent again.
- **Cause:** Only the host's reason is looked at, and the host checks the right first.
- **Not changed.** It fails closed, and the manual now says that the host's reason decides. The message, that the person could have read the post, is wrong in this case.
- **Test:** the story of the same name, an expected failure.
