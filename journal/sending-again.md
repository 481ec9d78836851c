# Sending a rejected edit again

## The problem

"Send again" signed the old action anew. Using the web app showed five ways in which that is not what the member means: an older text replaced a
newer one, a profile change lost its conflict for ever, a post to a closed channel only added copies, a hand-over gave the group away unasked,
and two devices each posted a copy. The command line shares the code, so the fixes are in the personal server. Each choice below was made by
argument, and no loser was built.

## The last edit written wins

Listing the outbox oldest first fixes pressing from the top, and nothing else. So an edit is also refused if the member has set the same thing
since and that stands. This covers bans, names and reactions as well as texts.

The first draft of the rule refused whenever any later version stood. But two devices that revise one post offline have a winner and a loser, and
the manual lets the loser overrule it. So an edit from another device counts only if it was itself sent again.

Sending one post could also send all the earlier rejected ones, in order. That would publish text that the member did not press for.

## A whole profile, of which one part was meant

An edit carries the whole profile or role. Pointing it at the newest version would undo the other admin's change, and could make a private group
public again.

| Learn what the member changed from | Against |
|---|---|
| A column, written with the edit | Paired devices, exports and edits that were rejected before the upgrade lack it. |
| Nothing: send only name and About | It still undoes a rename, and cannot serve roles. |
| **The version that the edit replaces, from the outbox or the host's log** | Chosen. It needs the host if someone else made that version. |

## Two devices

The hope was that both could derive the same edit, so that the host would save it once. An edit's id covers its device's key, so they cannot.
A device could work out the ids that its siblings would make, but only if a copy had no `after`, which is what keeps copies in order. The nonce
that ties a copy to its original is not in the entry. The record's hash is, so a copy now keeps the same record, and a device looks for that hash
in the channel before it sends.

That leaves two devices that both send before either can see the other's post. Retracting one copy when they sync would be an irreversible act
that nobody asked for, on a post that may have replies. Closing the gap took [a rule at the host](members-order.md#a-copy-names-its-first-sending).

## Questions follow from the edit

A question was an attribute of a button, so the second way to make an edit had none. Whether a group is open to strangers also depends on three
switches in two forms, which no one checkbox can know. The page now asks the server what a set of requests would do. Going through
those switches showed two more changes that let strangers in unasked: turning approval off, and going private with Open still ticked.

## The audit log

An entry holds the new state and not the change. Adding the old state would change the rules and the stored pages, for a sentence. The reader
looks back up to 200 acts for it instead, and tells the whole state, without calling it new, when it finds none.
