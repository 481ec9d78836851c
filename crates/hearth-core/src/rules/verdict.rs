//! The three answers to a submitted edit.

use serde::{Deserialize, Serialize};

use crate::{EditId, Seq};

/// What a submitted edit is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Answer {
    /// It is in the log under this number, for good.
    Saved(Seq),
    /// It will never be in the log.
    Rejected(Rejection),
    /// Nothing is decided yet; send it again.
    Retry(Retry),
}

/// A final answer: stored, and the same for every retry by any carrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Verdict {
    /// The edit is in the log under this number.
    Saved(Seq),
    /// The edit took no number and changed no view.
    Rejected(Rejection),
}

impl Answer {
    /// The verdict, unless this is a retry.
    pub fn verdict(self) -> Option<Verdict> {
        match self {
            Self::Saved(seq) => Some(Verdict::Saved(seq)),
            Self::Rejected(rejection) => Some(Verdict::Rejected(rejection)),
            Self::Retry(_) => None,
        }
    }
}

impl From<Verdict> for Answer {
    fn from(verdict: Verdict) -> Self {
        match verdict {
            Verdict::Saved(seq) => Self::Saved(seq),
            Verdict::Rejected(rejection) => Self::Rejected(rejection),
        }
    }
}

/// Why an edit was rejected. It is written with its reason's sentence as `message`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Explained")]
pub struct Rejection {
    /// The stable code.
    pub reason: Reason,
    /// The entry that caused it, where there is one.
    #[serde(default)]
    pub cause: Option<Seq>,
}

#[derive(Serialize)]
struct Explained {
    reason: Reason,
    message: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Seq>,
}

impl From<Rejection> for Explained {
    fn from(Rejection { reason, cause }: Rejection) -> Self {
        Self {
            reason,
            message: reason.sentence(),
            cause,
        }
    }
}

macro_rules! reasons {
    ($($name:ident $code:literal $sentence:literal,)*) => {
        /// A stable code for a rejection. `reason as u8` is its place in [`Reason::ALL`], and is
        /// stored, so new reasons go at the end.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Reason {
            $(#[doc = $sentence] #[serde(rename = $code)] $name,)*
        }

        impl Reason {
            /// Every reason.
            pub const ALL: &[Self] = &[$(Self::$name),*];

            /// The code, as it is written on the wire.
            pub fn code(self) -> &'static str {
                match self {
                    $(Self::$name => $code,)*
                }
            }

            /// What to tell the member.
            pub fn sentence(self) -> &'static str {
                match self {
                    $(Self::$name => $sentence,)*
                }
            }
        }
    };
}

reasons! {
    NotMember "not_member" "You are not a member of this group; join it and send this again.",
    Banned "banned" "You are banned from this group.",
    TimedOut "timed_out" "You are timed out in this group; send this again when that ends.",
    NotPermitted "not_permitted" "Your roles do not allow this.",
    InviteRequired "invite_required" "This group can be joined only with an invite.",
    InviteInvalid "invite_invalid" "This invite has expired, is used up or was revoked; ask for another.",
    ChannelClosed "channel_closed" "The channel is closed.",
    Retracted "retracted" "The post was retracted by its owner.",
    Hidden "hidden" "The post is hidden by a moderator.",
    Conflict "conflict" "Another change replaced the same version first.",
    DependencyRejected "dependency_rejected" "An edit that this one builds on was rejected.",
    WrongTarget "wrong_target" "This names something of the wrong kind, or in the wrong place.",
    NoSuchMember "no_such_member" "That person is not a member of this group.",
    NotPinned "not_pinned" "The post is not pinned in that list.",
    NotOwner "not_owner" "Only a post's owner can revise or retract it.",
    AlreadyRetracted "already_retracted" "The post is already retracted.",
    NothingToRetract "nothing_to_retract" "The post is not in this group, and now never will be.",
    KeyRevoked "key_revoked" "This device's key was revoked; sign it again on another device.",
    Abandoned "abandoned" "You gave up on this edit.",
    NoChange "no_change" "This is already so.",
    NameTaken "name_taken" "That name is in use; choose another.",
    LimitReached "limit_reached" "The group, list or post has as many of these as it can hold.",
    ReadOnly "read_only" "The channel is read-only.",
    ApprovalRequired "approval_required" "Joining this group needs approval; ask to join, or use an invite.",
    AwaitingApproval "awaiting_approval" "Your request to join has no answer yet; send this again when you are let in.",
}

