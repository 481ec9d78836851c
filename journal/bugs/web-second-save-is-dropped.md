# The web app dropped a second Save of a form

- **Found by:** a model testing the web app.
- **How it showed:** With the host silent, an owner made a group public, and a second later unticked that and saved again. The group stayed public.
  A display name that was put right in its open dialog was dropped too.
- **Cause:** A press was ignored while another of the same form was under way, whatever had been typed since. A field also counted as saved
  if it equalled the served value, though another was on its way.
- **Fix:** Only a press with the same values is a double-click. Any other takes the place of one that has sent nothing, so the group is never
  public, and follows one that has. A field is compared with what was last sent. No dialog closes over newer text.
  A second Save also replaces the version that the first has made, though the page may not show that yet. No test forces that timing.
- **Test:** In `pending.test.js`, "a name that is put right at once is saved too", and "a second Save takes back a change to public" at each of its three calls.
- **Cost:** None was found.
