# "Send again" published a private post, and replaced another's change

**Found by** a model testing the web app in a browser. A post was written behind a change to private that failed. "Send again" put it in the public group, and the failed change read
only "Change the profile". On a rename that had met a conflict, the button replaced the other name.

**The cause:** the web app asked nothing about a text, and compared only profiles and roles. The command line never asked.

**The fix:** the personal server works out the questions, and refuses to send unless the request says yes. They cover a text that would gain readers, a change that lets
strangers in, and one that replaces another's name, limit, door or timeout. The web app weighs again after each answer, since the group can change while a question is open.

**Tests:** the browser's `conflicts.test.js`, which tries the command line too.

**Cost:** a script needs `resend --yes` in those cases.
