# Imports that run one way

## The problem

Of the server's 31 top-level parts, 22 formed one circle of imports. We found that by listing every `crate::` path of every file. Nobody could say which file a line belonged in.

## What held the circle

Fewer things than we expected. Each was a small item in the wrong place.

| Upward import | What was done |
|---|---|
| `read` held the feeds, and `feed` read through `read` | `Reads` no longer owns `Feeds`. Sessions, which use both, became a part above them. |
| `bodies`, `door` and `upstream` took passes and turns from `read` | Those became parts of their own, lower down. |
| `node` took attestations from `read`, and a restore's note from `backup` | Both moved into `node`. |
| `orders` was both a node's state and the operator's record | It was split in two. |
| `credentials` and `signing` needed each other, and the node | The key's file stays below. Spreading it is the node's. |
| `metrics` observed the node, and `api` took a type from `config` | One item moved for each. |

We had meant to put all of the operator's tools above `server`. But a running node serves the admin port and backups, so `server` needs them. Only the commands stand above it.

The server was left with no exception. The client began with 11 and the personal server with 21.

## The check

| Option | Why it was kept or left |
|---|---|
| A crate for each part | Left for now. The compiler would enforce it, but hundreds of `pub(crate)` items would become `pub`, while seven branches were open. |
| A search for `crate::NAME` | Left. It misses `super::super::`, braces, and names that the root exports. |
| A script of 100 lines that follows `use` trees and inline modules | Kept. It takes a second and needs no build. |

An exception names a file and a part, so another file cannot hide behind it. One that is no longer needed fails the check. Only a reviewer stops a new one from being added.
The script does not see a method that one part adds to another's type.
