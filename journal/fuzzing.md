# Fuzzing what was new since 981eb36

`fuzz/` had hardly changed while conditions, origins, summaries, identities, stored parts and the cleaners of photos were added. Reading it showed three faults of its own:

- The target for stored views never got past their hash. Inputs are now hashed for it.
- The cache's target divided by zero on its first input, since `settle` no longer writes a file. CI only lints these targets, so nobody had seen that.
- Its build let integers overflow unseen.

| Target | What is new in it | Inputs | Crashes |
|---|---|---|---|
| `media` | Every cleaner of photos and videos | 6,500,000 | None |
| `admitted` | Conditions, precedents and origins, through the rules | 7,600,000 | None |
| `submissions` | Grounds and conditions as a client sends them | 1,800,000 | None |
| `summaries` | Polls' answers, given to a client that has set its group aside | 170,000 | None |
| `parts`, `views` | Stored views | 1,100,000 and 1,800,000 | None |
| `messages` | Polls, payments, identities, guests and revocations | 680,000 | None |
| `frames` | The compact frames' new row | 620,000 | None |
| `bodies` | Labels, and the list of what was evicted | 650,000 | None |

The six other targets ran for 40 s each, with no crash. `parts` and `views` each reported one slow input on a machine that was being frozen for benchmarks. Neither is slow when it is run again.

Invite links, passkeys, the cache's marks, the backups' notes and the requests between nodes have no target. They are private to their crates, and each is read by one call of a library: `serde_urlencoded`, `serde_json` or `postcard`.
