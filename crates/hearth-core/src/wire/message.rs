//! The messages on the WebSocket. Each is two DAG-CBOR objects, as in AT Protocol's streams: the
//! header `{op: 1, t: "#name"}`, then the payload.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::call::{Body, BodyRef, Paid};
use super::{Answered, Call, Pass, Problem, Reply, Submission};
use crate::{
    Blob, ChannelNo, Checkpoint, Did, EditId, Frame, GroupId, Invalid, PublicKey, Seq, Signed, cbor,
};

#[derive(Serialize, Deserialize)]
struct Header<T> {
    op: i8,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    t: Option<T>,
}

const MESSAGE: i8 = 1;
const ERROR: i8 = -1;

macro_rules! messages {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $variant:ident($payload:ty) = $tag:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum $name {
            $($(#[$about])* $variant($payload),)*
            /// The sender is about to close the connection, for this reason.
            Error(Problem),
        }

        impl $name {
            /// The bytes of one WebSocket message.
            pub fn encode(&self) -> Vec<u8> {
                match self {
                    $(Self::$variant(payload) => join(MESSAGE, Some($tag), payload),)*
                    Self::Error(problem) => join(ERROR, None, problem),
                }
            }

            /// Reads one WebSocket message. A kind that this version does not know gives `None`,
            /// and is to be ignored.
            pub fn decode(mut bytes: &[u8]) -> Result<Option<Self>, Invalid> {
                let header = header_of(&mut bytes)?;
                match (header.op, header.t.as_deref()) {
                    $((MESSAGE, Some($tag)) => cbor::decode(bytes).map(|payload| Some(Self::$variant(payload))),)*
                    (ERROR, _) => cbor::decode(bytes).map(|problem| Some(Self::Error(problem))),
                    _ => Ok(None),
                }
            }
        }
    };
}

/// Reads a message's header. The usual bytes, `{t: a short text, op: 1}`, need no decoder.
fn header_of<'a>(bytes: &mut &'a [u8]) -> Result<Header<Cow<'a, str>>, Invalid> {
    if let [0xa2, 0x61, b't', head @ 0x60..0x78, rest @ ..] = *bytes
        && let Some((name, rest)) = rest.split_at_checked(usize::from(head - 0x60))
        && let Some((name, rest)) = str::from_utf8(name)
            .ok()
            .zip(rest.strip_prefix(b"\x62op\x01"))
    {
        *bytes = rest;
        let (op, t) = (MESSAGE, Some(name.into()));
        return Ok(Header { op, t });
    }
    let Header::<String> { op, t } = cbor::decode_first(bytes)?;
    let t = t.map(Cow::from);
    Ok(Header { op, t })
}

fn join(op: i8, t: Option<&str>, payload: &impl Serialize) -> Vec<u8> {
    cbor::written(|out| {
        cbor::encode_into(out, &Header { op, t });
        cbor::encode_into(out, payload);
    })
}

messages! {
    /// From a client to a group server or relay.
    ClientMessage {
        /// Asks for the host's word on a greeting.
        Endorse(Box<super::Endorse>) = "#endorse",
        /// Submits runs. Those of one group and class are decided in the order sent.
        Submit(Submit) = "#submit",
        /// Starts following a group, or starts again with other settings.
        Follow(Follow) = "#follow",
        /// Stops following a group.
        Unfollow(Unfollow) = "#unfollow",
        /// Asks for a head that a majority confirms.
        Probe(Probe) = "#probe",
        /// Asks the same of every followed group, without haste, and for summaries of other groups.
        Poll(super::Poll) = "#poll",
        /// Makes a call.
        Call(Box<Request>) = "#call",
        /// Gives the views that still wait for their turn a newer nonce.
        Renew(super::Renew) = "#renew",
        /// Offers to supply these members' bodies while the connection lasts.
        Hold(Hold) = "#hold",
        /// Answers a `#want`.
        Supply(Supply) = "#supply",
        /// Asks for a `#pong`, to tell a silent server from a slow group.
        Ping(Beat) = "#ping",
        /// The next bytes of a long message. Whole messages may come between its pieces.
        Piece(Piece) = "#piece",
        /// Shows the operator's pass. The sender is a relay or a node, which has checked the age of
        /// the passes that it sends from then on.
        Vouch(Box<Pass>) = "#vouch",
        /// From a relay or a node: asks to be kept told of the revoked devices. It gives the digest of
        /// those that it knows.
        WatchRevoked(WatchRevoked) = "#watchRevoked",
        /// From a relay or a node: says how many read a group through it.
        Audience(Audience) = "#audience",
        /// From a relay or a node: asks for a frame for a reader who is behind its own buffer.
        CatchUp(CatchUp) = "#catchUp",
        /// From a relay: asks which nodes hold a group.
        Locate(Locate) = "#locate",
        /// From a relay: asks to be kept told of the shards that the node leads.
        WatchShards(Beat) = "#watchShards",
        /// From a relay: asks which relays its clients should use.
        Steer(Box<super::Steer>) = "#steer",
        /// From a relay: a message of one of its clients.
        Carried(Carried) = "#carried",
        /// The newest thing that the host has signed of a group's log for this client, sent on
        /// reconnecting. If the host has lost those entries, it halts.
        Seen(crate::log::seen::Seen) = "#seen",
        /// Shows proofs as `#seen` does, and asks for a receipt.
        Judge(super::Judge) = "#judge",
    }
}

