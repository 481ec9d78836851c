# Open: the web app drops a second Save while the first is under way

- **Found by** a model testing the web app's fixes in a browser.
- **How it showed:** with the host silent, a name that was put right kept its typo, and a group whose Public was unticked again stayed public.
- **Cause:** `act` ignores a press while one with the same template is under way, whatever was typed. A dialog that now waits for its verdict made that window longer.
- **Fix:** none has been tried. `isUnsaved` must also learn of a value that is on its way, or the second press would say that nothing was changed.
- **Test:** "a name that is put right at once is saved too", which is expected to fail.
