# Who may read a shared view

## The problem

The members of one personal server share each group's view. In 0.1.0 a member's right to it was their stored standing, with a doubt that was
kept only in memory. Ban a member while their server is off, let a housemate join, and restart the server: the doubt was gone, the stored
standing still said "active", and the housemate's pass kept the view current. The banned member read on, in the web app and offline. Reading the
code showed the same result after a jump, after a new epoch, and for a device that was revoked unseen.

## The options

| Option | Why it lost or won |
|---|---|
| Store the doubt | Every way of skipping entries must remember to raise it, and one that forgets fails open. That was the fault. |
| A view for each member | There is nothing to check, but a server with 5,000 members would follow a group 5,000 times. |
| Store the last entry that each member may read, and move it with the view | It fails closed, but rewrites a row for each member whenever the view is saved. |
| Store where the host admitted each member, and where the view last began | Chosen. It says the same, and is written only when a right changes. |

These were weighed by reading, and only the last was built. A view records where it began in the one place where it drops its pages, so a new
way of jumping closes the door with no further code.

Only the host's confirmed answer to the member's own pass admits them. An entry that shows them joining does not, since another of their devices may
have signed it while this one is revoked. The first plan also let a view vouch for the member whose pass had fetched it. That was dropped, because
the pass can change while a request is out, and because a peer can bring a view too.

The price is that a shared server shows no private view after a jump until the host answers, even if a peer brought the view. A member who lives
alone is exempt: nothing in their views was fetched for anyone else. Exempting the only member *of a group* looked as safe and was not, since a
housemate's failed first read leaves no trace but may have moved the view.

## Telling the truth

A member who was banned unseen was told that their device was revoked, because the host gave one refusal for both. The server could have learnt
more by sending an edit and reading its rejection, but a read should write nothing. The refusal now carries the asker's own standing, which that
rejection would have told them. A stranger and a revoked key get none.

## A follower that lags

`hearth follow` judged a waiting entry's text by the post's page, and printed the text if that page was not held. Taking the text from the view at
the last moment would fail closed, but a lagging reader would lose every text that had been evicted or revised. So a group with listeners keeps a
list of recent withdrawals, and a text from before the list begins is withheld.

That alone is not enough, as megabytes of lines can wait in the socket of a stopped process. Each line therefore says when it was written. The client
asks for the list before it hands over a line that is more than 200 ms old, and says stale past five seconds.
