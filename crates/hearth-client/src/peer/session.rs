//! One conversation: who the peer is, and the questions that either side may ask.

use hearth_core::format::run::grant_claim;
use hearth_core::rules::RULES_VERSION;
use hearth_core::{
    Blob, ChannelNo, Claim, Device, Did, EditId, FORMAT_VERSION, GroupId, Hash, Invalid, PostAt,
    PublicKey, Seq, Signature, cbor, limits,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::index::Difference;
use super::{Batch, Failure, Genuine, Index, Line};

/// The most bytes in a message from someone who may be a stranger, and in any question.
const QUESTION_BYTES: usize = 512 << 10;
/// The most bytes in an answer.
const ANSWER_BYTES: usize = 8 << 20;
/// The most bytes in any other message between one member's servers. The largest is a view.
const OWN_BYTES: usize = 32 << 20;
/// The characters of a peer's refusal that are kept.
const REFUSAL_CHARS: usize = 300;

/// What the dialler says first. `rules` is the newest version of the rules that it knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Knock {
    /// It wants to sync with the member whom this device key signs for.
    Sync {
        v: u8,
        key: PublicKey,
        #[serde(default)]
        rules: u16,
    },
    /// It has a pairing code.
    Pair {
        v: u8,
        proof: Hash,
        #[serde(default)]
        rules: u16,
    },
}

/// Every message.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
enum Message<T> {
    Ok(T),
    Refused(String),
}

/// Shows who is at one end of this line, and of no other.
#[derive(Serialize, Deserialize)]
struct Greeting {
    author: Did,
    key: PublicKey,
    grant: Option<Signature>,
    sig: Signature,
    #[serde(default)]
    rules: u16,
}

/// What the side whose turn it is asks. Without `group`, it is about the member's own edits.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum Question {
    /// For the giver's ranges.
    Ranges {
        group: Option<GroupId>,
        ranges: Blob,
    },
    /// For a [`Batch`].
    Items {
        group: Option<GroupId>,
        ids: Vec<EditId>,
        bare: bool,
        /// Whether the asker takes the group for public, and so would pass texts on unconfirmed.
        #[serde(default)]
        public: bool,
        /// Whether it keeps an item's mark of `private`, and heeds it.
        #[serde(default)]
        marks: bool,
        /// The newest epoch that it knows of.
        #[serde(default)]
        epoch: Option<u32>,
        /// A run with its root key's word for its device, for the giver to take to the host.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        vouch: Option<Blob>,
    },
    /// For the host's receipts.
    Verdicts { group: GroupId, ids: Vec<EditId> },
    /// For the frames that follow an entry.
    Frames { group: GroupId, after: Seq },
    /// For the newest pages of these channels, or else of the first, under the host's signature.
    View {
        group: GroupId,
        #[serde(default)]
        channels: Vec<ChannelNo>,
    },
    /// For the bodies of posts, as a view of `epoch` places them.
    Bodies {
        group: GroupId,
        posts: Vec<PostAt>,
        #[serde(default)]
        epoch: Option<u32>,
    },
    /// The turn is over. `taken` edits are on the taker's disk, and it had no room for `left`.
    Done { taken: u64, left: u64 },
}

/// The other side, as its signature shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The member.
    pub did: Did,
    /// Their device's key.
    pub key: PublicKey,
}

/// What a session has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The groups that both sides would talk about.
    pub groups: u64,
    /// Edits that were taken from the peer.
    pub taken: u64,
    /// Edits that the peer says that it took.
    pub given: u64,
    /// Edits that the peer had no room for.
    pub left: u64,
    /// Edits of the member's that were held back, since the peer's membership is unconfirmed.
    pub withheld: u64,
    /// Verdicts and tombstones that were learnt.
    pub verdicts: u64,
    /// Entries that views advanced by.
    pub entries: u64,
    /// Bodies that views gained.
    pub bodies: u64,
    /// The bytes of all messages, both ways.
    pub bytes: u64,
}

/// A conversation with a peer. The dialler speaks first at every step.
pub struct Session<L> {
    line: L,
    pub(super) dialled: bool,
    /// Whether the line has failed, and not only this side's disk.
    is_broken: bool,
    /// What it has done so far.
    pub tally: Tally,
}

impl<L: Line> Session<L> {
    /// A session on a line that this side `dialled`, or else accepted.
    pub fn new(line: L, dialled: bool) -> Self {
        Self {
            line,
            dialled,
            is_broken: false,
            tally: Tally::default(),
        }
    }

    /// The line that it runs on.
    pub fn line(&self) -> &L {
        &self.line
    }

