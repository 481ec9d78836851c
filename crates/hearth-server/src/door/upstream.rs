//! What another server's door has cleared. A relay has no state to judge by, and nor has a node for
//! the shards that it does not hold.

use hearth_client::now_ms;
use hearth_core::Frame;
use hearth_core::wire::call::{GetBodies, Method};
use hearth_core::wire::{Call, CatchUp, Problem, Reply, ServerMessage};

use super::Cleared;
use crate::node::orders::CONFIRMED_FOR_MS;
use crate::pass::Asker;
use crate::upstream::{Lane, Subscription, Upstream};

/// The reply to a call, for which `upstream` has judged `asker`.
pub(crate) async fn call(
    upstream: &Upstream,
    call: Call,
    asker: &Asker,
) -> Result<Cleared<Reply>, Problem> {
    let (mut asked_ms, record) = (now_ms(), call_for_record(&call));
    let reply = upstream.call(call, asker).await?;
    // A part cannot be cut smaller, so on a thin line it would be too old every time. It may go to
    // whoever may still have the record that pins it.
    if let Some(record) = record
        && now_ms() - asked_ms >= CONFIRMED_FOR_MS
    {
        // The link that it came on is open. It may have starved the others.
        let (again_ms, link) = (now_ms(), upstream.link(Lane::Calls).await?);
        let record = GetBodies::output(link.call(record, asker).await?)?;
        if !record.stale && !record.bodies.is_empty() {
            asked_ms = again_ms;
        }
    }
    Ok(Cleared(reply).aged(now_ms() - asked_ms))
}

/// The call for the record that pins the parts which `call` fetches.
fn call_for_record(call: &Call) -> Option<Call> {
    let Call::GetParts(get) = call else {
        return None;
    };
    let record = GetBodies {
        group: get.group,
        refs: vec![get.post],
        hidden: get.hidden,
    };
    (!get.warm).then(|| record.into_call())
}

/// A frame from the log.
pub(crate) async fn catch_up(
    upstream: &Upstream,
    ask: CatchUp,
) -> Result<Option<Cleared<Frame>>, Problem> {
    let frame = upstream.link(Lane::Behind).await?.catch_up(ask).await?;
    (frame.iter()).try_for_each(|it| upstream.check_serial(it.header.serial()))?;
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
