# A queued unban overtook the ban before it

- **Found by** a model testing the core (`queued-unban-overtakes-ban`).
- **How it showed.** A moderator's server sent a queued ban and then its unban on one connection. The unban got the lower number, so the member stayed banned.
- **Cause.** When a live edit is told to wait, its sender's queued retractions and moderation move to the live queue. What that sender sent next still went the way of backlog, and the two ways pass each other.
- **Fix.** One sender's queued retractions and moderation use one way at a time. While some that were moved are unanswered, later ones follow them. While some are on their way as backlog, none is moved.
- **Test.** `queued_moderation_keeps_its_order_when_a_live_edit_hurries_some_of_it`.
- **Cost.** A live edit that depends on queued moderation may have to ask once more before that is moved.
