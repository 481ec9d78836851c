# Upgrading a cluster with one command

## The problem

Nodes of different releases do not link, so an upgrade meant stopping every node by hand and then starting them all. Writes paused for as long as the operator took, and a bad setting or a missing library showed only once the cluster was down.

## The options

| Option | Why not, or why |
|---|---|
| Releases that link with each other, and a rolling restart | Every release would carry the last one's links and rules. That is the code for older programs that has just been deleted. |
| One program that holds several releases, as TigerBeetle's does | It needs a packing step in every way of installing, and the pause is the same. |
| Nodes exit, and their supervisor starts them | The units wait 2 s, and a node that was started by hand has no supervisor. |
| **Each node checks the installed program, and then executes it in its own process** | Chosen. |

The node runs its command line as it was given, and not `/proc/self/exe`, which names the old file and has resolved any link. It hands nothing over and waits for no thread, since every node goes at once and a start after a crash is already safe.
The restart names each node's present start, so a late copy restarts nobody twice, and each node passes it on.

## The pause

Three nodes of `hearth dev` in the test profile, on four cores of a busy machine, with one member who posts and waits for each verdict. Ten upgrades were run about two seconds apart. Every other one found the folders marked with an earlier format, and so listened 0.5 s for older nodes.

| | The command took | The longest write took |
|---|---|---|
| Same format | 0.46, 0.56, 0.45, 0.35, 0.48 s | 0.21, 0.29, 0.19, 2.19, 2.83 s |
| Earlier format | 0.87, 0.94, 0.95, 0.85, 0.97 s | 0.74, 1.65, 1.81, 2.70, 1.63 s |

The later writes waited longer than the nodes took to be ready. The likely cause is the client's growing pause between dials, after so many lost connections.

## Not measured, and not covered

- No two real releases have the command yet, so the "new" program in every test is the same one behind a script.
- A large host must first replay its log and take back its crowd. That pause has not been measured.
- The check reads the settings, credentials and certificate. It does not try the conversion of the data folder.
- Programs are compared by version and format, so two unreleased builds count as one release.
