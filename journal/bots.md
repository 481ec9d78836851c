# What a bot needs: a schema, limited tokens and plain fields

## The problem

A bot's author had to read Rust to learn the local API's fields, got a reply's parent only as a number inside a tuple, and could only hold a token that does all that its member can.

## The OpenAPI file

| Option | Why not, or why |
|---|---|
| `utoipa` or `aide`, which annotate handlers | Not tried. The methods are already one table of request and reply types, and share one generic handler. |
| **`schemars` on those types, and a test that writes the paths from the table** | Chosen. It follows the `serde` attributes and takes the doc comments, so there is one source. |

The file has 71 methods. It passed `openapi-spec-validator`, and real requests and replies of 33 methods matched their schemas. Both were checked once, and CI checks only that the file is current.
An entry's `effect`, an export's verdicts and proofs, and an audit's `vetting` are left as any JSON, since they are the protocol's.

One surprise: the feature `schema` links `serde_json` into `hearth-core`, whose `PartialEq<Value> for usize` broke type inference in two tests of other crates.

## Limited tokens

A check in each handler would be forgotten in the next one. So the check is in the one layer that all routes pass, and goes by a table in which each method that a token may call must say whether it writes and how it names its group.
The layer rewrites the request to name the group's id, and the strict parser refuses that field if the method has none.

Pinning `group` was the first plan, and reading the handlers showed four ways around it:

- `get-attachment` gives a member's own file whatever group is named, and `abandon` and a guessed `retract` act on the outbox. So each post and edit must be found in the group first.
- `found` ignores `group`.
- A repeated `once` returns another program's edits. So the key is prefixed with the group.
- The refusals for an unclear name or a post in another group name that group. So all refusals have the same words.

The test takes the list of methods from the OpenAPI file, and so tries new ones too.

## Plain fields

`parent` needs the parent's page, as a reaction's `subject` does, and uses the same lookup. An author's display name was left out, since it would cost a page for every entry.

## The badge

| Where the mark goes | For | Against |
|---|---|---|
| On the member, by a new kind of edit or a role | One mark covers all their posts. | A member's own script and their own words would look alike, and a new kind of edit must be ranked after a loss. |
| **In the post's record** | No change to the log or the rules. It is erased with the text. | It is the author's own word, and a post without its text has no badge. |

The server sets it for whatever a member's token posts, so a bot that was written before the badge has it too. Nothing can force it on someone who runs their own server.