    /// Whether this side opened the line.
    pub fn dialled(&self) -> bool {
        self.dialled
    }

    /// Asks for the member whom `key` signs for, and makes sure that it is they who answer.
    pub async fn knock(&mut self, device: &Device, key: PublicKey) -> Result<Peer, Failure> {
        let (v, rules) = (FORMAT_VERSION, RULES_VERSION);
        self.send(&Knock::Sync { v, key, rules }).await?;
        let peer = self.greeted().await?;
        if peer.key != key {
            return Err(Invalid::Mismatch("its key").into());
        }
        self.greet(device).await?;
        Ok(peer)
    }

    /// What the dialler wants.
    pub async fn knocked(&mut self) -> Result<Knock, Failure> {
        let knock = self.receive().await?;
        let (Knock::Sync { v, rules, .. } | Knock::Pair { v, rules, .. }) = knock;
        if let Err(invalid) = Invalid::known_version(v) {
            self.refuse(&invalid.to_string()).await?;
            return Err(invalid.into());
        }
        self.refuse_if_older(rules).await?;
        Ok(knock)
    }

    /// An older server cannot read every edit, and keeps fewer of the rules for carrying and resending them.
    async fn refuse_if_older(&mut self, rules: u16) -> Result<(), Failure> {
        if rules >= RULES_VERSION {
            return Ok(());
        }
        self.refuse("your personal server runs an older release of Hearth; upgrade it")
            .await?;
        let why = "it runs an older release of Hearth, and must be upgraded";
        Err(std::io::Error::new(std::io::ErrorKind::Unsupported, why).into())
    }

    /// Shows who this side is.
    pub async fn greet(&mut self, device: &Device) -> Result<(), Failure> {
        let (author, key, grant) = (device.author, device.key.public(), device.grant);
        let sig = device
            .key
            .sign(&self.proof(author.as_str().as_bytes(), true));
        self.send(&Greeting {
            author,
            key,
            grant,
            sig,
            rules: RULES_VERSION,
        })
        .await
    }

    /// Learns who the other side is.
    pub async fn greeted(&mut self) -> Result<Peer, Failure> {
        let Greeting {
            author,
            key,
            grant,
            sig,
            rules,
        } = self.receive().await?;
        self.refuse_if_older(rules).await?;
        let message = self.proof(author.as_str().as_bytes(), false);
        let mut claims =
            grant_claim(&author, key, grant)?
                .into_iter()
                .chain([Claim { key, message, sig }]);
        match claims.all(|claim| claim.holds()) {
            true => Ok(Peer { did: author, key }),
            false => Err(Invalid::Mismatch("the signature on its greeting").into()),
        }
    }

    /// Ties `subject` to this line, and to `this` end of it or else the other.
    pub fn proof(&self, subject: &[u8], this: bool) -> Hash {
        let end = [u8::from(self.dialled == this)];
        Hash::of(&[b"hearth.peer.1\0", &self.line.binding().0, &end, subject])
    }

    /// Sends one message.
    pub async fn send(&mut self, value: &(impl Serialize + Sync)) -> Result<(), Failure> {
        self.send_bytes(cbor::encode(&Message::Ok(value))).await
    }

    /// Says why this side will not go on.
    pub async fn refuse(&mut self, why: &str) -> Result<(), Failure> {
        self.send_bytes(cbor::encode(&Message::<()>::Refused(why.into())))
            .await
    }

    async fn send_bytes(&mut self, bytes: Vec<u8>) -> Result<(), Failure> {
        self.tally.bytes += bytes.len() as u64;
        let sent = self.line.send(bytes).await;
        Ok(sent.inspect_err(|_| self.is_broken = true)?)
    }

