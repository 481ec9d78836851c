//! One group on the real rules, with the frames, checkpoints and replies that a server would make.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};

use hearth_core::format::trust::Trust;
use hearth_core::log::frame::{Outgoing, follows};
use hearth_core::proof::state::{self, Leaf, Nodes, Place};
use hearth_core::proof::{ConfirmedHeads, LogTree, newest_pages, sign_view};
use hearth_core::rules::{
    Decided, Ledger, Made, MemoryLedger, RULES_VERSION, Terms, Upgrades, admit,
};
use hearth_core::wire::call::{
    self, Bodies, Body, EncodedPage, GetPages, GetView, Log, Pages, PlacedBody,
};
use hearth_core::wire::{Call, HeadProof, PostView, Reply, Submission};
use hearth_core::*;

pub(crate) fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(&Hash::of(&[name.as_bytes()]).0)
}

pub(crate) fn device(name: &str) -> Device {
    Device::granted(&key(name), key(&format!("{name}'s laptop")))
}

pub(crate) const JOIN: Action = Action::Join { invitation: None };

pub(crate) fn react(post: EditId, on: bool) -> Action {
    let emoji = "🔥".into();
    Action::React { post, emoji, on }
}

pub(crate) fn founding() -> Action {
    let profile = Profile {
        name: "Makers".into(),
        about: String::new(),
        public: true,
        open: true,
    };
    let host = key("host").public();
    Action::Found { host, profile }
}

#[derive(Clone)]
pub(crate) struct Host {
    pub(crate) key: SecretKey,
    /// What signs frames, if not `key` itself.
    pub(crate) signing: Option<hearth_core::SigningKey>,
    pub(crate) group: GroupId,
    pub(crate) epoch: u32,
    pub(crate) ledger: MemoryLedger,
    pub(crate) channels: Vec<EditId>,
    /// For each entry, the run that brought it.
    pub(crate) evidence: Vec<Blob>,
    pub(crate) bodies: HashMap<Cid, Blob>,
    /// The ledger at the last checkpoint.
    pub(crate) flushed: MemoryLedger,
    /// The edits that have verdicts, in the order that they got them.
    pub(crate) decided: Vec<EditId>,
    written: u64,
    /// How long it has served a world.
    pub(crate) served_ms: u64,
    /// The version of the rules that decides from now on.
    pub(crate) rules: u16,
    pub(crate) upgrades: Upgrades,
}

#[derive(Default)]
struct Tree(BTreeMap<Place, Vec<u8>>);

impl Nodes for Tree {
    type Error = Invalid;

    fn node(&mut self, place: Place, _: &Hash) -> Result<Cow<'_, [u8]>, Invalid> {
        Ok(Cow::Borrowed(&self.0[&place]))
    }
}

impl Host {
    /// A host with no group yet.
    pub(crate) fn empty() -> Self {
        Self {
            key: key("host"),
            signing: None,
            group: GroupId([0; 20]),
            epoch: 1,
            ledger: MemoryLedger::default(),
            channels: Vec::new(),
            evidence: Vec::new(),
            bodies: HashMap::new(),
            flushed: MemoryLedger::default(),
            decided: Vec::new(),
            written: 0,
            served_ms: 0,
            rules: RULES_VERSION,
            upgrades: Upgrades::default(),
        }
    }

    /// "owner" has founded a group with two channels, and "ann" and "bob" have joined.
    pub(crate) fn new() -> Self {
        Self::under(RULES_VERSION)
    }

    /// The same, under some version of the rules.
    pub(crate) fn under(rules: u16) -> Self {
        let mut host = Self {
            rules,
            ..Self::empty()
        };
        host.group = host.write("owner", founding()).founded_group();
        for name in ["general", "random"] {
            let channel = host.write("owner", Action::CreateChannel { name: name.into() });
            host.channels.push(channel);
        }
        host.write("ann", JOIN);
        host.write("bob", JOIN);
        host
    }

