//! One member's outbox against a host that has lost some edits, under a virtual clock.

use hearth_core::PublicKey;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const GROUP: GroupId = GroupId([9; 20]);
const STEP: Duration = Duration::from_millis(100);
const MINUTE: Duration = Duration::from_secs(60);
/// Edits from this number on are other members'.
const FOREIGN: usize = 1 << 20;

fn id(number: usize) -> EditId {
    let mut id = [0; 28];
    id[..8].copy_from_slice(&(number as u64).to_be_bytes());
    EditId(id)
}

fn number(id: EditId) -> usize {
    id.created_us() as usize
}

/// Each of the member's edits follows the one before it, and may name another.
struct Scene {
    waits: Waits,
    now: Instant,
    /// When all the edits were written.
    written: Instant,
    names: Vec<Option<usize>>,
    /// The first edit is a join, without which the host would reject the others.
    begins_with_join: bool,
    /// The edit that the host puts off for a reason of its own.
    held: Option<usize>,
    /// The lost text that a seal holds.
    sealed: Option<usize>,
    /// What the client sends at each step, and whether unchained.
    client: BTreeMap<usize, bool>,
    saved: BTreeSet<usize>,
    order: Vec<usize>,
    stranded: BTreeSet<usize>,
    /// How many edits have been read from the disk.
    loads: usize,
    calls: usize,
}

impl Scene {
    fn new(names: impl IntoIterator<Item = Option<usize>>) -> Self {
        let names = Vec::from_iter(names);
        let now = Instant::now();
        Self {
            waits: Waits::default(),
            now,
            written: now,
            client: (0..names.len()).map(|it| (it, false)).collect(),
            names,
            begins_with_join: false,
            held: None,
            sealed: None,
            saved: BTreeSet::new(),
            order: Vec::new(),
            stranded: BTreeSet::new(),
            loads: 0,
            calls: 0,
        }
    }

    fn local(&self, edit: usize) -> Local {
        match edit >= FOREIGN || self.saved.contains(&edit) {
            true => Local::Other,
            false if self.stranded.contains(&edit) => Local::Refused,
            false if self.sealed == Some(edit) => Local::LostText,
            false => Local::Pending,
        }
    }

    fn answer(&mut self, edit: usize, is_unchained: bool) {
        let after = edit.checked_sub(1).filter(|_| !is_unchained);
        let mut needs = after.into_iter().chain(self.names[edit]);
        let (why, awaited) = match needs.find(|it| !self.saved.contains(it)) {
            Some(awaited) => (Wait::Waiting, Some(id(awaited))),
            None if self.sealed == Some(edit) => (Wait::Sealed, None),
            None if self.held == Some(edit) => (Wait::Suspended, None),
            None => {
                assert!(!self.begins_with_join || edit == 0 || self.saved.contains(&0));
                self.client.remove(&edit);
                self.saved.insert(edit);
                self.order.push(edit);
                return self.waits.end(self.now, GROUP, id(edit));
            }
        };
        let retry = Retry {
            why,
            delay_ms: 0,
            edit: awaited,
        };
        let pair = (GROUP, Did::of(&PublicKey([1; 32])));
        self.waits.hear(self.now, pair, id(edit), retry);
    }

