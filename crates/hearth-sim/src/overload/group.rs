//! One private group on the real rules, in memory. All nodes share it, so there is no consensus.

use std::collections::BTreeMap;

use hearth_core::log::frame::Outgoing;
use hearth_core::proof::{LogTree, newest_pages, sign_view};
use hearth_core::rules::{Decided, Ledger, Made, MemoryLedger, Terms, admit};
use hearth_core::wire::call::{Bodies, Body, BodyRef, GetView, PlacedBody};
use hearth_core::wire::{Pass, PostView, Reply, Submission};
use hearth_core::{
    Action, Answer, Blob, Cid, Device, Edit, EditId, Entry, Frame, GroupId, Nonce, Page, PageKey,
    PostAt, Profile, Run, SecretKey, Seq, Standing, cbor,
};

use crate::words::EPOCH;

/// A public group in which nothing happens. It stands for those that personal servers keep up with.
pub(super) const QUIET: GroupId = GroupId([0; 20]);

const FRAME_ENTRIES: usize = 256;
/// Frames bring the bodies of entries up to this old. A reader who is further behind must ask.
const BUFFER_MS: u64 = 2_000;

pub(super) struct Group {
    pub(super) key: SecretKey,
    pub(super) id: GroupId,
    /// Its only channel, whose number is 0.
    pub(super) channel: EditId,
    state: MemoryLedger,
    log: LogTree,
    encoded: Vec<Vec<u8>>,
    /// Nothing is ever dropped from it, so only [`Group::body`] keeps a withdrawn one back.
    bodies: BTreeMap<Cid, Blob>,
}

impl Group {
    /// The first of `members` founds it.
    pub(super) fn found(key: SecretKey, members: &[&Device]) -> Self {
        let profile = Profile {
            name: "Makers".into(),
            about: String::new(),
            public: false,
            open: true,
        };
        let (host, none) = (key.public(), EditId([0; 28]));
        let mut group = Self {
            key,
            id: QUIET,
            channel: none,
            state: MemoryLedger::default(),
            log: LogTree::default(),
            encoded: Vec::new(),
            bodies: BTreeMap::new(),
        };
        let founding = group.write(members[0], Action::Found { host, profile });
        group.id = founding.founded_group();
        let name = "general".into();
        group.channel = group.write(members[0], Action::CreateChannel { name });
        for member in &members[1..] {
            group.write(member, Action::Join { invitation: None });
        }
        group
    }

    fn write(&mut self, author: &Device, action: Action) -> EditId {
        let group = Some(self.id).filter(|_| self.head() > 0);
        let edit = Edit {
            created_us: 0,
            nonce: Nonce([0; 8]),
            after: None,
            action,
        };
        let draft = author.draft(group, &edit).expect("the edit is sound");
        let answers = self.decide(0, &author.seal(group, [&draft].into_iter()));
        assert!(matches!(answers[..], [Answer::Saved(_)]), "{answers:?}");
        draft.id
    }

    pub(super) fn head(&self) -> Seq {
        self.state.head()
    }

    pub(super) fn entries_after(&self, seq: Seq) -> &[Entry] {
        &self.state.entries[seq as usize..]
    }

    pub(super) fn submit(&mut self, now_ms: u64, submission: &Submission) -> Vec<Answer> {
        let bodies = submission.bodies.iter().map(|body| &body.bytes);
        (self.bodies).extend(bodies.map(|bytes| (Cid::of(bytes), bytes.clone())));
        self.decide(now_ms, &submission.run)
    }

    fn decide(&mut self, now_ms: u64, run: &[u8]) -> Vec<Answer> {
        let run = Run::open(run).expect("clients send sound runs");
        let Ok(answers) = admit(&mut self.state, &run, Terms::at(now_ms));
        for entry in &self.state.entries[self.encoded.len()..] {
            let bytes = cbor::encode(entry);
            self.log.push(&bytes);
            self.encoded.push(bytes);
        }
        answers
    }