    pub(crate) fn head(&self) -> Seq {
        self.ledger.head()
    }

    pub(crate) fn submit(&mut self, submission: &Submission) -> Vec<Answer> {
        let mut run = Run::open(&submission.run).unwrap();
        if let Some(grounds) = &submission.grounds {
            let trust = Trust {
                host: self.key.public(),
                epoch: self.epoch,
                least_serial: 0,
                spared: Default::default(),
                needed: Vec::new(),
            };
            let admitted = grounds.apply(&submission.run, &run, trust);
            run = Run::open_admitted(&admitted.unwrap().unwrap()).unwrap();
        }
        if let Some(conditions) = &submission.conditions {
            conditions.verify(&run).unwrap();
            conditions.validate(run.edits.len()).unwrap();
            run.conditions = (**conditions).clone();
        }
        for body in &submission.bodies {
            self.bodies.insert(Cid::of(&body.bytes), body.bytes.clone());
        }
        let now_ms = 1000 + self.written + self.served_ms;
        let (rules, head) = (self.rules, self.head());
        let is_open = |(id, _): &(EditId, _)| matches!(self.ledger.decided(id), Ok(None));
        let were_open = Vec::from_iter(run.edits.iter().map(is_open));
        let Ok(answers) = admit(&mut self.ledger, &run, Terms { rules, now_ms });
        for (((id, _), answer), was_open) in run.edits.iter().zip(&answers).zip(were_open) {
            self.decided
                .extend(answer.verdict().and(was_open.then_some(*id)));
        }
        if self.head() > head {
            self.upgrades.note(head + 1, rules);
        }
        (self.evidence).resize(self.head() as usize, submission.run.clone());
        answers
    }

    /// Signs an edit that does not come from the client under test.
    pub(crate) fn sign(&mut self, name: &str, action: Action) -> (EditId, Submission) {
        self.written += 1;
        let group = (!matches!(action, Action::Found { .. })).then_some(self.group);
        let edit = Edit {
            created_us: self.written,
            nonce: Nonce([0; 8]),
            after: None,
            action,
        };
        let device = device(name);
        let draft = device.draft(group, &edit).unwrap();
        let submission = Submission {
            token: 0,
            run: device.seal(group, [&draft].into_iter()),
            bodies: Vec::new(),
            backlog: false,
            owes: false,
            grounds: None,
            conditions: None,
        };
        (draft.id, submission)
    }

    pub(crate) fn write(&mut self, name: &str, action: Action) -> EditId {
        let (id, submission) = self.sign(name, action);
        self.submit(&submission);
        id
    }

    /// Keeps a body, and gives what pins it.
    pub(crate) fn content(&mut self, text: &str) -> Content {
        let content = Content::of(text.as_bytes());
        let body = text.as_bytes().to_vec().into();
        self.bodies.insert(content.cid, body);
        content
    }

    pub(crate) fn post(&mut self, name: &str, channel: usize, text: &str) -> EditId {
        let action = Action::Post {
            channel: self.channels[channel],
            content: self.content(text),
            parent: None,
        };
        self.write(name, action)
    }

    /// Makes `count` posts by "ann" in the first channel.
    pub(crate) fn chatter(&mut self, count: usize) -> Vec<EditId> {
        let posts = (0..count).map(|number| self.post("ann", 0, &format!("post {number}")));
        posts.collect()
    }

    /// A post as the group has it now.
    pub(crate) fn shown(&self, at: PostAt) -> PostView {
        let wrapper = self.ledger.pages[&PageKey::timeline(at)].wrapper(at);
        let marks = self.ledger.pages.get(&PageKey::marks(at));
        let core = self.ledger.pages[&PageKey::Core].core().unwrap();
        let mut post = PostView::new(
            at,
            wrapper.unwrap(),
            marks.and_then(|it| it.mark(at)),
            core,
            |_| None,
        );
        if let Some(body) = self.bodies.get(&post.cid) {
            post.fill(body.clone());
        }
        post
    }