    fn facts(&self, edit: usize) -> Facts {
        let joins = |edit| self.begins_with_join && edit == 0;
        Facts {
            id: id(edit),
            after: (edit.checked_sub(1)).map(|it| (id(it), self.local(it), joins(it))),
            names: Vec::from_iter(self.names[edit].map(|it| (id(it), self.local(it)))),
            unnamed: Awaited::Right,
            moves: joins(edit),
            joins: joins(edit),
            can_unchain: true,
            returns: false,
            is_stranded: self.stranded.contains(&edit),
            age: self.now - self.written,
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        for (edit, is_unchained) in self.client.clone() {
            self.answer(edit, is_unchained);
        }
        let unreviewed = self.waits.take_unreviewed(self.now).into_iter();
        let all = Vec::from_iter(unreviewed.map(|it| self.facts(number(it))));
        let named = all.iter().flat_map(|it| &it.names).map(|it| it.0);
        let is_missing =
            |it: &_| self.waits.misses_any(GROUP) && !self.saved.contains(&number(*it));
        let missing = named.filter(is_missing).collect();
        self.loads += all.len();
        for facts in all {
            self.waits.review(self.now, &facts, &missing);
        }
        for asked in self.waits.poll(self.now).into_values() {
            self.calls += 1;
            for id in asked {
                let saved = self.saved.contains(&number(id)).then_some(true);
                self.waits.polled(self.now, GROUP, id, saved);
            }
        }
        for (_, id) in self.waits.take_stopped() {
            self.client.remove(&number(id));
        }
        (self.stranded).extend(self.waits.take_stranded().into_iter().map(number));
        for (id, is_unchained) in self.waits.take_woken() {
            self.loads += 1;
            assert_eq!(self.client.insert(number(id), is_unchained), None);
        }
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }
}

#[test]
fn only_what_needs_a_lost_edit_is_stranded_and_the_rest_is_saved_in_order() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut scene = Scene::new((0..60).map(|edit| match rng.random_range(0..6) {
            0 | 1 => Some(FOREIGN + rng.random_range(0..5)),
            2 if edit > 0 => Some(rng.random_range(0..edit)),
            _ => None,
        }));
        let mut lost = BTreeSet::new();
        for (edit, name) in scene.names.iter().enumerate() {
            lost.extend(
                name.filter(|it| *it >= FOREIGN || lost.contains(it))
                    .map(|_| edit),
            );
        }
        let innocent = Vec::from_iter((0..60).filter(|it| !lost.contains(it)));
        scene.run(MINUTE / 6);
        assert_eq!(scene.order, innocent, "seed {seed}");
        scene.run(2 * MINUTE);
        assert_eq!(scene.stranded, lost, "seed {seed}");
        assert!(scene.client.is_empty());

        // No entry tells of their return, as when the member may not read the group.
        scene.saved.extend(FOREIGN..FOREIGN + 5);
        scene.run(MINUTE);
        assert_eq!(scene.order.len(), 60, "seed {seed}");
        assert!(scene.waits.waiters.is_empty() && scene.waits.next_due().is_none());
    }
}

#[test]
fn a_long_chain_of_replies_to_lost_posts_is_read_a_few_times_and_then_never() {
    const REPLIES: usize = 2000;
    let replies = (0..REPLIES).map(|it| Some(FOREIGN + it / 2));
    let mut scene = Scene::new(replies.chain([None; 20]));
    scene.run(Duration::from_secs(3));
    assert_eq!(scene.order.len(), 20);
    assert!(scene.loads < 3 * REPLIES, "{}", scene.loads);

    scene.run(60 * MINUTE);
    let before = (scene.loads, scene.calls);
    scene.run(60 * MINUTE);
    assert_eq!((scene.loads, scene.stranded.len()), (before.0, REPLIES));
    assert!(scene.calls - before.1 < 20, "{}", scene.calls - before.1);

    scene.saved.insert(FOREIGN + 7);
    scene.waits.end(scene.now, GROUP, id(FOREIGN + 7));
    scene.run(Duration::from_secs(2));
    assert_eq!(scene.order[20..], [14, 15]);
    assert!(scene.loads < before.0 + 10);
}

#[test]
fn nothing_passes_a_join_that_waits_for_its_invite() {
    let mut scene = Scene::new([Some(FOREIGN), Some(FOREIGN + 1), None, None]);
    scene.begins_with_join = true;
    scene.run(2 * MINUTE);
    assert_eq!(scene.stranded.len(), 4);
    scene.saved.insert(FOREIGN);
    scene.run(MINUTE);
    assert_eq!(scene.order, [0, 2, 3]);
}

#[test]
fn an_edit_that_waits_for_one_which_the_host_puts_off_is_not_lost() {
    let mut scene = Scene::new([Some(FOREIGN), None, Some(1), None]);
    scene.held = Some(1);
    scene.run(5 * MINUTE);
    assert_eq!(scene.stranded, [0].into());
    scene.held = None;
    scene.run(Duration::from_secs(2));
    assert_eq!(scene.order, [1, 2, 3]);
}

