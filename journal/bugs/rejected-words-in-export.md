# An export held the words of rejected edits

A banned member may still retract. They could put a rejected edit, such as a new name, into the same run as a retraction, and the whole run went into every export as that entry's evidence.

A run's signature covers only its edits' ids. So an export now has a stub in place of each edit that stands behind no entry, and the audit takes the stub's id as given.
`getLog` still gives the whole run, since a witness must send it again. The export's format is 2, so that an older program says "newer version" and not "the log is wrong".

A saved retraction still has 8 bytes of nonce, 8 of time and 28 of `after` that its author chooses. The signature covers them through the id, so they cannot be left out, and to refuse such a retraction would break promise 4.

The test is `an_export_holds_only_the_id_of_a_rejected_edit_and_passes_its_audit`. The earlier expected failure asked `getLog`, which is meant to stay whole, and now asserts that.
