//! What is on its way between clients and nodes. Nothing is lost, and only the round trip delays it.

use std::collections::BTreeMap;

use hearth_client::Socket;
use hearth_core::wire::ClientMessage;

/// A member's place in the crowd, and one of their sockets.
pub(super) type Connection = (usize, Socket);

pub(super) enum Packet {
    /// To the node at this place. A dial says whether it may be put off.
    Dial(usize, bool),
    Request(usize, Box<ClientMessage>),
    Close(usize),
    /// To the client: the node's machine has accepted its connection.
    Reached,
    Reply(Vec<u8>),
}

pub(super) struct Network {
    one_way_ms: u64,
    /// By the time of arrival, in the order of sending.
    packets: BTreeMap<u64, Vec<(Connection, Packet)>>,
    pub(super) dials: u64,
}

impl Network {
    pub(super) fn new(round_trip_ms: u64) -> Self {
        Self {
            one_way_ms: round_trip_ms / 2,
            packets: BTreeMap::new(),
            dials: 0,
        }
    }

    pub(super) fn send(&mut self, now_ms: u64, connection: Connection, packet: Packet) {
        // TCP, TLS and the WebSocket take three round trips. The hello is the last of those six legs.
        let legs = match packet {
            Packet::Dial(..) => 5,
            Packet::Reached => 2,
            _ => 1,
        };
        self.dials += u64::from(matches!(packet, Packet::Dial(..)));
        let due = self.packets.entry(now_ms + legs * self.one_way_ms);
        due.or_default().push((connection, packet));
    }

    pub(super) fn arrivals(&mut self, now_ms: u64) -> Vec<(Connection, Packet)> {
        self.packets.remove(&now_ms).unwrap_or_default()
    }
}
