# The files of a post that is shown again are not copied if their owner has left

- **Found by:** a model fixing `files-never-copied`.
- **How it shows:** A member leaves a private group, and their post is hidden and shown again. Its file can then be opened only once somebody has asked for it while their server is online.
- **Cause:** A hiding empties the caches, and an owner learns of the unhiding from a view that a former member does not have.
- **Not fixed, and not tried.** A former member's server could offer all its posts again now and then, for ever. Or the host's list of their posts could say which the caches lack, which changes the protocol.
- **Test:** the story of the same name, an expected failure.
