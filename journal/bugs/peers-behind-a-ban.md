# Peers passed a private text to a banned member

- **Found by:** a model testing the order of edits and peers.
- **How it showed:** A carrier who had been offline since the group was public handed a later post to a member who was banned by then. And a member whose ban came back as
  `no_change` gave the banned peer her next post.
- **Cause:** A carrier goes by its own view, in which anyone who is listed in a public group may have everything. And only pending and saved bans counted as unseen.
- **Fix:** A taker says if it takes the group for public, and is then given edits without their texts by a server that knows better. A rejected ban or removal also keeps
  the member's texts from that peer.
- **Test:** Both tests of `behind_peers`.
- **Cost:** Such a post is saved without its text, which comes when its author connects or the carrier has caught up and meets them again. A carrier of an earlier release
  does not say what it believes.
