//! Telling senders, unasked, that the texts which came with their runs are safe.
//!
//! An owner owes each saved text until the host says that a majority has it on disk. Asking for that
//! costs the nodes as much as a dozen edits, for each member and group. So the node that took a run
//! [finds out](crate::bodies) for all its senders at once, and sends each a `#paid`.
//!
//! This is only the quick way. Whatever is dropped here, its owner asks about a little later.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::call::{Paid, PaidTexts};
use hearth_core::wire::{Outcome, ServerMessage};
use hearth_core::{Did, EditId, GroupId, Seq};
use hearth_replica::ShardId;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use super::shipping::saved_as;
use super::ticket::Sender;
use crate::bodies::Bodies;
use crate::node::Node;

/// How long debts are gathered for one round.
const GATHER: Duration = Duration::from_millis(500);
/// The most rounds under way. Each waits for a sync of every shard.
const ROUNDS: usize = 16;
/// While a round lasts, the senders who have no word yet are told this often to wait for it. Most
/// rounds are over sooner, and a sender begins to ask after five seconds.
const LATE: Duration = Duration::from_millis(2750);
/// The rounds in which a run is asked about, while its replicas are only slow.
const TRIES: u8 = 8;
/// The most texts that wait for a round.
const WAITING_TEXTS: usize = 1 << 17;
/// A connection is sent no more words while this many bytes of them wait for its socket.
const UNSENT_BYTES: usize = 256 << 10;

/// The texts of a run that has no verdicts yet, whose sender wants word of them.
pub(super) struct Owed {
    pub(super) shard: ShardId,
    pub(super) epoch: u32,
    pub(super) author: Did,
    /// Each text's place in the run, and its edit.
    pub(super) texts: Vec<(u8, EditId)>,
}

/// The saved texts of one run.
pub(super) struct Debt {
    sender: Weak<Sender>,
    shard: ShardId,
    epoch: u32,
    texts: PaidTexts,
    /// The entry of each.
    seqs: Vec<Seq>,
    tries: u8,
}

impl Owed {
    /// What is owed once the run has this outcome.
    pub(super) fn debt(
        self,
        sender: &Arc<Sender>,
        group: GroupId,
        outcome: &Outcome,
    ) -> Option<Debt> {
        let saved = |(place, edit)| Some((edit, saved_as(outcome, place)?));
        let (edits, seqs): (_, Vec<_>) = self.texts.into_iter().filter_map(saved).unzip();
        (!seqs.is_empty()).then(|| Debt {
            sender: Arc::downgrade(sender),
            shard: self.shard,
            epoch: self.epoch,
            texts: PaidTexts {
                group,
                author: self.author,
                edits,
            },
            seqs,
            tries: 0,
        })
    }
}

/// A node's debts that wait for the next round.
#[derive(Default)]
pub(super) struct Debts {
    /// With the number of their texts.
    waiting: Mutex<(Vec<Debt>, usize)>,
    added: Notify,
}

impl Debts {
    pub(super) fn start(node: &Arc<Node>, bodies: &Arc<Bodies>) -> Arc<Self> {
        let debts = Arc::<Self>::default();
        tokio::spawn(debts.clone().make_rounds(node.clone(), bodies.clone()));
        debts
    }

    pub(super) fn add(&self, debts: impl IntoIterator<Item = Debt>) {
        let (all, texts) = &mut *self.waiting.lock();
        let was_empty = all.is_empty();
        for debt in debts {
            if *texts < WAITING_TEXTS {
                *texts += debt.seqs.len();
                all.push(debt);
            }
        }
        if was_empty && !all.is_empty() {
            self.added.notify_one();
        }
    }

    async fn make_rounds(self: Arc<Self>, node: Arc<Node>, bodies: Arc<Bodies>) {
        let rounds = Arc::new(Semaphore::new(ROUNDS));
        while let Ok(permit) = rounds.clone().acquire_owned().await {
            self.added.notified().await;
            sleep(GATHER).await;
            let (mut debts, _) = std::mem::take(&mut *self.waiting.lock());
            let (this, bodies, epoch) = (self.clone(), bodies.clone(), node.epoch());
            debts.retain(|it| it.epoch == epoch && it.sender.strong_count() > 0);
            tokio::spawn(async move {
                this.add(round(&bodies, epoch, debts).await);
                drop(permit);
            });
        }
    }
}

/// Asks the replicas, tells the senders, and gives back the debts that are worth another try.
async fn round(bodies: &Bodies, epoch: u32, debts: Vec<Debt>) -> Vec<Debt> {
    let (mut asked, mut open) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for mut debt in debts {
        debt.tries += 1;
        let runs = asked.entry(debt.shard).or_default();
        runs.push((debt.texts.group, debt.seqs.clone()));
        open.entry(debt.shard).or_default().push(Some(debt));
    }
    let open = Mutex::new(open);
    let take = |places: Vec<(ShardId, usize)>| {
        let mut open = open.lock();
        let take = |(shard, place): (_, usize)| open.get_mut(&shard)?[place].take();
        Vec::from_iter(places.into_iter().filter_map(take))
    };
    let mut search = pin!(bodies.find_synced(epoch, asked, |safe| tell(epoch, take(safe))));
    let slow = loop {
        match timeout(LATE, &mut search).await {
            Ok(slow) => break slow,
            Err(_) => reassure(epoch, open.lock().values().flatten().flatten()),
        }
    };
    let mut again = take(slow);
    again.retain(|it| it.tries < TRIES);
    reassure(epoch, again.iter());
    again
}

/// Tells these debts' senders that their word is still to come, so that they make no calls for being late.
fn reassure<'a>(epoch: u32, debts: impl Iterator<Item = &'a Debt>) {
    let senders = debts.filter_map(|it| it.sender.upgrade());
    for sender in HashMap::from_iter(senders.map(|it| (it.id, it))).into_values() {
        count!("senders_told_to_await_word");
        send(&sender, epoch, Vec::new());
    }
}

/// Sends each sender one message.
fn tell(epoch: u32, paid: Vec<Debt>) {
    let mut by_sender = HashMap::default();
    for debt in paid {
        if let Some(sender) = debt.sender.upgrade() {
            count!("texts_told_paid", debt.seqs.len());
            let (_, texts) = by_sender.entry(sender.id).or_insert((sender, Vec::new()));
            texts.push(debt.texts);
        }
    }
    for (sender, texts) in by_sender.into_values() {
        send(&sender, epoch, texts);
    }
}

fn send(sender: &Sender, epoch: u32, texts: Vec<PaidTexts>) {
    let message = ServerMessage::Paid(Paid { epoch, texts }).encode();
    let mut mailbox = sender.mailbox.lock();
    if mailbox.words.iter().map(Vec::len).sum::<usize>() + message.len() <= UNSENT_BYTES {
        mailbox.words.push_back(message);
        let waker = mailbox.waker.take();
        drop(mailbox);
        waker.inspect(|it| it.wake_by_ref());
    }
}
