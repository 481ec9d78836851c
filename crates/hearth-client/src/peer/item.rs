//! An edit as it passes between peers, and the check that nobody made it up.

use foldhash::HashSet;
use hearth_core::{
    Action, Attestation, Blob, Claim, Content, Did, EditId, Grounds, GroupId, Invalid, PostUri,
    PublicKey, Record, Run, Signature, Signed, Verdict,
};
use serde::{Deserialize, Serialize};

/// A batch takes no further item once it has this many bytes.
pub const BATCH_BYTES: usize = 2 << 20;

/// One edit. Fellow members' servers send only `run`, `body` and `private`, and believe nothing else.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Item {
    /// The edit, signed, in a run of its own.
    pub run: Blob,
    /// The record that it pins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<Blob>,
    /// The parts of that record's attachments.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<Blob>,
    /// Whether the owner forbids others to keep that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncached: bool,
    /// Whether it was written or taken for a private group, and so goes to nobody on a view's word alone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
    /// Whether its post is retracted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub erased: bool,
    /// Its verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// Why the host would not take it, if it has no verdict.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// The host's proofs of its verdict, unless an earlier item of the batch has brought them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attestations: Vec<Signed<Attestation>>,
    /// What [frees it](Grounds::unchaining) from its `after`, if it is pending. Only the author's own
    /// devices are given that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchaining: Option<Signature>,
    /// Its [guards](crate::Client::guard) that have failed, unless it is saved. A pending text that has
    /// any also comes with a `refusal`, so that a release which knows no guards does not send it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guards: Vec<EditId>,
    /// Whether its body may go only to the author's own devices, since the host has lost who may read it.
    #[serde(skip)]
    pub withheld: bool,
}

impl Item {
    /// The bytes of its run, its body, its parts and its attestations.
    pub fn bytes(&self) -> usize {
        let bodies = self.body.iter().chain(&self.parts);
        let bodies = bodies.chain(self.attestations.iter().map(|it| &it.bytes));
        self.run.len() + bodies.map(|body| body.len()).sum::<usize>()
    }
}

/// The answer to a list of ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// How many of the ids, from the first on, this answers.
    pub answered: usize,
    /// Those of them that could be had.
    pub items: Vec<Item>,
    /// The host's epoch that the verdicts are from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u32>,
}

/// An item whose signatures hold, and whose body is the one that it pins.
#[derive(Clone, Debug)]
pub struct Genuine {
    /// Its id.
    pub id: EditId,
    /// Its group.
    pub group: GroupId,
    /// Who signed it.
    pub author: Did,
    /// With which key.
    pub key: PublicKey,
    /// What it asks for.
    pub action: Action,
    /// The item.
    pub item: Item,
}

impl Genuine {
    /// Checks items together. One that is wrong condemns them all, since no honest peer holds one.
    pub fn check(items: Vec<Item>) -> Result<Vec<Self>, Invalid> {
        let mut claims = HashSet::default();
        let read = |item| Self::read(item, |claim| _ = claims.insert(claim));
        let all = items.into_iter().map(read).collect::<Result<_, _>>()?;
        match Claim::all_hold(&claims, rand::random()) {
            true => Ok(all),
            false => Err(Invalid::Mismatch("a signature")),
        }
    }

    /// Checks all but the signatures, which it hands to `claim`.
    pub(super) fn read(item: Item, mut claim: impl FnMut(Claim)) -> Result<Self, Invalid> {
        let open = Run::open(&item.run)?;
        open.claims().chain(open.grant()?).for_each(&mut claim);
        let Ok([(id, edit)]) = <[_; 1]>::try_from(open.edits) else {
            return Err(Invalid::Shape("a peer's run holds exactly one edit"));
        };
        if let Some(sig) = item.unchaining {
            claim(Grounds::unchaining_claim(open.run.key, id, sig));
        }
        let pins = |body: &Blob| edit.action.content().is_some_and(|it| it.matches(body));
        if !item.body.as_ref().is_none_or(pins) {
            return Err(Invalid::Mismatch("an edit's record"));
        }
        if !item.parts.is_empty() {
            let pinned = Record::parts_of(item.body.as_deref().unwrap_or_default());
            if !item
                .parts
                .iter()
                .all(|part| pinned.contains(&Content::of(part)))
            {
                return Err(Invalid::Mismatch("a part of an attachment"));
            }
        }
        Ok(Self {
            id,
            group: open.group,
            author: open.run.author,
            key: open.run.key,
            action: edit.action,
            item,
        })
    }

    /// The author's post that it makes, revises or retracts.
    pub fn uri(&self) -> Option<PostUri> {
        PostUri::touched_by(self.author, self.id, &self.action)
    }
}