    /// Receives one short message.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        self.receive_up_to(QUESTION_BYTES).await
    }

    /// Receives one message that may be long, from another of the member's servers.
    pub async fn receive_long<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        self.receive_up_to(OWN_BYTES).await
    }

    async fn receive_up_to<T: DeserializeOwned>(&mut self, max_bytes: usize) -> Result<T, Failure> {
        let bytes = self.line.receive(max_bytes).await;
        let bytes = bytes.inspect_err(|_| self.is_broken = true)?;
        self.tally.bytes += bytes.len() as u64;
        match cbor::decode(&bytes)? {
            Message::Ok(value) => Ok(value),
            Message::Refused(why) => {
                Err(Failure::Refused(why.chars().take(REFUSAL_CHARS).collect()))
            }
        }
    }

    /// Gives `ours` to another of the member's servers, and gets its own.
    pub async fn swap<T>(&mut self, ours: &T) -> Result<T, Failure>
    where
        T: Serialize + DeserializeOwned + Send + Sync,
    {
        if self.dialled {
            self.send(ours).await?;
            return self.receive_long().await;
        }
        let theirs = self.receive_long().await?;
        self.send(ours).await?;
        Ok(theirs)
    }

    pub(super) async fn ask<T: DeserializeOwned>(
        &mut self,
        question: Question,
    ) -> Result<T, Failure> {
        self.send(&question).await?;
        self.receive_up_to(ANSWER_BYTES).await
    }

    /// Ends a turn to take that this side's disk has cut short, and says whether the peer may take its
    /// own. It may be owed a retraction. The session is still to fail afterwards.
    pub(super) async fn may_give_after(&mut self, taken: &Result<(), Failure>) -> bool {
        let no_room = Question::Done { taken: 0, left: 1 };
        match taken {
            Ok(()) => true,
            Err(Failure::Io(_)) if !self.is_broken => self.send(&no_room).await.is_ok(),
            Err(_) => false,
        }
    }

    /// The peer's next question, unless its turn is over.
    pub(super) async fn question(&mut self) -> Result<Option<Question>, Failure> {
        let question = self.receive().await?;
        let count = match &question {
            Question::Items { ids, .. } | Question::Verdicts { ids, .. } => ids.len(),
            Question::Bodies { posts, .. } => posts.len(),
            Question::View { channels, .. } => channels.len(),
            Question::Ranges { .. } | Question::Frames { .. } => 0,
            &Question::Done { taken, left } => {
                self.tally.given = self.tally.given.saturating_add(taken);
                self.tally.left = self.tally.left.saturating_add(left);
                return Ok(None);
            }
        };
        Invalid::within("the number of things asked for", count, limits::CALL_ITEMS)?;
        Ok(Some(question))
    }

    /// How the peer's set differs from `index`, most urgent first. It stops looking after `rounds`.
    pub(super) async fn compare(
        &mut self,
        group: Option<GroupId>,
        index: &Index,
        rounds: usize,
    ) -> Result<Difference, Failure> {
        let (mut found, mut next) = (Difference::default(), Some(index.open()));
        for _ in 0..rounds {
            let Some(ranges) = next.map(Blob::from) else {
                break;
            };
            self.send(&Question::Ranges { group, ranges }).await?;
            next = index.narrow(&self.receive::<Blob>().await?, &mut found)?;
        }
        found.theirs.sort_unstable_by_key(|stamp| stamp.urgency());
        found.theirs.dedup();
        Ok(found)
    }

    /// Asks for some of the first of `ids`, and takes those off. Returns the peer's epoch too.
    #[expect(clippy::indexing_slicing, reason = "the peer's count is checked first")]
    pub(super) async fn fetch(
        &mut self,
        ids: &mut &[EditId],
        question: impl FnOnce(Vec<EditId>) -> Question,
    ) -> Result<(Vec<Genuine>, Option<u32>), Failure> {
        let asked = &ids[..ids.len().min(limits::CALL_ITEMS)];
        let Batch {
            answered,
            items,
            epoch,
        } = self.ask(question(asked.into())).await?;
        if !(items.len().max(1)..=asked.len()).contains(&answered) {
            return Err(Invalid::Shape("its edits are not those that were asked for").into());
        }
        let (mut genuine, asked) = (Genuine::check(items)?, foldhash::HashSet::from_iter(asked));
        genuine.retain(|it| asked.contains(&it.id));
        *ids = &ids[answered..];
        Ok((genuine, epoch))
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    /// A line on which one message has come.
    struct Heard(Vec<u8>, Vec<Vec<u8>>);

    impl Line for Heard {
        fn binding(&self) -> Hash {
            Hash::of(&[])
        }

        async fn send(&mut self, message: Vec<u8>) -> io::Result<()> {
            self.1.push(message);
            Ok(())
        }

        async fn receive(&mut self, _: usize) -> io::Result<Vec<u8>> {
            Ok(self.0.clone())
        }
    }

    #[tokio::test]
    async fn a_peer_of_an_older_release_is_refused() {
        for rules in [0, RULES_VERSION - 1, RULES_VERSION, RULES_VERSION + 1] {
            let (v, proof) = (FORMAT_VERSION, Hash::of(&[]));
            let knock = cbor::encode(&Message::Ok(Knock::Pair { v, proof, rules }));
            let mut session = Session::new(Heard(knock, Vec::new()), false);
            let is_older = rules < RULES_VERSION;
            assert_eq!(session.knocked().await.is_err(), is_older);
            assert_eq!(session.line.1.len(), usize::from(is_older));
        }
    }
}