messages! {
    /// From a group server or relay to a client.
    ServerMessage {
        /// The first message of a connection.
        Hello(Hello) = "#hello",
        /// Answers an `#endorse`.
        Endorsed(Box<super::Endorsed>) = "#endorsed",
        /// What became of submissions.
        Answers(Answers) = "#answers",
        /// The texts of some submissions are no longer owed.
        Paid(Paid) = "#paid",
        /// The next range of a followed group. It may begin before the reader's cursor, never after.
        Frame(Frame) = "#frame",
        /// A followed group's checkpoint, at a number that the frames so far have reached.
        Checkpoint(Signed<Checkpoint>) = "#checkpoint",
        /// Answers a `#probe`. Without a majority there is no answer.
        Head(Head) = "#head",
        /// Answers a `#poll`.
        Heads(super::Heads) = "#heads",
        /// The server will send no more of a group.
        Ended(Ended) = "#ended",
        /// Answers a `#judge`, unless the host is halted.
        Judged(Box<Signed<super::Judged>>) = "#judged",
        /// Answers a `#call`.
        Reply(Response) = "#reply",
        /// Asks for bodies that the client offered to hold.
        Want(Want) = "#want",
        /// Answers a `#ping`.
        Pong(Beat) = "#pong",
        /// Follows a `#pong` on a node that knows of no leader, and so may be cut off from the rest.
        CutOff(Beat) = "#cutOff",
        /// The node keeps being held up while others are not, so another would serve the client better.
        Slow(Beat) = "#slow",
        /// What the client waits for is late because the whole host is, so no other server would do better.
        Late(Beat) = "#late",
        /// The relay is slow to send frames, and another may be quicker.
        Lagging(Lagging) = "#lagging",
        /// The server cannot serve a group that the client has just asked about, and another may.
        Unserved(Unserved) = "#unserved",
        /// Backlog that was told to wait for these edits may be sent again now.
        Decided(Decided) = "#decided",
        /// Says where the host's nodes are, or the relays that follow the client's groups.
        Servers(Servers) = "#servers",
        /// Answers a `#catchUp`.
        Range(Range) = "#range",
        /// Answers a `#locate`.
        Replicas(Located) = "#replicas",
        /// Answers a `#watchShards`, whenever they change and every ten seconds.
        Shards(Shards) = "#shards",
        /// Answers a `#steer`.
        Steered(super::Steered) = "#steered",
        /// To a relay: a message for one of its clients.
        Carried(Carried) = "#carried",
        /// Answers a `#watchRevoked`, whenever there are more.
        Revoked(RevokedDevices) = "#revoked",
        /// To a relay, at the start of each follow: which of the group's bodies the operator has barred.
        Barred(BarredBodies) = "#barred",
    }
}

