//! From an operation to an edit in the outbox, and from its answer to the coordinator.

use std::rc::Rc;

use anyhow::{Context, Result};
use foldhash::HashMap;
use hearth_client::{Queued, Writing};
use hearth_core::wire::call::OwnText;
use hearth_core::wire::{AttachedBody, Problem, Submission};
use hearth_core::{Action, Answer, Device, Did, EditId, GroupId, Standing, Verdict, Wait};

use super::PersonalServer;
use crate::check::Record;
use crate::clock::Micros;
use crate::control::{Act, Duplicate, Fate, Notice, Op, OpId, Settled};
use crate::population::Home;
use crate::worker::shared::created_us;
use crate::workload::Homes;

/// An edit on its way to the server that submits it a second time.
pub(in crate::worker) struct SealedCopy {
    pub(in crate::worker) duplicate: Duplicate,
    op: OpId,
    submission: Submission,
}

/// How edits are being written. By default they are live.
#[derive(Default)]
pub(super) struct Setting {
    pub(super) backlog: bool,
    /// How far timestamps are set back.
    pub(super) age: Micros,
    /// The posts that stand earlier in the same queue.
    pub(super) queued: HashMap<OpId, EditId>,
}

/// What to do when an edit has its answer.
pub(super) struct Awaited {
    op: OpId,
    carrier: Option<Home>,
    may_refuse: bool,
    is_post: bool,
    /// Whether its text will be owed to the host once it is saved.
    brings_debt: bool,
    /// The standing that it asks for.
    moves_to: Option<Standing>,
    /// For a revision: its post, and the version to go back to if it is not saved.
    revises: Option<(EditId, EditId)>,
}

impl PersonalServer {
    /// Submits an operation now. Returns its duplicate, if it has one.
    pub(in crate::worker) fn submit(&mut self, op: &Op) -> Result<Option<SealedCopy>> {
        let setting = Setting {
            backlog: self.home.is_none(),
            ..Setting::default()
        };
        let (_, copy) = self.write(op, &setting)?;
        self.tend_link();
        Ok(copy)
    }

    /// Submits another server's edit, unchanged.
    pub(in crate::worker) fn carry(&mut self, copy: SealedCopy) -> Result<()> {
        let (op, carrier) = (copy.op, Some(copy.duplicate.carrier));
        let is_live = !copy.submission.backlog;
        for id in self.connection.client().carry(copy.submission)? {
            if is_live {
                self.await_live(id);
            }
            self.awaited.insert(
                id,
                Awaited {
                    op,
                    carrier,
                    may_refuse: false,
                    is_post: false,
                    brings_debt: false,
                    moves_to: None,
                    revises: None,
                },
            );
        }
        self.tend_link();
        Ok(())
    }

    /// Puts an operation in the outbox.
    pub(super) fn write(
        &mut self,
        op: &Op,
        setting: &Setting,
    ) -> Result<(EditId, Option<SealedCopy>)> {
        let shared = Rc::clone(&self.shared);
        let mut records = shared.records.borrow_mut();
        let (action, body) = records.compose(op, shared.briefing.host, &setting.queued)?;
        let revises = match action {
            Action::Revise { post, replaces, .. } => Some((post, replaces)),
            _ => None,
        };
        let group = (!matches!(op.act, Act::Found)).then(|| shared.group_id(op.group));
        let device = records.device(op.member).clone();
        self.hold(op.member, &device);
        let uncached = self.people.forbids_caching(op.member);
        let brings_debt = body.is_some() && !uncached && self.home.is_some();
        if let Some((group, resident)) = group
            .zip(self.resident.as_mut())
            .filter(|_| !setting.backlog)
        {
            resident.prepare_write(self.connection.client(), group, device.author, &action);
        }
        let writing = Writing {
            body,
            uncached,
            // Nothing may wait for an edit that might be dropped.
            chained: !op.may_refuse,
            backlog: setting.backlog,
            ..Writing::new(action, created_us(setting.age))
        };
        let client = self.connection.client();
        let queued = client
            .draft(&device, group, writing)
            .context("the client refused an operation")?;
        let (id, key, now) = (queued.draft.id, device.key.public(), shared.clock.now());
        shared.record(Record::sent(
            queued.group,
            &device.author,
            &key,
            &queued.draft,
            now,
        ));
        let copy = op.duplicate.map(|duplicate| SealedCopy {
            duplicate,
            op: op.id,
            submission: seal_alone(&device, &queued),
        });
        client.push(&device, queued)?;
        if !setting.backlog {
            self.await_live(id);
        }

        // A revision of one that is then dropped would wait for it for ever.
        if let Some((post, _)) = revises.filter(|_| !op.may_refuse) {
            records.set_version(post, id);
        }
        self.awaited.insert(
            id,
            Awaited {
                op: op.id,
                carrier: None,
                may_refuse: op.may_refuse,
                is_post: matches!(op.act, Act::Post { .. }),
                brings_debt,
                moves_to: matches!(op.act, Act::Join).then_some(Standing::Active),
                revises,
            },
        );
        Ok((id, copy))
    }

