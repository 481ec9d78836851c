//! Counts what a server is asked, by kind. At a node behind relays, none of these should grow with the relays' clients.

use hearth_client::count;
use hearth_core::wire::{Call, ClientMessage};

pub(super) fn note(message: &ClientMessage) {
    match message {
        ClientMessage::Call(request) => note_call(&request.call),
        ClientMessage::Follow(_) => count!("asked.follow"),
        ClientMessage::Probe(_) => count!("asked.probe"),
        ClientMessage::Poll(_) => count!("asked.poll"),
        ClientMessage::CatchUp(_) => count!("asked.catch_up"),
        ClientMessage::Locate(_) => count!("asked.locate"),
        ClientMessage::Audience(_) => count!("asked.audience"),
        ClientMessage::Seen(_) => count!("asked.seen"),
        ClientMessage::Hold(_) => count!("asked.hold"),
        ClientMessage::Ping(_) => count!("asked.ping"),
        _ => {}
    }
}

fn note_call(call: &Call) {
    match call {
        Call::GetMembers(get) if get.limit == Some(0) => count!("asked.access"),
        Call::GetMembers(_) => count!("asked.members"),
        Call::GetView(_) | Call::GetPages(_) => count!("asked.view"),
        Call::GetPosts(_) => count!("asked.posts"),
        Call::FindPosts(_) => count!("asked.find_posts"),
        Call::GetLog(_) => count!("asked.log"),
        Call::GetWitnessed(_) => count!("asked.witnessed"),
        Call::GetOwnPosts(_) => count!("asked.own_posts"),
        Call::GetSummary(_) | Call::GetSummaries(_) => count!("asked.summaries"),
        Call::GetBodies(_) | Call::GetParts(_) => count!("asked.bodies"),
        _ => count!("asked.other_calls"),
    }
}
