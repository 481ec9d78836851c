# A held closing kept its author from reporting

**Found by** the aftermath checker, seed 1, once, on overloaded cores.

**How it showed.** A group stayed sealed for the report of an owner who was back. She had queued posts, invites and closings while offline.

**Cause.** A personal server reports only once the host has answered each of its pending closings. The client does not send a closing that it holds back
for an earlier edit. If that edit waits for the seal, the three wait for each other until the operator waives the report.

**Fix.** The answer `sealed` or `waiting` to an edit also counts for the closings that are held back for it, as it would if they had been sent behind it.

**Test.** e2e `sealed::a_closing_that_is_held_behind_an_edit_which_meets_the_seal_does_not_keep_it`.

**Cost.** Such a closing was never acknowledged, and is saved just after the seal goes, not before.

**Wrong guess.** That the program was too old for the checker, or that the machine was only slow.
