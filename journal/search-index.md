# An index that finds parts of words and can be erased

**The problem.** Search read the view, and on request pulled older posts through it. A trial with 50,000 posts covered 55% of them, and took 80 s for the rest. Each new query began again.

**What had to stay.** Any part of a word matched, in any script, without regard to case or accents. A retracted text left the disk. Housemates saw only what they might.

## The design

- **The index only says where.** It holds folded words, and results are shown from the view. So there is still one check of access and one rule for what may be shown. The cost is that an offline server can count a match that it cannot show.
- **One file for each group.** Losing access, a new epoch, damage, a full disk and outgrowing the quota all have one answer: overwrite the file and remove it.
- **It begins at the first search,** and ends after a week without one. Otherwise 120,000 servers would each download their groups' whole history. A group with an index is followed in full, or nothing would tell of a retraction.
- **Entries apply in any order.** The index is filled backwards while it follows forwards, so each fact carries the number of the entry that set it. New entries come from the view, and cost the host nothing.
- **A purge has no entry.** Each search asks the host for its page of matches, and drops those that it withholds.

## What the terms are

| Option | Result |
|---|---|
| FTS5's `porter` and `unicode61` | Not built. It finds no part of a word, and nothing inside Chinese or Japanese text. Its folding is not ours. |
| No index: scan the folded texts | Not built alone. It is what a query of one or two Latin letters does. It reads the whole file for each rare word. |
| FTS5's `trigram`, with `secure-delete` | Built first. After 3,000 retractions, 25 of those posts still had letters in the file. FTS5 keeps the key of each leaf page in its `_idx` table even when that term is deleted. In Chinese three letters are a word. |
| **Fifteen-bit hashes of trigrams, and of single ideographs** | Chosen. A key that stays behind names no letter and no post. Every candidate is checked against its words anyway, so a collision only costs time. |

Stems need no second index. A query's word is cut to what its forms share ("ponies" to "pon"), the trigrams of that find candidates, and Snowball's English stemmer judges their words. The author and the channel are terms too, so a common word from a rare author is quick.

## A wrong guess about erasure

`store/slots.rs` says that SQLite leaves copies of rows that it moves, despite `secure_delete`. With SQLite 3.40 that was so: deleting 30,000 of 60,000 rows left between 1 and 74 of them readable, depending on their sizes and order.
So a [scrub of each page's unused space](experiments/index-scrub) was built. It never found anything, because the bundled SQLite 3.55 zeroes that space in `rebuildPage`. It was dropped. A test retracts 10,000 of 20,000 posts and reads the files, in case that changes.

## Figures

`POSTS=50000 cargo nextest run --workspace -E 'test(=searching::speed)' --run-ignored only --no-capture`. A newcomer searches through the local API, so each time includes the host's confirmation and fetching the posts that are shown.
Three nodes and two personal servers shared four cores of a busy machine. It is the tests' build, in which Hearth and SQLite have optimisation level 1. Each cell is the median and the slowest of 20 searches, in ms.

| Query | 50,000 posts, first run | Second run | A million posts, one run |
|---|---|---|---|
| A common word | 27, 41 | 12, 67 | 21, 36 |
| A rare word | 23, 36 | 9, 13 | 43, 56 |
| Two words | 28, 44 | 9, 15 | 47, 57 |
| A word of the oldest post | 10, 13 | 2, 2 | 7, 12 |
| One ideograph of the oldest post | 7, 14 | 2, 5 | 4, 8 |
| Two letters that no post has, so all are read | | 9, 14 | 154, 171 |
| A word whose root is common | | 6, 7 | 82, 115 |
| A common letter from a rare author | 4, 9 | 2, 4 | 2, 8 |
| One search that must first erase a post | 40 | 15 | 19 |
| Text and index, MB | 5.2, 18.7 | 5.2, 18.7 | 104, 365 |
| Time to fill it, s | 5.6 | 3.5 | 109 |

The targets were 100 ms and 500 ms. The file was in the page cache and the host was on loopback, so a cold disk or a distant host adds to these. A search waits for several calls to the host in a row.

## Not done

- Stems are English only. Other languages have parts of words.
- `from:` with a name reads the whole list of members, as the members' page does.
- An index that outgrows its share is filled again from the newest post, and does not drop its oldest posts in place.
