# After a restore, a purge could not be given again for a post that was newer than the backup

- **Found by** a model testing the operator's tools. 0.3.0 has it.
- **How it showed.** The manual says to give lost directives again before clients are let in. A purge or suspension of something that the backup lacked was refused. It then returned with its proof, and was served.
- **Cause.** The check for mistyped ids took "not here" for "does not exist", though a host that has lost data cannot know that.
- **Fix.** In any epoch but the first, the directive is taken and written down. The command still fails and says so, since a mistyped id must not look like a success.
- **Test.** `orders::a_purge_and_a_suspension_hold_for_what_returns_after_them`.
- **Cost.** After a loss, a mistyped id leaves a directive that bars nothing.
