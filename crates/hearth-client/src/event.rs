//! What a client tells its caller.

use hearth_core::wire::call::{Body, Proof};
use hearth_core::wire::{Problem, Reply, Want};
use hearth_core::{Answer, Blob, Did, EditId, Entry, GroupId, Invalid, PostUri, Seq};

/// Something that happened. Events come in order, and none is dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Event {
    /// The server at this place in the list said hello, and now gets all traffic.
    Connected { server: usize },
    /// The host has named other servers, which the connection's network now lists.
    Relisted,
    /// The connection ended, or an attempt to make one failed. The client goes on trying.
    Disconnected { why: String },
    /// Edits were answered. Each edit gets one verdict; after a retry it stays in the outbox.
    Answers {
        group: GroupId,
        author: Did,
        answers: Vec<(EditId, Answer)>,
    },
    /// An edit is being sent freed from its `after`, which waits for something
    /// that this one does not need.
    Unchained { group: GroupId, edit: EditId },
    /// A text is being sent with these [guards](hearth_core::Conditions::guards), on its author's word.
    Guarded {
        group: GroupId,
        text: EditId,
        guards: Vec<EditId>,
    },
    /// It is time to send these edits, whose bodies were [left unread](crate::Client::push_unread). Answer with
    /// [`lend`](crate::Client::lend).
    Borrow { token: u64, edits: Vec<EditId> },
    /// The verdicts just given came with their proof; see [`set_epoch`](crate::Client::set_epoch).
    Attested { group: GroupId, proof: Box<Proof> },
    /// The texts of these saved edits are no longer owed in this epoch.
    Paid {
        group: GroupId,
        author: Did,
        edits: Vec<EditId>,
    },
    /// The server will never take the run that held these edits, or [cannot guard](crate::UNGUARDED)
    /// them. They have left the outbox, and have no verdict.
    Refused {
        group: GroupId,
        author: Did,
        edits: Vec<EditId>,
        problem: Problem,
    },
    /// A followed group moved through `first` to `last`, by a frame of `bytes` bytes. `entries` are
    /// those of the followed channels and the common section; a light follower gets none.
    Advanced {
        group: GroupId,
        first: Seq,
        last: Seq,
        bytes: usize,
        entries: Vec<Applied>,
    },
    /// A view began anew at `seq`. It has not seen the entries on the way there,
    /// so any body kept from before must be erased or checked again.
    Reset {
        group: GroupId,
        seq: Seq,
        why: Reload,
    },
    /// A busy group that nobody is looking at is no longer sent. Its view has only the core, and is stale.
    /// The bodies that it held must be erased, since nothing will tell of their withdrawal.
    SetAside { group: GroupId },
    /// A view has gone without news for so long that it keeps no body, or that has ended.
    Doubt { group: GroupId, is_in_doubt: bool },
    /// News of a group that is set aside, which moves no view. `entries` are the host's signed ones that concern the
    /// members who are [held](crate::Client::hold) here.
    Summary {
        group: GroupId,
        entries: Vec<Applied>,
        hints: Box<Hints>,
    },
    /// It is time to review which rationed groups are [required](crate::Client::require). This comes
    /// every few seconds while there are any.
    Polling,
    /// Pages that were asked for are now in the view.
    Loaded { group: GroupId },
    /// A request for bodies ended, and these came. It also tells of one that was
    /// [offered](crate::Client::offer_body) and taken. With none, it may also say that the view has
    /// dropped bodies, and is to be stored again.
    Bodies { group: GroupId, bodies: Vec<Body> },
    /// These posts were retracted: erase every version of them, saved views included.
    Erase { group: GroupId, posts: Vec<PostUri> },
    /// A view became fresh, at `seq`.
    Fresh { group: GroupId, seq: Seq },
    /// A view is no longer fresh.
    Stale { group: GroupId },
    /// A view has all that was saved before [`sync`](crate::Client::sync) gave this ticket or any
    /// lower one.
    Current { group: GroupId, ticket: u64 },
    /// The server will not send a group, or pages of it. The client asks again, ever more rarely,
    /// until the group is unfollowed.
    Ended { group: GroupId, problem: Problem },
    /// The server sent something of a group that is wrong. None of it was used, and the client
    /// looks for another server.
    Fault { group: GroupId, invalid: Invalid },
    /// The reply to the [`call`](crate::Client::call) that gave this token.
    Reply { token: u64, reply: Reply },
    /// The server asks for bodies. Answer with [`supply`](crate::Client::supply).
    Want(Want),
}

/// An entry that a view has applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// The entry.
    pub entry: Entry,
    /// The body that it pins, if that came along and the same frame does not retract it.
    pub body: Option<Blob>,
}

/// What a summary says. The host has not signed it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// The last entry that the channels' [counts](crate::Client::count) cover, or 0 if that has not moved.
    pub last: Seq,
    /// Whether some entries will be in no summary, since the server gives none.
    pub has_gap: bool,
    /// Whether the host has signed them. The view should then be stored again, since it holds how far that is done.
    pub is_signed: bool,
    /// The retractions that this client is to witness.
    pub witness: Vec<Seq>,
    /// The posts that are no longer hidden.
    pub reshown: Vec<EditId>,
    /// The last entry that took reading from someone.
    pub closing: Option<Seq>,
}

/// Why a view began anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reload {
    /// It had nothing yet.
    Start,
    /// It was too far behind to catch up.
    Behind,
    /// Its group was set aside.
    Skipped,
    /// What it held differed from a checkpoint that the host signed.
    Drift,
    /// The operator went on after losing data. Only then can a view's number fall.
    Epoch,
}