    pub(super) fn on_answers(
        &mut self,
        group: GroupId,
        author: &Did,
        answers: Vec<(EditId, Answer)>,
    ) {
        let at = self.shared.clock.now();
        for (id, answer) in answers {
            let gives_up = || {
                self.awaited
                    .get(&id)
                    .is_some_and(|awaited| awaited.may_refuse)
            };
            let fate = match answer {
                Answer::Saved(seq) => Fate::Saved(seq),
                Answer::Rejected(rejection) => Fate::Rejected(rejection.reason),
                Answer::Retry(retry) if retry.why == Wait::Busy && gives_up() => Fate::Refused,
                Answer::Retry(_) => continue,
            };
            if let Some(verdict) = answer.verdict() {
                self.shared.record(Record::answered(group, id, verdict, at));
                self.learn_from(group, *author, id, verdict);
            } else {
                self.connection.client().cancel(group, author, id);
                self.shared.record(Record::dropped(group, id));
            }
            self.settle(id, fate, at);
        }
    }

    /// Keeps what a server needs to know of a verdict.
    fn learn_from(&mut self, group: GroupId, author: Did, id: EditId, verdict: Verdict) {
        let Some(awaited) = self.awaited.get(&id) else {
            return;
        };
        if let (Verdict::Saved(seq), true) = (verdict, awaited.brings_debt) {
            let (client, revises) = (self.connection.client(), awaited.revises.map(|it| it.0));
            let edit = id;
            client.owe(group, author, OwnText { edit, seq, revises });
        }
        let is_needed = self.shared.briefing.population.homes == Homes::Connected;
        if let (Verdict::Saved(seq), true) = (verdict, awaited.is_post && is_needed) {
            self.shared
                .records
                .borrow_mut()
                .note_post(group, author, seq);
        }
        if let Some(resident) = &mut self.resident {
            let client = self.connection.client();
            resident.on_verdict(client, (group, author), verdict, awaited.moves_to);
        }
    }

    pub(super) fn on_refusal(&mut self, edits: Vec<EditId>, problem: &Problem) {
        let what = format!("a sound edit was refused: {problem}");
        self.shared.tell(&Notice::Violation(what));
        for id in edits {
            self.settle(id, Fate::Refused, self.shared.clock.now());
        }
    }

    fn settle(&mut self, id: EditId, fate: Fate, at: Micros) {
        let Some(awaited) = self.awaited.remove(&id) else {
            return;
        };
        self.live.remove(&id);
        if let Some((post, replaces)) = awaited.revises {
            let mut records = self.shared.records.borrow_mut();
            match fate {
                Fate::Saved(_) if awaited.may_refuse => records.set_version(post, id),
                Fate::Saved(_) => {}
                _ if records.version(post) == id => records.set_version(post, replaces),
                _ => {}
            }
        }
        let Awaited { op, carrier, .. } = awaited;
        self.shared.tell(&Notice::Settled(Settled {
            op,
            id,
            at,
            fate,
            carrier,
        }));
    }
}

/// The edit in a run of its own, with its body.
fn seal_alone(device: &Device, queued: &Queued) -> Submission {
    let attach = |bytes| AttachedBody {
        edit: 0,
        bytes,
        uncached: queued.uncached,
    };
    Submission {
        token: 0,
        run: device.seal(Some(queued.group), [&queued.draft].into_iter()),
        bodies: queued.body.clone().map(attach).into_iter().collect(),
        backlog: queued.backlog,
        owes: false,
        grounds: None,
        conditions: None,
    }
}