/// Who the server is. `example.hearth.describeServer` returns the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The format version.
    pub v: u8,
    /// The host's key, which a founding edit must name.
    pub host: PublicKey,
    /// What a [`Pass`] signs. Every node and relay of this host accepts it, for a limited time.
    pub challenge: Blob,
    /// How many backlog edits may be unanswered at once.
    pub credit: u32,
    /// The host's epoch, if the server knows it. When it rises, saved edits may have been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u32>,
    /// The warrant of the newest signing key that the server knows of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warrant: Option<crate::Warrant>,
    /// The keys of the relays whose credentials are revoked.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<PublicKey>,
    /// The server's number in its cluster, if it is a node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<u16>,
    /// Whether the server takes `#piece`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pieces: bool,
    /// Whether the server takes `#poll`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub polls: bool,
    /// Whether the server takes `findPosts` and `getSummaries`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lookups: bool,
    /// Whether the host signs the heads that a reader asks for with a nonce.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[serde(rename = "signsHeads")]
    pub signs_heads: bool,
    /// The version of the rules that the host decides by, if the server knows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<u16>,
    /// From a relay that would take readers off another: what it would say in `#lagging`.
    #[serde(default, rename = "lagMs", skip_serializing_if = "Option::is_none")]
    pub lag_ms: Option<u32>,
    /// Whether the server is itself failing a crowd's polls, so that nobody should move to it for lateness alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub swamped: bool,
    /// Shows that the server is the host's own. It comes only on a WebSocket.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<Box<super::Identity>>,
    /// The revoked relays under the host's signature, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocations: Option<Box<Signed<super::RevokedRelays>>>,
}

impl Hello {
    /// Whether a run's [conditions](crate::Conditions) are heeded. Older servers drop them unread.
    pub fn keeps_order(&self) -> bool {
        self.rules >= Some(crate::rules::ORDER_SINCE_RULES)
    }

    /// Whether the server can read a call. It would end the connection on one that it cannot.
    pub fn knows(&self, call: &Call) -> bool {
        match call {
            Call::GetSummary(_) => self.polls,
            Call::FindPosts(_) | Call::GetSummaries(_) => self.lookups,
            Call::GetWitnessed(_) => self.rules >= Some(super::witness::SINCE_RULES),
            Call::KeepTexts(_) => self.rules >= Some(super::keep::SINCE_RULES),
            _ => true,
        }
    }

    /// The server's clock, in milliseconds since 1970. A challenge begins with it, in seconds.
    pub fn time_ms(&self) -> Option<u64> {
        u64::from_be_bytes(*self.challenge.first_chunk()?).checked_mul(1000)
    }
}

/// How slow a relay is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Lagging {
    /// How long a frame may lately have waited to reach a reader, beyond the reader's own distance.
    pub lag_ms: u32,
}

impl Lagging {
    /// Whether a relay that states `other_ms` is worth the move.
    pub fn is_outdone_by(self, other_ms: u32) -> bool {
        u64::from(other_ms) * 4 / 3 + 5 < self.lag_ms.into()
    }
}

/// Runs to decide. It is also the input of `example.hearth.submit`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    /// The runs.
    pub runs: Vec<Submission>,
    /// The newest epoch that the sender has dealt with. In a later one nothing is decided, and in
    /// this one the verdicts come with their proof.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u32>,
}

/// Outcomes, in any order. It is also the output of `example.hearth.submit`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers {
    /// The outcomes.
    pub runs: Vec<Answered>,
    /// How many backlog edits may be unanswered from now on.
    pub credit: u32,
}

/// What to send of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    /// The group.
    pub group: GroupId,
    /// The cursor: the last entry that the reader has.
    pub after: Seq,
    /// The channels wanted beside the common section; all, if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channels: Option<Vec<ChannelNo>>,
    /// Whether live frames should bring their bodies.
    pub bodies: bool,
    /// Whether the reader takes [compact frames](crate::log::compact) as well as plain ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compact: bool,
    /// The last kind of row that it knows in those; 5, if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<u8>,
    /// Needed for a private group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass: Option<Box<Pass>>,
}

/// The group to stop sending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfollow {
    /// The group.
    pub group: GroupId,
}

/// What a relay or a node already knows of the revoked devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchRevoked {
    /// The digest of its list. Unless the server's is the same, that sends all of its own.
    pub digest: crate::Hash,
}

/// Devices that are revoked in some group of the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedDevices {
    /// Each one's member and key.
    pub devices: Vec<(Did, PublicKey)>,
}

/// The size of a followed group's audience. The host makes frames longer for a large one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    /// The group.
    pub group: GroupId,
    /// The most readers that the sender, or any one relay behind it, sends the group to.
    pub readers: u32,
    /// The part of the usual backlog that those readers can take now, in percent.
    pub room: u8,
    /// Whether any reader there takes only some channels, and so may be on a thin line.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub partial: bool,
}

/// Asks for the entries after a number, as a follower would be sent them. It waits for no majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct CatchUp {
    /// Repeated in the answer.
    pub token: u64,
    /// The group.
    pub group: GroupId,
    /// The last entry that is not wanted.
    pub after: Seq,
    /// How many at most; the server may send fewer.
    pub limit: u32,
    /// If present, the frame brings the bodies that are at hand, from a replica that has reached this
    /// entry. So it has none whose retraction the sender has passed on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bodies_as_of: Option<Seq>,
}