    pub(crate) fn frame(
        &self,
        after: Seq,
        last: Seq,
        channels: Option<&[ChannelNo]>,
        bodies: bool,
    ) -> Option<Frame> {
        let entries = self.ledger.entries.get(after as usize..last as usize)?;
        let encoded: Vec<_> = entries.iter().map(cbor::encode).collect();
        let outgoing = entries.iter().zip(&encoded).map(|(entry, bytes)| {
            let content = entry.content().filter(|_| bodies);
            let body = content.and_then(|(_, content)| self.bodies.get(&content.cid));
            Outgoing {
                seq: entry.seq,
                section: entry.section(),
                bytes,
                body: body.map(|body| &body[..]),
            }
        });
        let mut frame = match &self.signing {
            Some(key) => Frame::seal(self.group, self.epoch, outgoing, key),
            None => Frame::seal(self.group, self.epoch, outgoing, &self.key),
        }?;
        frame.sections.retain(|it| follows(channels, it.channel));
        Some(frame)
    }

    pub(crate) fn flush(&mut self) {
        self.flushed = self.ledger.clone();
    }

    /// Pages at the last checkpoint. The proof is the whole tree.
    pub(crate) fn pages(&self, ask: &GetPages) -> Pages {
        let (mut tree, log) = (Tree::default(), log_of(&self.flushed));
        let pages = &self.flushed.pages;
        let leaves = (pages.iter()).map(|(key, page)| Leaf::new(*key, &page.encode()));
        let mut save = |place, node: &[u8]| drop(tree.0.insert(place, node.to_vec()));
        let empty = state::empty_root();
        let state_root = state::update(&mut Tree::default(), empty, leaves.collect(), &mut save);
        let checkpoint = Checkpoint {
            v: FORMAT_VERSION,
            group: self.group,
            epoch: self.epoch,
            seq: log.seq(),
            log_root: log.root(),
            state_root: state_root.unwrap(),
            rules: self.rules,
            upgrades: self.upgrades.clone(),
        };
        let keys = asked_for(&self.flushed, &ask.keys, &ask.newest);
        let encoded = |key| EncodedPage {
            key,
            bytes: pages.get(&key).map(|page| page.encode().into()),
        };
        Pages {
            seq: self.head(),
            stale: false,
            checkpoint: (log.seq() > 0).then(|| Signed::new(&checkpoint, &self.key)),
            peaks: log.peaks().to_vec(),
            pages: keys.into_iter().map(encoded).collect(),
            proof: tree.0.into_values().map(Into::into).collect(),
            blanks: Vec::new(),
        }
    }

    /// Pages at the head.
    fn view(&self, ask: &GetView) -> call::View {
        let (ledger, keys) = (
            &self.ledger,
            asked_for(&self.ledger, &ask.keys, &ask.newest),
        );
        let page = |&key| ledger.pages.get(&key).cloned().unwrap_or(Page::empty(key));
        let pages: Vec<_> = keys.iter().map(page).collect();
        let pages = keys.into_iter().zip(&pages);
        let mut view = sign_view(
            self.group,
            self.epoch,
            &log_of(ledger),
            pages,
            ask.nonce,
            &self.key,
        );
        for &channel in &ask.newest {
            for index in (0..count(ledger, channel)).rev().take(ask.bodies as usize) {
                let at = PostAt { channel, index };
                view.bodies
                    .extend(self.shown(at).body.map(|bytes| PlacedBody {
                        at,
                        bytes,
                        uncached: false,
                    }));
            }
        }
        view.stale = false;
        view
    }

    /// The host's word on its head, for a question with a nonce.
    pub(crate) fn prove_head(&self, nonce: Option<Hash>) -> Option<Box<HeadProof>> {
        let head = [(self.group, self.head(), [0; 8])].into_iter();
        let heads = match &self.signing {
            Some(key) => ConfirmedHeads::sign(nonce?, self.epoch, head, key),
            None => ConfirmedHeads::sign(nonce?, self.epoch, head, &self.key),
        };
        HeadProof::of(Vec::new(), heads.as_slice(), &[self.group])
    }

