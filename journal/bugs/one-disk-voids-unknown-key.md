# `--exposed one-disk` voided the proofs of a key that a restore had never heard of

- **Found by:** a model testing the operator's tools.
- **How it showed:** The key was replaced after the backup, and the record of that was lost with the cluster. After the restore, `replace-key --exposed one-disk` voided a proof by three nodes' shares, and a saved post was rejected.
- **Cause:** A restore lists the proof keys of the serials that it knows. The others counted only as a range of serials, which covers their signing keys too, and so had to go with one stolen disk.
- **Fix:** A key now shows which kind it is. Signing keys are drawn until they begin with ten zero bits, and a serial is passed over if one of its proof keys does. A restore spares the unmarked keys of all serials since its backup. Nodes refuse a new signing key without the mark.
- **Test:** `a_proof_by_a_key_that_the_restore_never_heard_of_outlasts_the_theft_of_one_disk`, in which a proof by the signing key stays void.
- **Cost:** A new key takes about a thousand tries, and one in forty waits a second for the next serial.
- **Not chosen:** A field in the warrant would be plainer, but released clients check its bytes. A serial is a time in seconds, so listing every possible key would take 26 for each second.
- **Left:** A backup that an earlier release took may be followed by unmarked signing keys, so its restore behaves as before.