/// Part of a log, which says nothing of where that ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Range {
    /// The token of the `#catchUp`.
    pub token: u64,
    /// The entries; absent if the server has none after the number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frame: Option<Frame>,
    /// Why the log could not be read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Problem>,
}

/// The group whose nodes are asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locate {
    /// Repeated in the answer.
    pub token: u64,
    /// The group.
    pub group: GroupId,
}

/// The nodes that hold a group. It is a hint: any node serves any group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The token of the `#locate`.
    pub token: u64,
    /// Their numbers, best first. A server that does not know gives none.
    pub nodes: Vec<u16>,
    /// The one that leads its shard, if the server knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader: Option<u16>,
    /// That shard, which never changes. The answer holds for all its groups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<u32>,
}

/// The shards that a node leads. It is a hint, like [`Located`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shards {
    /// All of them.
    pub led: Vec<Held>,
    /// The shards that have moved to the node, and whose bodies it is still copying.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filling: Vec<u32>,
}

/// One shard, and the nodes that hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// Its number.
    pub shard: u32,
    /// Theirs.
    pub nodes: Vec<u16>,
}

/// A message of a client that writes or holds bodies through a relay, or one for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// The relay's number for the client on this link.
    pub guest: u64,
    /// The encoded message. From a relay, none means that the client has left.
    pub bytes: Blob,
    /// Whether the message goes on in the relay's next `#carried`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub more: bool,
}

/// A question about a followed group's head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The group.
    pub group: GroupId,
    /// Repeated in the answer.
    pub token: u64,
    /// The last entry that the reader has. A group's backlog slows down while many are behind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seq: Option<Seq>,
    /// Asks for a head that the host has signed since it saw this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<crate::Hash>,
    /// That it only keeps a fresh view so. It may then wait a moment for others' to share its answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub routine: bool,
}

/// A number that was the group's head, or past it, at some moment after the probe arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The group.
    pub group: GroupId,
    /// The probe's token.
    pub token: u64,
    /// The host's epoch.
    pub epoch: u32,
    /// The head.
    pub seq: Seq,
    /// The host's word for it, if the probe had a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Box<super::HeadProof>>,
}

/// Why a group is no longer sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// The group.
    pub group: GroupId,
    /// The reason.
    pub problem: Problem,
}

/// A group that a server cannot serve, for a reason that is not overload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unserved {
    /// The group.
    pub group: GroupId,
}

/// The operator's purges and suspension that a group's frames obey.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarredBodies {
    /// The group.
    pub group: GroupId,
    /// It is the same on all servers that know of the same.
    pub digest: crate::Hash,
}

/// Edits that have been given their verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decided {
    /// Their ids.
    pub edits: Vec<EditId>,
}

/// A call on the WebSocket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Repeated in the reply.
    pub token: u64,
    /// The call.
    pub call: Call,
    /// Needed for a private group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass: Option<Pass>,
}

/// A reply on the WebSocket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The call's token.
    pub token: u64,
    /// The reply.
    pub reply: Reply,
}

/// An offer to supply bodies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// One for each member whose own records the client holds.
    pub passes: Vec<Pass>,
    /// Members whose records it no longer holds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped: Vec<Did>,
    /// The [digests](BodyRef::digest) of bodies that it keeps for their owners.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<crate::Hash>,
}

/// Bodies that the server lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// Repeated in the answer.
    pub token: u64,
    /// The group that the posts are in.
    pub group: GroupId,
    /// The versions.
    pub refs: Vec<BodyRef>,
}

/// Those of the wanted bodies that the client has. It answers even if it has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supply {
    /// The token of the `#want`.
    pub token: u64,
    /// The bodies.
    pub bodies: Vec<Body>,
}

/// Part of an encoded message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The bytes that follow those of the piece before.
    pub bytes: Blob,
    /// Whether the message is now whole. It counts as sent at this point.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub last: bool,
}

/// Where a host's nodes take clients, or some of its relays do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Servers {
    /// Their addresses. The list replaces the last one.
    pub urls: Vec<String>,
    /// The one to move to, as it holds more of the client's groups, or as this node is leaving.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub better: Option<String>,
    /// Whether they are the relays that follow the client's groups, and so are to be tried before any others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pool: bool,
}

/// A sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// Repeated in the answer.
    pub token: u64,
}
