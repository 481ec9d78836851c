# A killed `restore`, `reissue` or `join` could not be run again

- **Found by:** a model writing a test that kills each command at each step.
- **How it showed:** The second run refused the folder, which was not empty. A `join` had also spent its token, and left the cluster a node that had no credentials.
- **Cause:** They wrote into their folder, or into a draft that nothing removed, and could not tell their own remains from another's files.
- **Fix:** `restore` and `reissue` write a draft that gets the command's name once it is whole. A second run removes a draft that is not whole, and finishes one that is.
  `join` first leaves a secret claim in its folder, and the node answers that claim again while the token lasts.
- **Test:** The module `interrupted`, which also kills `remove`, `recover`, `backup`, the orders and the changes of duty after each synced name and each answered request.
- **Cost:** None.

`init` had the same fault, and now writes such a draft too. Its folder may hold other things, and a node's folder may be another volume, which is given copies.
The module now also kills `init`, `give-up`, `adopt`, `moved`, `go-on` and `unseal`. Only `init` needed a fix.