    pub(crate) fn checkpoint(&self) -> Option<Signed<Checkpoint>> {
        let ask = GetPages {
            group: self.group,
            keys: Vec::new(),
            newest: Vec::new(),
        };
        self.pages(&ask).checkpoint
    }

    /// Names the retractions of `members` as their own, and all others as to be witnessed.
    pub(crate) fn summary(&self, after: Seq, members: &[Did]) -> wire::Summary {
        let (group, epoch, seq) = (self.group, self.epoch, self.head());
        let mut summary = wire::Summary::empty(wire::GroupHead { group, epoch, seq }, after);
        for entry in self.ledger.entries.iter().filter(|it| it.seq > after) {
            summary.last = entry.seq;
            match (&entry.effect, members.contains(&entry.author)) {
                (Effect::Retract { .. }, true) => summary.own.push(entry.seq),
                (Effect::Retract { .. }, false) => summary.witness.push(entry.seq),
                (Effect::Channel { .. }, _) => summary.channels = Some(entry.seq),
                _ => {}
            }
        }
        summary
    }

    pub(crate) fn reply(&mut self, call: &Call) -> Reply {
        let (seq, stale) = (self.head(), false);
        match call {
            Call::GetView(ask) => Reply::GetView(Box::new(self.view(ask))),
            Call::GetPages(ask) => Reply::GetPages(Box::new(self.pages(ask))),
            Call::GetLog(ask) => {
                let last = (ask.after + u64::from(ask.limit.unwrap().min(50))).min(seq);
                Reply::GetLog(Box::new(Log {
                    seq,
                    stale,
                    frame: self.frame(ask.after, last, None, false),
                    evidence: Vec::new(),
                    precedents: Vec::new(),
                }))
            }
            Call::GetSummary(ask) => {
                let statement = call::SummaryFor {
                    v: FORMAT_VERSION,
                    asked: ask.hash(),
                    summary: self.summary(ask.after, &ask.members),
                };
                let signed = Signed::new(&statement, &self.key);
                Reply::GetSummary(Box::new(call::SignedSummary { seq, stale, signed }))
            }
            Call::KeepTexts(keep) => Reply::KeepTexts(Box::new(call::KeptTexts {
                stale: false,
                texts: vec![call::Keeping::Stored; keep.texts.len()],
            })),
            Call::GetBodies(ask) => {
                let bodies = ask.refs.iter().filter_map(|wanted| {
                    let Ok(Some(Decided::Saved { made, .. })) =
                        self.ledger.decided(&wanted.uri.post)
                    else {
                        return None;
                    };
                    let Made::Post(at, _) = made else { return None };
                    Some(Body {
                        uri: wanted.uri,
                        bytes: self.shown(at).body?,
                        uncached: false,
                    })
                });
                let bodies = bodies.collect();
                Reply::GetBodies(Box::new(Bodies {
                    seq,
                    stale,
                    bodies,
                    absent: Vec::new(),
                }))
            }
            other => panic!("the client has no need of {other:?}"),
        }
    }
}

fn log_of(ledger: &MemoryLedger) -> LogTree {
    let mut log = LogTree::default();
    (ledger.entries.iter()).for_each(|entry| log.push(&cbor::encode(entry)));
    log
}

fn count(ledger: &MemoryLedger, channel: ChannelNo) -> u32 {
    let page = ledger.pages.get(&PageKey::Count(channel));
    page.and_then(Page::count).unwrap_or(0)
}

fn asked_for(ledger: &MemoryLedger, keys: &[PageKey], newest: &[ChannelNo]) -> Vec<PageKey> {
    let newest = (newest.iter()).flat_map(|&it| newest_pages(it, count(ledger, it)));
    keys.iter().copied().chain(newest).collect()
}
