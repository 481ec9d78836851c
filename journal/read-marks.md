# Read marks, and what counts as the same text

## Read marks after a restore

A read mark was a channel's count of posts. A restore that lost five posts left it five past the end, so the next five were never unread, a
mention among them. These options were weighed by argument, and the last was built.

| Option | Why not |
|---|---|
| Lower a mark to the channel's count | Posts that arrive before the member next looks have already taken the lost places. |
| Drop all marks in a new epoch | Every channel's whole history turns unread. |
| Find the last post that was read by its id | That post may be the one that was lost. |
| Keep the epoch, and that post's admission time | Chosen. In a later epoch the mark moves back past every post that was admitted after that time. |

A lost post that its author sends again may show as unread once more, which is the safe way to be wrong. Marks are not synced between devices, so each
device moves its own.

## Counting

The count was the channel's end less the mark, so it included one's own posts and retracted ones. It is now found by walking back from the end at each
rendering, and stops at 100, since a badge shows no more than 99. A count that was kept would have to follow retractions, hiding and bans.

## What was seen

A channel counted as read whenever its tab was visible, though on a narrow screen a thread hides it. The page now says that it is wide, so one that does
not say so reads nothing behind a thread. Replies in an old thread lie past the mark, and moving the mark would pass the posts between them. So they are
noted one by one, for one epoch, and dropped when the mark passes them.

A post knows only how many answer it directly, while its thread has their replies too. Showing the direct number in both places would put "1 reply" over two
posts. Keeping the whole number in the group's state would change the rules, and make each reply touch every ancestor. So one pass over the timeline finds
the threads of all the posts on a page. At a channel's end it needs no page that is not already held.

## Search

Search folds case, accents and composition. In a development build on a busy machine, folding took 116 ms for each MB of English with one accent and one
curly quote in a post, and 69 ms for Russian. Plain ASCII takes a short cut, at 6 ms. A folded copy would be faster, and would be one more copy for a
retraction to erase. SQLite used to pick out a member's own records by the ASCII in the query, which cannot find "crème" for "creme", so it now only
hands them over in order.

A mention must end where a word ends, but Chinese, Japanese and Thai have no spaces, and Korean joins a suffix to a name. In those scripts any letter may
begin the next word. So `@田中さん` mentions 田中, and so does `@田中太郎`: a needless mark is better than a missed one.