    /// Whether the pass is a current member's. Its signature is charged for, and not checked.
    pub(super) fn admits(&mut self, pass: Option<&Pass>) -> bool {
        let standing = pass.and_then(|pass| {
            let Ok(author) = self.state.author(&pass.author);
            let page = self.state.pages.get(&PageKey::member(author.member?))?;
            Some(page.member(author.member?)?.standing)
        });
        standing == Some(Standing::Active)
    }

    /// The body of a post's current version, if it may be shown and was uploaded.
    fn body(&self, at: PostAt) -> Option<(Cid, &Blob)> {
        let page = |key| self.state.pages.get(&key);
        let mark = page(PageKey::marks(at)).and_then(|marks| marks.mark(at));
        let wrapper = page(PageKey::timeline(at))?.wrapper(at)?;
        let mut post = PostView::new(at, wrapper, mark, page(PageKey::Core)?.core()?, page);
        let body = self.bodies.get(&post.cid)?;
        post.fill(body.clone());
        post.body.map(|_| (post.cid, body))
    }

    fn version(&mut self, post: EditId, cid: Cid) -> Option<Blob> {
        let Ok(Some(Decided::Saved {
            made: Made::Post(at, _),
            ..
        })) = self.state.decided(&post)
        else {
            return None;
        };
        let (current, body) = self.body(at)?;
        (current == cid).then(|| body.clone())
    }

    /// The next frame after entry `after`, and its last number.
    pub(super) fn frame(&mut self, now_ms: u64, after: Seq) -> Option<(Frame, Seq)> {
        let places = after as usize..self.encoded.len().min(after as usize + FRAME_ENTRIES);
        let body = |place: usize| {
            let entry = &self.state.entries[place];
            let (post, content) =
                (entry.content()).filter(|_| entry.time_ms + BUFFER_MS > now_ms)?;
            self.version(post, content.cid)
        };
        let bodies: Vec<_> = places.clone().map(body).collect();
        let outgoing = places.clone().zip(&bodies).map(|(place, body)| Outgoing {
            seq: place as Seq + 1,
            section: self.state.entries[place].section(),
            bytes: &self.encoded[place],
            body: body.as_deref(),
        });
        let frame = Frame::seal(self.id, EPOCH, outgoing, &self.key)?;
        Some((frame, places.end as Seq))
    }

    pub(super) fn view(&self, get: &GetView) -> Reply {
        let count = self.state.pages.get(&PageKey::Count(0));
        let count = count.and_then(Page::count).unwrap_or(0);
        let newest = get.newest.iter().flat_map(|&it| newest_pages(it, count));
        let keys: Vec<_> = get.keys.iter().copied().chain(newest).collect();
        let blanks: Vec<_> = keys.iter().copied().map(Page::empty).collect();
        let pages = keys.iter().zip(&blanks);
        let pages = pages.map(|(key, blank)| (*key, self.state.pages.get(key).unwrap_or(blank)));
        let mut view = sign_view(self.id, EPOCH, &self.log, pages, get.nonce, &self.key);
        let placed = |index| {
            let at = PostAt { channel: 0, index };
            Some(PlacedBody {
                at,
                bytes: self.body(at)?.1.clone(),
                uncached: false,
            })
        };
        let newest = (0..count).rev().take(get.bodies as usize);
        (view.bodies, view.stale) = (newest.filter_map(placed).collect(), false);
        Reply::GetView(Box::new(view))
    }

    pub(super) fn bodies(&mut self, refs: &[BodyRef]) -> Reply {
        let find = |&BodyRef { uri, cid }| {
            Some(Body {
                uri,
                bytes: self.version(uri.post, cid)?,
                uncached: false,
            })
        };
        Reply::GetBodies(Box::new(Bodies {
            bodies: refs.iter().filter_map(find).collect(),
            absent: Vec::new(),
            seq: self.head(),
            stale: false,
        }))
    }
}
