# Work on other members' text

## The problem

One member's posts could stop a reader's personal server. A post of skin tones followed by joiners made the folding of text look back over every
tone for each joiner, and unread marks folded posts while they held the lock that a retraction needs. Names were also matched wrongly: `Ilgın` and
`ILGIN` were two names, and Wren was told of `@Wren Potter`, and of `@wren` in code or in an address.

## Cost

The folding now carries a flag, and gives the same keys: a test hashes the keys of all 262,144 strings of six signs that bear on joining, and
the hash is the one that the old code gave.

We guessed that the Markdown parser would be the next weak place. It was not. We rendered about 4,000 random texts of 64 KB, each made of two
repeated runs of signs, in the test profile on a busy machine:

| Finding addresses | Median | Slowest | The slowest text |
|---|---|---|---|
| With or without a scheme, in the whole text | 4 ms | 1,520 ms, nearly all of it in the link finder | `a.__` repeated |
| Without a scheme only in words of up to 256 bytes that have a slash | 7 ms | 33 ms | None stood out |

The second row also includes extracting the prose for mentions. Linear is still not free, since a view holds 8 MB of text. So three more rules
hold, whatever a later change does to the cost: no text is looked through while the link is held, a tab looks through each text for mentions once,
and a rendering hands its thread's other tasks to another thread.

## Keys

Turkish pairs `I` with `ı`, and other languages pair it with `i`. A key cannot know the language, so the three are one letter, at the price that
`sık` and `sik` cannot both be channels. Greek capitals drop the stress mark, which is the same fault, and has the same cure.

The new key is computed from the old one. So names that were the same stay the same, and the one digest that a page keeps beside a name serves
every version of the rules. Memos stay under the old key, because those that are stored cannot be found again under another. After a loss, two
pins that spell a list's name in ways that only version 3 joins are therefore not ranked against each other.

## Longer names

Telling `@Wren Potter` from `@Wren` takes the other members' names, and a large group has 1,024 pages of them. These options were not built:

| Option | Why not |
|---|---|
| Load every page of names | It is as many pages as a whole view may hold. |
| Have the author's edit say who is meant | It changes the format, and does nothing for old posts or other clients. |

A reader asks for the names of the first 128 members, and only in a group where some post seems to mention them. It also uses any other names
that it holds. Where it does not know a name, it errs by showing a mention.
