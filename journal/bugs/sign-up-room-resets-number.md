# Changing the newcomers' room let a hundred sign up

- **Found by** a model reading the personal server's commands.
- **How it showed:** `sign-up open --disk 5` raised a group's limit from 3 people to 100.
- **Cause:** the command line filled in its default before the server could see that the option was left out.
- **Fix:** the server keeps the number of an open group. `sign-up open` still opens a closed one, as its name says.
- **Test:** "changing the newcomers' room leaves their number as it is", in `inviting.test.js`.
- **Cost:** none.
