# The web app offered what could only fail, and lost what was typed for it

- **Found by** a model trying the web app as a new user.
- **Tests:** `offers.test.js` has each row.
- **Cost:** offline, a dialog with a typed name closes after 2.5 seconds, and not at once. A rejection that takes longer is still only in the outbox.

| How it showed | Cause | Fix |
|---|---|---|
| "Ban and hide" was offered without Hide, and so were roles with a permission that one lacks. | The page checked only part of what the rules do. | It checks the rest, and the dialog for a role limits its rank and permissions. |
| "Send again" was offered for an invite. | Only a closed channel took the button away. | So do the kinds that `resend` refuses, and a rejection as `retracted`. |
| One could react to a retracted post. | An open dialog stayed. | It closes. |
| The dialog for a role or channel closed before its rejection. | It closed when the personal server took the edit. | Any dialog with a typed name waits for the verdict. |
| A picture's caption could not be removed. | The field was always required. | It is not if the post has a file. |
| An invite for very many showed an error about JSON. | The field had no maximum. | It has the request's. |
| "Send again" while banned put a post below later ones. | Lists had the copy's place. | A rejected copy has the place of its first sending. Hiding the button from banned members lost, since any second rejection did the same. |

That Rank accepts 0 is right. The rules allow it, and such a role can give Pin or Announce with no power over any member. The dialog now says that someone with no role has rank 0.
