# The web app dropped a ban, and sent the post after it

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The personal server hung and was restarted. The person who was to be banned read the post.
- **Cause:** A press was sent once, while posts were offered until they were taken.
- **Fix:** A press that shuts someone out is offered until it is answered. Later posts wait for it, and go back to the
  member if it is refused.
- **Test:** "a ban that a frozen server missed is offered again, ahead of the post after it", in `moderation.test.js`.
- **Cost:** None.
