# An outsider was told for ever that a group takes no requests

- **Found by** a model that used the web app in Chromium.
- **How it showed.** After a join was rejected for lack of an invite, the page offered no way to ask, even once the owner had turned approval on.
- **Cause.** A private group tells an outsider nothing but verdicts, and the page took the last one for the present.
- **Fix.** It says that this was so at the last try, and offers another.
- **Test.** `outside.test.js`: "a group that has begun to take requests…". "A group that takes no requests offers none" listed the buttons, and so pinned the bug. It now lists "Try again" too, and still rules out "Ask to join".
- **Cost.** None.
