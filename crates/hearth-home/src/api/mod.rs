//! The local API, which the command line uses.
//!
//! Each method is `POST /api/NAME`, with JSON in and out. A request carries the credential from
//! `api.json` in the server's folder as its bearer token, and may name one of the server's members
//! in the `Hearth-Member` header. A refusal is an [`Error`](crate::Error) with a 4xx or 5xx status.

mod apps;
mod attachments;
mod backups;
mod following;
mod identity;
mod log;
mod moderation;
mod notifying;
#[cfg(test)]
mod openapi;
mod peers;
mod reading;
mod records;
mod safety;
mod searching;
mod sign_ups;
pub(crate) mod strict;
mod web;
mod writing;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::apps::*;
pub use self::attachments::*;
pub use self::backups::*;
pub use self::following::*;
pub use self::identity::*;
pub use self::log::*;
pub use self::moderation::*;
pub use self::notifying::*;
pub use self::peers::*;
pub use self::reading::*;
pub use self::records::*;
pub use self::safety::*;
pub use self::searching::*;
pub use self::sign_ups::*;
pub use self::web::*;
pub use self::writing::*;

/// The header that names the member to act as, by name or DID. Without it, the first member acts.
pub const MEMBER_HEADER: &str = "hearth-member";
/// Bytes in one request.
pub const REQUEST_BYTES: usize = 8 << 20;
/// Edits, posts or members in one request or page.
pub const PAGE_ITEMS: usize = 10_000;

/// Ties a request to its name and its reply.
pub trait Method: Serialize + DeserializeOwned + Send + 'static {
    /// The last part of the path.
    const NAME: &str;
    /// The reply, or each line of it if the reply is a stream.
    type Output: Serialize + DeserializeOwned + Send + 'static;
}

macro_rules! methods {
    ($($name:literal $input:ident -> $output:ty,)*) => {
        $(impl Method for $input {
            const NAME: &str = $name;
            type Output = $output;
        })*

        #[cfg(test)]
        fn describe_methods(document: &mut openapi::Document) {
            $(document.add::<$input, $output>();)*
        }

        #[test]
        fn the_reference_has_every_method() {
            let reference = include_str!("../../../../docs/local-api.md");
            $(assert!(reference.contains(concat!("`", $name, "`")), $name);)*
        }
    };
}

methods! {
    "whoami" WhoAmI -> Identity,
    "web-link" MakeWebLink -> WebLink,
    "sign-out" SignOut -> Done,
    "block" Block -> Done,
    "report-post" ReportPost -> Written,
    "list-reports" ListReports -> Reports,
    "get-reason" GetReason -> GivenReason,
    "close-report" CloseReport -> Done,
    "set-push" SetPush -> Done,
    "add-passkey" AddPasskey -> Done,
    "remove-passkey" RemovePasskey -> Done,
    "set-sign-ups" SetSignUps -> SignUps,
    "remove-sign-up" RemoveSignUp -> SignUps,
    "list-sign-ups" ListSignUps -> SignUps,
    "limit-sign-ups" LimitSignUps -> SignUps,
    "back-up" BackUp -> Done,
    "note-backup" NoteBackup -> Done,
    "add-guarded-peer" AddGuardedPeer -> PeerInfo,
    "dismiss" Dismiss -> Done,
    "weigh" Weigh -> Questions,
    "create-token" CreateToken -> NewToken,
    "revoke-token" RevokeToken -> Tokens,
    "list-tokens" ListTokens -> Tokens,
    "add-member" AddMember -> Identity,
    "list-residents" ListResidents -> Residents,
    "show-phrase" ShowPhrase -> Phrase,
    "check-phrase" CheckPhrase -> PhraseState,
    "remove-root-key" RemoveRootKey -> Identity,
    "request-device" RequestDevice -> DeviceRequest,
    "grant-device" GrantDevice -> DeviceGrant,
    "list-devices" ListDevices -> Devices,
    "find-devices" FindDevices -> Devices,
    "revoke-device" RevokeDevice -> Outbox,
    "list-retractions" ListRetractions -> Outbox,
    "decide-retractions" DecideRetractions -> Outbox,
    "offer-pairing" OfferPairing -> Pairing,
    "accept-pairing" AcceptPairing -> Paired,
    "peer-address" GetPeerAddress -> PeerAddress,
    "add-peer" AddPeer -> PeerInfo,
    "remove-peer" RemovePeer -> PeerList,
    "list-peers" ListPeers -> PeerList,
    "sync-peers" SyncPeers -> PeerList,
    "await-devices" AwaitDevices -> AwaitedDevices,
    "write" Write -> Written,
    "write" WriteOnce -> Written,
    "resend" Resend -> Written,
    "retract-all" RetractAll -> Retracting,
    "settle" Settle -> Outbox,
    "pay-texts" PayTexts -> OwedTexts,
    "list-outbox" ListOutbox -> Outbox,
    "list-records" ListRecords -> Records,
    "export" Export -> Archive,
    "import" Import -> Imported,
    "fetch-records" FetchRecords -> FetchedRecords,
    "status" GetStatus -> ServerStatus,
    "list-groups" ListGroups -> Groups,
    "show-group" ShowGroup -> GroupInfo,
    "confirm-owner" ConfirmOwner -> GroupInfo,
    "forget-group" ForgetGroup -> Groups,
    "list-members" ListMembers -> Members,
    "find-members" FindMembers -> Members,
    "list-unread" ListUnread -> UnreadChannels,
    "set-notify" SetNotify -> Done,
    "list-requests" ListRequests -> Requests,
    "list-audit" ListAudit -> Audit,
    "get-attachment" GetAttachment -> Fetched,
    "find-groups" FindGroups -> hearth_core::wire::call::Groups,
    "list-pins" ListPins -> Pins,
    "locate-log" LocateLog -> LogLocation,
    "read" Read -> Timeline,
    "get-post" GetPost -> OnePost,
    "get-thread" GetThread -> Thread,
    "search" SearchPosts -> FoundPosts,
    "follow" Follow -> Line,
    "list-withdrawals" ListWithdrawals -> Withdrawals,
}