#[test]
fn an_edit_that_is_reviewed_while_the_one_it_names_is_being_tried_is_lost_with_that() {
    let (mut waits, mut now) = (Waits::default(), Instant::now());
    let wait = |waits: &mut Waits, now, edit, named: Option<usize>| {
        let retry = Retry {
            why: Wait::Waiting,
            delay_ms: 100,
            edit: named.map(id),
        };
        waits.hear(now, (GROUP, Did::of(&PublicKey([1; 32]))), id(edit), retry);
    };
    let review = |waits: &mut Waits, now| {
        for edit in waits.take_unreviewed(now) {
            let facts = Facts {
                age: Duration::ZERO,
                id: edit,
                after: None,
                names: Vec::from_iter((edit == id(1)).then_some((id(0), Local::Pending))),
                unnamed: Awaited::Right,
                moves: false,
                joins: false,
                can_unchain: true,
                returns: false,
                is_stranded: false,
            };
            waits.review(now, &facts, &BTreeSet::new());
        }
    };
    wait(&mut waits, now, 0, None);
    review(&mut waits, now + GRACE);
    now += 2 * PAUSES.0;
    waits.poll(now);
    wait(&mut waits, now, 1, Some(0));
    review(&mut waits, now + GRACE);
    for _ in 0..90 {
        now += Duration::from_secs(1);
        wait(&mut waits, now, 0, None);
        review(&mut waits, now + GRACE);
        for awaited in waits.poll(now + GRACE).into_values().flatten() {
            waits.polled(now + GRACE, GROUP, awaited, None);
        }
    }
    assert_eq!(waits.take_stranded(), [id(0), id(1)]);
}

#[test]
fn a_stranded_edit_is_sent_again_when_the_log_shows_another_devices_copy() {
    let mut scene = Scene::new([Some(FOREIGN)]);
    scene.run(2 * MINUTE);
    assert_eq!(scene.stranded.len(), 1);

    // A retracted reply needs no parent.
    scene.names[0] = None;
    let entry = Entry {
        seq: 9,
        time_ms: 0,
        id: id(0),
        author: Did::of(&PublicKey([1; 32])),
        effect: Effect::Abandon {
            edit: id(0),
            seal: None,
            note: None,
        },
    };
    scene.waits.see(scene.now, GROUP, &entry);
    scene.run(Duration::from_secs(1));
    assert_eq!(scene.order, [0]);
}

#[test]
fn a_scout_finds_what_no_poll_shows_and_wakes_its_queue() {
    let mut scene = Scene::new([Some(FOREIGN); 2]);
    scene.run(2 * MINUTE);
    scene.names = vec![None; 2];
    let key = (GROUP, Awaited::Edit(id(FOREIGN)));
    scene.waits.scout(scene.now, key);
    scene.run(Duration::from_secs(1));
    assert_eq!(scene.order, [0, 1]);
}

#[test]
fn the_client_is_told_of_an_edit_that_is_parked_for_a_missing_one() {
    let mut scene = Scene::new([Some(FOREIGN), None]);
    scene.run(2 * GRACE);
    let lacking = scene.waits.take_lacking().into_iter();
    assert!(lacking.map(|(_, it)| number(it)).eq([0]));
}

#[test]
fn a_strangers_join_is_stranded_though_the_client_is_slow_to_try_it_again() {
    let mut scene = Scene::new([Some(FOREIGN)]);
    scene.begins_with_join = true;
    let key = (GROUP, Awaited::Edit(id(FOREIGN)));
    for _ in 0..6 {
        scene.run(2 * PAUSES.0);
        scene.waits.scout(scene.now, key);
        let paused = std::mem::take(&mut scene.client);
        scene.run(2 * LINGER);
        scene.client = paused;
    }
    assert!(scene.stranded.contains(&0));
}

#[test]
fn the_client_is_told_of_an_edit_that_is_parked_for_a_joining_or_a_right() {
    let mut scene = Scene::new([None]);
    scene.client.clear();
    let retry = Retry {
        why: Wait::Waiting,
        delay_ms: 0,
        edit: None,
    };
    let pair = (GROUP, Did::of(&PublicKey([1; 32])));
    scene.waits.hear(scene.now, pair, id(0), retry);
    scene.run(2 * GRACE);
    assert_eq!(scene.waits.take_lacking(), [(pair, id(0))]);
}

