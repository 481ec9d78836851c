//! What the link has learnt, and the disk has yet to hear of.

use crate::store::edits::Fate;
use crate::store::groups::Membership;
use crate::store::seen_names::SeenName;
use crate::store::settings::Host;
use crate::store::sweeps::Swept;
use hearth_client::peer::Parcel;
use hearth_core::page::Channel;
use hearth_core::wire::call::Readers;
use hearth_core::{Attestation, Did, EditId, GroupId, Place, PostUri, PublicKey, Seq, Signed};

/// Something to write to disk.
#[derive(Clone)]
pub(crate) enum Note {
    Host(Host),
    /// This epoch has begun, so the host may have lost saved edits.
    NewEpoch(Option<u32>),
    /// The host is in this epoch, and what a peer showed of later ones was forged.
    FalseEpoch(u32),
    /// The host has never given the verdict that a peer showed for this edit.
    FalseVerdict(GroupId, Did, EditId),
    /// The host signs with a new key.
    NewKey,
    Settled(EditId, Fate),
    /// An entry from the host shows that an edit is saved, in case it stands as rejected here.
    Overruled(Did, EditId, Seq),
    /// An entry from a peer does. It comes with no proof, so the host is to be asked.
    Shown(EditId),
    Attested(Signed<Attestation>),
    /// An attestation from a receipt, which says nothing of readers. So the host is still asked.
    Carried(Signed<Attestation>),
    /// The host says that the texts of these edits are no longer owed.
    Paid(Vec<EditId>),
    /// These edits wait for no more word of their texts.
    Confirmed(Vec<EditId>),
    /// The host has been asked to attest these edits.
    Checked(Vec<EditId>),
    /// A group's closings in an epoch, and whether the host was asked for them.
    Readers((GroupId, u32), Readers, bool),
    /// There may be more up to this entry, which are to be asked for by this time.
    Unlisted((GroupId, u32), Seq, u64),
    /// They have been, up to this entry.
    Listed((GroupId, u32), Seq),
    /// An edit has waited in vain for a lost one.
    Stranded(EditId),
    /// This group's shard is given up, so the member's pending edits to it are lost.
    GivenUp(GroupId, Did),
    /// A rejection cannot be taken back to the host.
    Returned(EditId),
    /// A closing is saved in the present epoch, and so need not be recalled.
    Survived(GroupId, EditId),
    /// A member has reported to a group, or has no need to.
    Reported(GroupId, Did),
    Membership(Membership),
    /// Where the host admitted a member to a group, or that this has ended.
    Admission(GroupId, Did, Option<Place>),
    /// A member has no more to do with a group.
    Forgotten(GroupId, Did),
    /// A member loses sight of a group that has these channels.
    LastChannels(GroupId, Did, Vec<Channel>),
    /// A member has seen that a group has this name.
    LastName(GroupId, Did, String),
    /// A view shows these names, and has just applied the entries after this one.
    SeenNames(GroupId, Vec<SeenName>, Seq),
    /// A post is no longer hidden, and the host's caches may lack its bodies.
    Reshown(GroupId, EditId),
    /// A member's edit has revised this post, and the caches have dropped its files.
    Revised(EditId, EditId),
    /// No member here may see a group any more.
    ViewLost(GroupId),
    Retracted(GroupId, PostUri),
    /// The runs of these retractions are to be fetched.
    ToWitness(GroupId, Vec<Seq>),
    Swept(GroupId, Did, Swept),
    /// This revocation is being sent, so the retractions that its key signed wait for its verdict.
    Revoking(EditId),
    Revoked(GroupId, Did, PublicKey),
    /// Someone who does not live here revoked a device.
    PeerRevoked(Did, PublicKey),
    /// What an edit that is carried for a peer now is, if it is still here.
    Parcel(EditId, Option<Box<Parcel>>),
    /// The host has no such group, so a member's pending edits to it end with this message.
    NoSuchGroup(GroupId, Did, String),
    /// A member's attempt to found this group may have been refused, here or on another device.
    MaybeUnfounded(GroupId, Did),
}
