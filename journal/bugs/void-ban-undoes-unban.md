# After a second restore, a needless ban undid the later unban

**Found by** a model testing members' servers (void-ban-undoes-unban).

**How it showed.** Under a seal, a ban of someone who was banned already was saved void. The owner later unbanned them from another device. After another restore they were banned again.

**Cause.** The host attested no void entry on request, because the number of an edit that returns void says nothing of its order. Version 4 of the rules added void entries for new edits, whose
numbers do. The device that had only looked the verdict up had no proof, so its copy of the ban was decided as new, after the proved unban.

**Fix.** The rules note which void entries are new edits, and the host attests those, in look-ups and in receipts.

**Test.** `loss::a_needless_ban_that_a_seal_saves_is_attested_to_whoever_asks`. **Cost.** A memo for each such entry.
