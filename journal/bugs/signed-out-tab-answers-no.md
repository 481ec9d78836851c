# In a tab that was signed out, a phrase did nothing, or led to another member's account

- **Found by** a model in Chromium. 0.3.0 has it.
- **How it showed.** "Bring it here?" never came, so recovery did nothing. If another member had signed in from another tab, the phrase opened their account unasked. A phrase that had been typed also stayed in the field for the next person.
- **Cause.** Signing out silences all questions and codes, so that nothing of the member's shows later. That answered the sign-in form's questions with no as well.
- **Fix.** Those two questions pass the silence. The field is emptied when another tab signs in or out.
- **Not chosen.** Silencing only what was already waiting would show an invite's code that arrives after the sign-out.
- **Tests.** The two in `accounts.test.js` that begin "a tab that was signed out".