#[test]
fn an_edit_is_stranded_though_the_link_keeps_breaking() {
    let mut scene = Scene::new([Some(FOREIGN)]);
    for _ in 0..10 {
        scene.run(PATIENCE / 2);
        scene.waits.reconnected(scene.now);
    }
    assert!(scene.stranded.contains(&0));
}

#[test]
fn an_edit_that_was_not_on_the_disk_for_its_review_gets_another() {
    let mut scene = Scene::new([Some(FOREIGN)]);
    scene.step();
    for id in scene.waits.take_unreviewed(scene.now + GRACE) {
        scene.waits.put_off(id);
    }
    scene.run(MINUTE);
    assert!(scene.stranded.contains(&0));
}

#[test]
fn an_edit_that_is_first_sent_behind_a_lost_one_does_not_wait_a_second_time() {
    let mut scene = Scene::new([Some(FOREIGN), None, None]);
    scene.begins_with_join = true;
    // The client holds it back until those before it are listed as lost.
    scene.client.remove(&2);
    scene.run(MINUTE);
    assert_eq!(scene.stranded, [0, 1].into());
    scene.client.insert(2, false);
    scene.run(MINUTE / 12);
    assert_eq!(scene.stranded, [0, 1, 2].into());
}

#[test]
fn an_edit_that_was_held_behind_a_lost_join_does_not_wait_anew_for_its_own_lost_post() {
    let mut scene = Scene::new([Some(FOREIGN), None, Some(FOREIGN + 1)]);
    scene.begins_with_join = true;
    scene.client.remove(&2);
    scene.run(MINUTE);
    assert_eq!(scene.stranded, [0, 1].into());
    scene.client.insert(2, false);
    scene.run(Duration::from_secs(2));
    assert_eq!(scene.stranded, [0, 1, 2].into());

    scene.saved.extend([FOREIGN, FOREIGN + 1]);
    scene.run(MINUTE);
    assert_eq!(scene.order, [0, 1, 2]);
}

#[test]
fn a_thread_with_a_member_who_cannot_read_returns_before_any_of_it_is_listed_as_lost() {
    let mut scene = Scene::new((0..40).map(|it| Some(FOREIGN + it)));
    scene.run(Duration::from_secs(5));
    for _ in 0..200 {
        // Each of the other member's replies waits for the one before it.
        scene.saved.insert(FOREIGN + scene.order.len());
        scene.step();
    }
    assert_eq!((scene.order.len(), scene.stranded.len()), (40, 0));
}

#[test]
fn a_lost_text_that_a_seal_holds_keeps_back_only_what_names_it() {
    for is_heard_late in [false, true] {
        let mut scene = Scene::new([None, Some(0), None, None]);
        scene.sealed = Some(0);
        if is_heard_late {
            scene.client.remove(&0);
            scene.run(4 * GRACE);
            scene.client.insert(0, false);
        }
        scene.run(MINUTE / 12);
        assert_eq!(scene.order, [2, 3]);
        scene.sealed = None;
        scene.run(GRACE);
        assert_eq!(scene.order, [2, 3, 0, 1]);
    }
}

#[test]
fn a_text_is_listed_as_lost_only_once_it_is_on_disk() {
    let (mut waits, now) = (Waits::default(), Instant::now());
    let pair = (GroupId([1; 20]), Did::of(&hearth_core::PublicKey([1; 32])));
    let [private, text] = [1, 2].map(|it| EditId([it; 28]));
    waits.staged.insert(text);
    waits.hold(now, pair, text, private);
    assert_eq!(waits.take_stranded(), []);
    waits.staged.remove(&text);
    waits.hold(now, pair, text, private);
    assert_eq!(waits.take_stranded(), [text]);
}

/// So it is with pins to one list.
#[test]
fn edits_that_the_client_holds_behind_each_other_are_lost_together() {
    let mut scene = Scene::new((0..4).map(|it| Some(FOREIGN + it)));
    scene.client.retain(|edit, _| *edit == 0);
    scene.run(PATIENCE - Duration::from_secs(1));
    assert!(scene.stranded.is_empty());
    for next in 1..4 {
        scene.run(Duration::from_secs(3));
        assert_eq!(scene.stranded.len(), next);
        scene.client.insert(next, true);
    }
    scene.run(Duration::from_secs(3));
    assert_eq!(scene.stranded.len(), 4);
}
