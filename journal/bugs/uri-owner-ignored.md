# A command acted on another member's post than its address named

- **Found by** a model testing the answers that commands give.
- **Showed as:** `hide` with one member's DID and the id of another's post hid that post. `retract` erased one's own post in the same way.
- **Cause:** An edit names only the post's id, and nothing looked at the rest of the address.
- **Fix:** Wherever a post's group is found or checked, its owner is checked too: by the member's own edits, the view, or the host's entry.
- **Test:** `keeping::an_address_with_the_wrong_owner_acts_on_no_post`.
- **Cost:** Two more calls, and at most a second, for a post that the server does not hold.
- **Also:** If the server does not hold the post and the host cannot be asked, the edit is still queued.
