# Refusing an older host

**The problem.** The client worked with hosts of four earlier releases. For that, the outbox sealed edits of different rules apart, held edits back for a host that dropped conditions, and read some refusals as waits.
The personal server had a second way to look up a post and to upload a text, and `--older-host` let a member skip the check of who answers. None of it ran against a current host.

**The choice.** A client leaves a server whose greeting states older rules than its own, and says that the operator must upgrade it. Its edits wait as they do with no network. [Peers](bugs/resend-searched-for-old-copies.md) follow the same rule.

The same holds for a greeting without `signsHeads`, `pieces` or `polls`. The first closes [a hole](bugs/relay-posed-as-older-host.md), and with the others the client has one way to send and one to poll.

**What it costs.** Members can no longer upgrade before their host. One who does can read what is held and write to the outbox, but nothing is saved until the host follows.

**Not chosen.** Keeping the release before. Every new call would still need a second path, which is the cost that this removes.

**What stays.** The greeting keeps all its fields, since released clients read them. `Hello::knows` and `Hello::keeps_order` serve a relay's check of its upstream.
