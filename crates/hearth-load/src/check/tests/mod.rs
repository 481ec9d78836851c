//! The checker fails when it should, and the model agrees with the product's rules.

mod random;
mod reactions;
mod resets;
mod stories;

use hearth_core::rules::{self, Ledger, MemoryLedger};
use hearth_core::wire::PostView;
use hearth_core::{
    Action, Device, Draft, Edit, EditId, Entry, GroupId, Nonce, PageKey, PostAt, Profile, Run,
    SecretKey, Seq, Verdict,
};

use super::{Conditions, History, Logs, Record, Report, ShownPost, View, check};

/// One group under the product's rules, and a true record of its clients. A test may then bend
/// the record or the logs.
struct World {
    group: GroupId,
    founding: EditId,
    ledger: MemoryLedger,
    records: Vec<Record>,
    now_us: i64,
    /// How far the host's clock is ahead of that.
    ahead_ms: u64,
    drafted: u64,
}

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

fn member(seed: u8) -> Device {
    Device::root(key(seed))
}

fn profile(open: bool) -> Profile {
    Profile {
        name: "Saltmarsh".into(),
        about: String::new(),
        public: true,
        open,
    }
}

impl World {
    fn new(founder: &Device) -> Self {
        let edit = Edit {
            created_us: 0,
            nonce: Nonce([0; 8]),
            after: None,
            action: Action::Found {
                host: key(255).public(),
                profile: profile(true),
            },
        };
        let draft = founder.draft(None, &edit).unwrap();
        let mut world = Self {
            group: draft.id.founded_group(),
            founding: draft.id,
            ledger: MemoryLedger::default(),
            records: Vec::new(),
            now_us: 0,
            ahead_ms: 0,
            drafted: 0,
        };
        world.submit(founder, &[&draft]);
        world
    }

    fn draft(
        &mut self,
        by: &Device,
        action: Action,
        after: Option<EditId>,
        created_us: u64,
    ) -> Draft {
        self.drafted += 1;
        let edit = Edit {
            created_us,
            nonce: Nonce(self.drafted.to_be_bytes()),
            after,
            action,
        };
        by.draft(Some(self.group), &edit).unwrap()
    }

    /// Submits one run, and returns each edit's verdict if it got one.
    fn submit(&mut self, by: &Device, drafts: &[&Draft]) -> Vec<Option<Verdict>> {
        let group = Some(self.group).filter(|_| drafts[0].id != self.founding);
        let run = Run::open(&by.seal(group, drafts.iter().copied())).unwrap();
        self.now_us += 1000;
        let Ok(answers) = rules::admit(
            &mut self.ledger,
            &run,
            rules::Terms::at(self.now_us as u64 / 1000 + self.ahead_ms),
        );
        let verdicts: Vec<_> = answers.into_iter().map(|answer| answer.verdict()).collect();
        // Only the attempt that is decided is recorded, which leaves a rejection no slack.
        for (draft, verdict) in drafts.iter().zip(&verdicts) {
            if let Some(verdict) = *verdict {
                let (group, now_us) = (self.group, self.now_us);
                self.records.extend([
                    Record::sent(group, &by.author, &by.key.public(), draft, now_us),
                    Record::answered(group, draft.id, verdict, now_us + 1),
                ]);
            }
        }
        verdicts
    }

    /// Writes and submits one edit.
    fn write(&mut self, by: &Device, action: Action) -> EditId {
        let draft = self.draft(by, action, None, self.now_us as u64);
        self.submit(by, &[&draft]);
        draft.id
    }

    /// What the product's pages show of a post now.
    fn shown(&mut self, at: PostAt, bodies: &[Vec<u8>]) -> ShownPost {
        let Ok(page) = self.ledger.page(PageKey::timeline(at));
        let wrapper = page.wrapper(at).unwrap().clone();
        let core = self.ledger.pages[&PageKey::Core].core().unwrap().clone();
        let Ok(page) = self.ledger.page(PageKey::marks(at));
        let mut post = PostView::new(at, &wrapper, page.mark(at), &core, |_| None);
        bodies
            .iter()
            .for_each(|body| post.fill(body.clone().into()));
        ShownPost::from(&post)
    }

    /// A fresh view of the head, now.
    fn view(&self, posts: Vec<ShownPost>) -> View {
        View {
            at_us: self.now_us + 2,
            seq: self.ledger.head(),
            posts,
            ..View::default()
        }
    }

    fn logs(&self) -> Nodes {
        Nodes(vec![self.ledger.entries.clone(); 3])
    }

    fn check(&self, logs: &Nodes, conditions: &Conditions) -> Report {
        let folder = tempfile::tempdir().unwrap();
        let mut history = History::open(folder.path()).unwrap();
        for record in &self.records {
            history.add(record).unwrap();
        }
        check(&mut history, logs, conditions).unwrap()
    }
}

/// Each node's log.
struct Nodes(Vec<Vec<Entry>>);

impl Logs for Nodes {
    fn nodes(&self, _: GroupId) -> anyhow::Result<Vec<usize>> {
        Ok((0..self.0.len()).collect())
    }

    fn read(&self, node: usize, _: GroupId, after: Seq) -> anyhow::Result<Vec<Entry>> {
        let rest = self.0[node].iter().skip(after as usize);
        Ok(rest.take(7 + node).cloned().collect())
    }
}
