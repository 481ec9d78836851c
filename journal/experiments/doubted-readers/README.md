# Keeping doubted readers out after a loss

Two leaks remain after a disaster, and both are known issues. This folder has the unfinished fix of the first, and the reading for the second.

## A member whose ban is lost sees who posted when

`doubted-readers.patch` lets a private group whose shard may have lost entries be read only by those whom its seal no longer doubts. It covers nodes, relays, peers and housemates, and has the manual's text and the outside checker's part.
It compiles, and it was not finished for want of time. Of about 200 tests that concern losses, ten failed because of it. One `checker/run.sh short` held every promise with it.

What is left:

1. A personal server says `why: withheld` of its member's post only if it has a view, and a doubted member has none. That needs a fix in the product. It fails `a_private_post_is_withheld_until_the_edit_that_made_it_private_is_back`, and probably
   `a_housemate_whose_ban_is_lost_gets_no_attachment_of_a_withheld_post` and `a_carried_post_does_not_return_ahead_of_a_ban_that_its_author_never_saw`.
2. Even the owner's device is refused until its root key has reported, and is told "forbidden" for that moment. The refusal needs a mark of its own, so that a personal server can say "sealed" and wait.
3. Six tests read a private group under its seal, and need rewriting: three in `sealed`, two in `returning`, and one in `formats::loss`.
4. The patch's own test, `a_member_whose_ban_is_lost_reads_nothing`, fails at its first check. The likely cause is that it only begins an epoch, in which the shard counts as whole. It needs a real restore.

## An absent member's revoked device reads

The planned rule is that in a new epoch a device reads a private group only once its root key has vouched for it. Nothing of it was built. By reading, there are two ways:

| Way | What it needs | Its cost |
|---|---|---|
| A signature by the root key on the device and the epoch, in the pass | A place to store it, a way to hand it to paired devices, a command and a web form that take the phrase, and a waiver in the catalog | Every program that follows the released protocol is shut out of private groups after a disaster, until that waiver. |
| The root key's `report`, which exists, as the vouching | Reports that are saved after the seal has gone, and a waiver that outlasts it | An entry for each member and group, and a relay could no longer let members in by itself. |

Either way, a member who has only a browser is shut out until they give their phrase.