impl Reason {
    pub(super) fn by(self, cause: impl Into<Option<Seq>>) -> Rejection {
        Rejection {
            reason: self,
            cause: cause.into(),
        }
    }
}

/// Why nothing was decided, and when to try again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WrittenRetry", into = "WrittenRetry")]
pub struct Retry {
    /// What is in the way.
    pub why: Wait,
    /// How long to wait first.
    pub delay_ms: u32,
    /// The edit that is waited for, or the one that is [doubted](Self::is_doubted).
    pub edit: Option<EditId>,
}

impl Retry {
    /// Whether a seal holds the edit only until those have reported who could have taken its author's power.
    /// The author's own report is to follow its verdict.
    pub fn is_doubted(&self) -> bool {
        self.why == Wait::Sealed && self.edit.is_some()
    }
}

/// A seal is written as a kind of suspension, and a text's wait or a lost shard as a lack of a majority. A client may pass
/// over a key that it does not know, but would lose all the answers in a message to a `why` that it does not.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct WrittenRetry {
    why: Wait,
    delay_ms: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    edit: Option<EditId>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    sealed: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    text: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    given_up: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    unvouched: bool,
}

impl From<Retry> for WrittenRetry {
    fn from(retry: Retry) -> Self {
        Self {
            why: match retry.why {
                Wait::Sealed | Wait::Unvouched => Wait::Suspended,
                Wait::Text | Wait::GivenUp => Wait::NoMajority,
                why => why,
            },
            delay_ms: retry.delay_ms,
            edit: retry.edit,
            sealed: retry.why.is_seal(),
            unvouched: retry.why == Wait::Unvouched,
            text: retry.why == Wait::Text,
            given_up: retry.why == Wait::GivenUp,
        }
    }
}

impl From<WrittenRetry> for Retry {
    fn from(retry: WrittenRetry) -> Self {
        Self {
            why: if retry.unvouched {
                Wait::Unvouched
            } else if retry.sealed {
                Wait::Sealed
            } else if retry.text {
                Wait::Text
            } else if retry.given_up {
                Wait::GivenUp
            } else {
                retry.why
            },
            delay_ms: retry.delay_ms,
            edit: retry.edit,
        }
    }
}

/// What keeps an edit from a verdict for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// The server is overloaded, or short of disk.
    Busy,
    /// The server cannot reach a majority of the group's replicas.
    NoMajority,
    /// The server knows of no such group, yet.
    UnknownGroup,
    /// An edit that this one names has no verdict yet.
    Waiting,
    /// The operator has suspended the group. It takes only withdrawals and moderation.
    Suspended,
    /// The channel is in slow mode, and the author posted there too recently.
    SlowMode,
    /// As many have joined in the last minute as the group allows, or as many wait for approval as
    /// it can hold.
    JoinLimit,
    /// The host has lost data, and the group takes only what returns or tightens until its
    /// [seal](crate::rules::seal) ends.
    Sealed,
    /// The edit is in the log, but no majority of the replicas is known to have its text on disk.
    Text,
    /// The operator has given up the group's shard. It answers again only if its disks return.
    GivenUp,
    /// The host may have lost the revocation of the edit's device, and its root key has not
    /// [vouched](crate::rules::seal::vouching) for it since.
    Unvouched,
}

impl Wait {
    /// Whether it is a loss that holds the edit, so that a later one which only takes away may pass.
    pub fn is_seal(self) -> bool {
        matches!(self, Self::Sealed | Self::Unvouched)
    }
}
