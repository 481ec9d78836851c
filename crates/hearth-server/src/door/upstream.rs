//! What another server's door has cleared. A relay has no state to judge by, and nor has a node for
//! the shards that it does not hold.

use hearth_client::now_ms;
use hearth_core::Frame;
use hearth_core::wire::{Call, CatchUp, Problem, Reply, ServerMessage};

use super::Cleared;
use crate::pass::Asker;
use crate::upstream::{Lane, Subscription, Upstream};

/// The reply to a call, for which `upstream` has judged `asker`.
pub(crate) async fn call(
    upstream: &Upstream,
    call: Call,
    asker: &Asker,
) -> Result<Cleared<Reply>, Problem> {
    let asked_ms = now_ms();
    let reply = upstream.call(call, asker).await?;
    Ok(Cleared(reply).aged(now_ms() - asked_ms))
}

/// A frame from the log.
pub(crate) async fn catch_up(
    upstream: &Upstream,
    ask: CatchUp,
) -> Result<Option<Cleared<Frame>>, Problem> {
    let frame = upstream.link(Lane::Behind).await?.catch_up(ask).await?;
    Ok(frame.map(Cleared))
}

/// All that has come for a feed, once there is something: the frames, and the other messages.
pub(crate) async fn next(
    subscription: &mut Subscription<'_>,
) -> Result<(Vec<Cleared<Frame>>, Vec<ServerMessage>), Problem> {
    let (mut frames, mut others) = (Vec::new(), Vec::new());
    for message in subscription.next().await? {
        match message {
            ServerMessage::Frame(frame) => frames.push(Cleared(frame)),
            other => others.push(other),
        }
    }
    Ok((frames, others))
}
