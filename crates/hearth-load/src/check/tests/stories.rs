//! Each story bends one thing in a true history, and names the property that must then fail.

use hearth_core::wire::PostStatus;
use hearth_core::{Cid, Content, Effect, Hash, Reason, Rejection};

use super::*;
use crate::check::record::Event;
use crate::check::{Outage, Property, Trail};

const SECOND: i64 = 1_000_000;
const FIRST: PostAt = PostAt {
    channel: 0,
    index: 0,
};

/// The log: 1 founding, 2 channel, 3 Bob joins, 4 and 5 Bob posts, 6 he retracts 4, 7 he is banned.
/// He then posts again, and is rejected.
struct Story {
    world: World,
    channel: EditId,
    posts: [EditId; 2],
    rejected: EditId,
}

fn post(channel: EditId, text: &[u8]) -> Action {
    Action::Post {
        channel,
        content: Content::of(text),
        parent: None,
    }
}

fn story() -> Story {
    let (alice, bob) = (member(1), member(2));
    let mut world = World::new(&alice);
    let name = "general".into();
    let channel = world.write(&alice, Action::CreateChannel { name });
    world.write(&bob, Action::Join { invitation: None });
    let posts = [b"one", b"two"].map(|text| world.write(&bob, post(channel, text)));
    world.write(&bob, Action::Retract { post: posts[0] });
    let (member, on) = (bob.author, true);
    world.write(&alice, Action::Ban { member, on });
    let rejected = world.write(&bob, post(channel, b"three"));
    Story {
        world,
        channel,
        posts,
        rejected,
    }
}

impl Story {
    /// Changes every node's log alike, and numbers it afresh.
    fn rewrite(&mut self, change: impl Fn(&mut Vec<Entry>)) {
        let log = &mut self.world.ledger.entries;
        change(log);
        for (entry, seq) in log.iter_mut().zip(1..) {
            (entry.seq, entry.time_ms) = (seq, seq);
        }
    }

    fn forget_answer(&mut self, edit: EditId) {
        let told = |event: &Event| matches!(event, Event::Answered { id, .. } if *id == edit);
        self.world.records.retain(|record| !told(&record.event));
    }

    fn answer(&mut self, edit: EditId, verdict: Verdict) {
        let record = Record::answered(self.world.group, edit, verdict, self.world.now_us + 1);
        self.world.records.push(record);
    }

    fn reject_instead(&mut self, reason: Reason, cause: Option<Seq>) {
        self.forget_answer(self.rejected);
        self.answer(
            self.rejected,
            Verdict::Rejected(Rejection { reason, cause }),
        );
    }

    fn read(&mut self, numbers: &[usize]) {
        let mut trail = Trail::new(self.world.group, 1);
        for seq in numbers {
            trail.entry(&self.world.ledger.entries[seq - 1]);
        }
        self.world.records.push(trail.take());
    }

    fn show(&mut self, view: View) {
        let record = Record::viewed(self.world.group, view);
        self.world.records.push(record);
    }

    fn report(&self) -> Report {
        self.world.check(&self.world.logs(), &Conditions::default())
    }

    #[track_caller]
    fn breaks(&self, property: Property) {
        let report = self.report();
        assert!(report.broken.contains_key(&property), "{report}");
    }

    #[track_caller]
    fn breaks_only(&self, property: Property) {
        assert_only(&self.report(), property);
    }
}

#[track_caller]
fn assert_only(report: &Report, property: Property) {
    assert!(report.broken.keys().eq([&property]), "{report}");
}

#[test]
fn a_true_history_holds() {
    let mut story = story();
    story.read(&[1, 2, 3, 4, 5, 6, 7]);
    let posts = [0, 1].map(|index| {
        story
            .world
            .shown(PostAt { index, ..FIRST }, &[b"two".into()])
    });
    assert_eq!(posts[1].status, PostStatus::Available);
    story.show(story.world.view(posts.into()));
    let report = story.report();
    assert!(report.holds(), "{report}");
    let counts = (
        report.entries,
        report.rejections,
        report.readers,
        report.views,
    );
    assert_eq!(counts, (7, 1, 1, 1));
}

#[test]
fn a_lost_entry_is_caught() {
    let mut story = story();
    story.rewrite(|log| drop(log.remove(4)));
    story.breaks(Property::SavedMeansNumbered);
}

#[test]
fn a_lost_tail_is_caught() {
    let mut story = story();
    story.world.write(&member(1), post(story.channel, b"last"));
    story.rewrite(|log| log.truncate(7));
    story.breaks_only(Property::SavedMeansNumbered);
}

#[test]
fn a_repeated_entry_is_caught() {
    let mut story = story();
    story.rewrite(|log| log.push(log[4].clone()));
    story.breaks(Property::OneVerdict);
}

#[test]
fn reordered_entries_are_caught() {
    let mut story = story();
    story.rewrite(|log| log.swap(5, 6));
    story.breaks(Property::SavedMeansNumbered);
}

#[test]
fn an_entry_ahead_of_one_saved_before_it_was_sent_is_caught() {
    let mut story = story();
    let twins = [(); 2].map(|()| story.world.write(&member(1), post(story.channel, b"same")));
    for (id, seq) in [(twins[0], 9), (twins[1], 8)] {
        story.world.ledger.entries[seq as usize - 1].id = id;
        for record in &mut story.world.records {
            if let Event::Answered {
                id: told, verdict, ..
            } = &mut record.event
                && *told == id
            {
                *verdict = Verdict::Saved(seq).into();
            }
        }
    }
    story.breaks_only(Property::Order);
}

#[test]
fn a_retry_that_gets_a_new_number_is_caught() {
    let mut story = story();
    story.answer(story.posts[1], Verdict::Saved(8));
    story.breaks_only(Property::OneVerdict);
}

#[test]
fn a_gap_in_the_numbers_is_caught() {
    let mut story = story();
    story.world.ledger.entries[6].seq = 8;
    story.breaks(Property::OneLog);
}

#[test]
fn a_node_that_differs_or_lags_is_caught() {
    let changes: [fn(&mut Vec<Entry>); 2] = [|log| log[3].time_ms += 1, |log| log.truncate(6)];
    for change in changes {
        let world = story().world;
        let mut logs = world.logs();
        change(&mut logs.0[2]);
        assert_only(
            &world.check(&logs, &Conditions::default()),
            Property::OneLog,
        );
    }
}

#[test]
fn an_entry_that_nobody_sent_is_caught() {
    let mut story = story();
    story.rewrite(|log| {
        let id = EditId([9; 28]);
        log.push(Entry {
            id,
            ..log[4].clone()
        });
    });
    story.breaks_only(Property::Rules);
}

#[test]
fn a_wrong_effect_is_caught() {
    let mut story = story();
    let post = story.posts[0];
    story.rewrite(|log| log[5].effect = Effect::Retract { post, at: None });
    story.breaks_only(Property::Rules);
}

#[test]
fn a_post_by_a_banned_member_is_caught() {
    let mut story = story();
    let id = story.rejected;
    story.rewrite(|log| {
        let mut entry = Entry {
            id,
            ..log[4].clone()
        };
        if let Effect::Post(posted) = &mut entry.effect {
            (posted.at.index, posted.cid, posted.size) = (2, Cid::of(b"three"), 5);
        }
        log.push(entry);
    });
    story.breaks(Property::OneVerdict);
    story.forget_answer(id);
    story.answer(id, Verdict::Saved(8));
    story.breaks_only(Property::Rules);
}

#[test]
fn an_edit_that_overtakes_its_after_is_caught() {
    let (mut story, alice) = (story(), member(1));
    let world = &mut story.world;
    let first = world.draft(&alice, post(story.channel, b"same"), None, 1);
    let second = world.draft(&alice, post(story.channel, b"same"), Some(first.id), 2);
    world.submit(&alice, &[&first, &second]);
    for (id, seq) in [(second.id, 8), (first.id, 9)] {
        story.world.ledger.entries[seq as usize - 1].id = id;
        story.forget_answer(id);
        story.answer(id, Verdict::Saved(seq));
    }
    story.breaks_only(Property::Order);
}

/// Alice writes a post, a reaction and a third edit, each after the one before. The host decides the
/// third ahead of the reaction.
#[derive(Clone, Copy, Debug, Default)]
struct Overtaking {
    /// Whether the reaction is to her own post.
    is_own: bool,
    /// Whether it was written only after the post that it names was answered.
    is_late: bool,
    /// Whether her client does not say that it freed the third.
    is_silent: bool,
    /// Whether the third is decided ahead of her post too.
    passes_both: bool,
    /// Whether the third is rejected, for a reason that held only until her post.
    is_rejected: bool,
}

impl Overtaking {
    fn story(self) -> Story {
        let (mut story, alice) = (story(), member(1));
        let (world, channel) = (&mut story.world, story.channel);
        let own = world.write(&alice, post(channel, b"own"));
        let react = |post, on| Action::React {
            post,
            emoji: "+".into(),
            on,
        };
        let (earliest, last) = match self.is_rejected {
            true => (react(own, true), react(own, false)),
            false => (post(channel, b"first"), post(channel, b"freed")),
        };
        let first = world.draft(&alice, earliest, None, 1);
        let reaction = react(if self.is_own { own } else { story.posts[1] }, true);
        // The host decides them as edits with no `after`, and the record has them chained.
        let second = world.draft(&alice, reaction.clone(), None, 2);
        let third = world.draft(&alice, last.clone(), None, 3);
        let (group, key, now_us) = (world.group, alice.key.public(), world.now_us);
        match self.passes_both {
            true => world.submit(&alice, &[&third]),
            false => world.submit(&alice, &[&first, &third]),
        };
        world.submit(&alice, &[&first, &second][usize::from(!self.passes_both)..]);
        let second_us = if self.is_late { now_us } else { 0 };
        for (id, action, after, at_us) in [
            (second.id, reaction, first.id, second_us),
            (third.id, last, second.id, now_us),
        ] {
            let draft = Draft {
                id,
                ..world.draft(&alice, action, Some(after), 2)
            };
            (world.records).push(Record::sent(group, &alice.author, &key, &draft, at_us));
        }
        if !self.is_silent {
            world.records.push(Record::unchained(group, third.id));
        }
        story
    }
}

#[test]
fn an_edit_may_pass_only_a_link_that_raced_and_only_if_its_client_freed_it() {
    let freed = Overtaking::default();
    assert!(freed.story().report().holds(), "{}", freed.story().report());
    let changes: [fn(&mut Overtaking); 4] = [
        |it| it.is_own = true,
        |it| it.is_late = true,
        |it| it.is_silent = true,
        |it| it.passes_both = true,
    ];
    for change in changes {
        let mut wrong = freed;
        change(&mut wrong);
        wrong.story().breaks_only(Property::Order);
    }
}

#[test]
fn the_rejection_of_a_freed_edit_must_be_true_after_the_rest_of_its_chain() {
    let early = Overtaking {
        is_rejected: true,
        passes_both: true,
        ..Overtaking::default()
    };
    early.story().breaks_only(Property::TrueReasons);
}

#[test]
fn an_edit_with_no_verdict_is_caught_unless_it_was_dropped() {
    let mut story = story();
    story.forget_answer(story.rejected);
    story.breaks_only(Property::OneVerdict);
    let dropped = Record::dropped(story.world.group, story.rejected);
    story.world.records.push(dropped);
    assert!(story.report().holds());
}

#[test]
fn a_false_reason_or_cause_is_caught() {
    let lies = [
        (Reason::ChannelClosed, None),
        (Reason::Banned, Some(6)),
        (Reason::Banned, None),
        (Reason::Banned, Some(8)),
    ];
    for (reason, cause) in lies {
        let mut story = story();
        story.reject_instead(reason, cause);
        story.breaks_only(Property::TrueReasons);
    }
}

#[test]
fn a_reason_that_was_true_only_before_the_edit_was_sent_is_caught() {
    let mut story = story();
    story.reject_instead(Reason::NotMember, None);
    story.breaks_only(Property::TrueReasons);

    // Clocks this far apart cannot show that Bob had joined by then.
    let loose = Conditions {
        clock_error_us: SECOND,
        ..Conditions::default()
    };
    assert!(story.world.check(&story.world.logs(), &loose).holds());
}

#[test]
fn a_reader_that_skips_repeats_or_swaps_is_caught() {
    for numbers in [&[1, 2, 4][..], &[1, 2, 2, 3], &[1, 3, 2, 4], &[2, 3]] {
        let mut story = story();
        story.read(numbers);
        story.breaks_only(Property::OneLog);
    }
}

#[test]
fn a_reader_of_another_log_is_caught() {
    let mut story = story();
    let true_id = std::mem::replace(&mut story.world.ledger.entries[2].id, EditId([9; 28]));
    story.read(&[1, 2, 3, 4]);
    story.world.ledger.entries[2].id = true_id;
    story.breaks_only(Property::OneLog);
}

#[test]
fn a_reader_may_jump_forward_but_not_back_or_past_the_end() {
    for (to, holds) in [(6, true), (2, false), (8, false)] {
        let mut story = story();
        let mut trail = Trail::new(story.world.group, 1);
        trail.range(0, 3);
        trail.jump(to);
        story.world.records.push(trail.take());
        assert_eq!(story.report().holds(), holds);
    }
}

#[test]
fn a_revived_post_is_caught() {
    for (seq, holds) in [(5, true), (6, false), (7, false)] {
        let mut story = story();
        let post = ShownPost {
            id: story.posts[0],
            status: PostStatus::Available,
            body: Some(Cid::of(b"one")),
        };
        story.show(View {
            seq,
            ..story.world.view(vec![post])
        });
        match holds {
            true => assert!(story.report().holds()),
            false => story.breaks_only(Property::RetractionWorks),
        }
    }
}

#[test]
fn a_wrong_body_is_caught() {
    let mut story = story();
    story.show(story.world.view(vec![ShownPost {
        id: story.posts[1],
        status: PostStatus::Available,
        body: Some(Cid::of(b"one")),
    }]));
    story.breaks_only(Property::ViewsAgree);
}

#[test]
fn a_view_that_lags_must_say_stale_after_ten_seconds() {
    for (at_s, stale, holds) in [(9, false, true), (11, true, true), (11, false, false)] {
        let mut story = story();
        story.show(View {
            at_us: at_s * SECOND,
            seq: 5,
            stale,
            ..View::default()
        });
        match holds {
            true => assert!(story.report().holds()),
            false => story.breaks_only(Property::Freshness),
        }
    }
}

#[test]
fn settled_views_must_be_at_the_end_with_one_root() {
    for (seq, root) in [(6, 1), (7, 2)] {
        let mut story = story();
        for (seq, root) in [(7, 1), (seq, root)] {
            story.show(View {
                seq,
                root: Some(Hash([root; 32])),
                settled: true,
                ..View::default()
            });
        }
        story.breaks_only(Property::ViewsAgree);
    }
}

fn outage(from_us: i64, to_us: i64) -> Conditions {
    Conditions {
        unsettled: false,
        stopped: false,
        clock_error_us: 0,
        outages: vec![Outage {
            groups: None,
            from_us,
            to_us,
        }],
    }
}

#[test]
fn an_acknowledgment_without_a_majority_is_caught() {
    let world = story().world;
    let report = world.check(&world.logs(), &outage(3500, 4500));
    assert_only(&report, Property::NoMajorityNoWrites);
}

#[test]
fn a_view_that_stays_fresh_without_a_majority_is_caught() {
    let mut story = story();
    story.show(View {
        at_us: 12 * SECOND,
        ..story.world.view(Vec::new())
    });
    let world = story.world;
    let report = world.check(&world.logs(), &outage(SECOND, 20 * SECOND));
    assert_only(&report, Property::Freshness);
}

#[test]
fn a_run_that_does_not_settle_still_owes_every_verdict() {
    let unsettled = Conditions {
        unsettled: true,
        ..Conditions::default()
    };
    let mut story = story();
    story.forget_answer(story.rejected);
    let report = story.world.check(&story.world.logs(), &unsettled);
    assert_only(&report, Property::OneVerdict);
}

#[test]
fn a_stopped_run_needs_no_verdicts_and_is_checked_as_far_as_its_records_go() {
    let unsettled = Conditions {
        stopped: true,
        unsettled: true,
        ..Conditions::default()
    };
    let mut story = story();
    story.forget_answer(story.rejected);
    let mut logs = story.world.logs();
    logs.0[2].pop();
    assert!(story.world.check(&logs, &unsettled).holds());
    logs.0[1][3].time_ms += 1;
    assert_only(&story.world.check(&logs, &unsettled), Property::OneLog);

    // The worker that sent entry 5 is lost, with its records.
    let lost = story.posts[1];
    story.forget_answer(lost);
    let is_lost = |event: &Event| matches!(event, Event::Sent(sent) if sent.id == lost);
    (story.world.records).retain(|record| !is_lost(&record.event));
    story.breaks(Property::Rules);
    let report = story.world.check(&story.world.logs(), &unsettled);
    assert!(report.holds() && report.unmodelled_entries == 3, "{report}");

    story.rewrite(|log| drop(log.pop()));
    let report = story.world.check(&story.world.logs(), &unsettled);
    assert_only(&report, Property::SavedMeansNumbered);
}

#[test]
fn a_stopped_run_may_lack_the_rejection_that_another_depends_on() {
    let (mut story, on) = (story(), true);
    let (post, emoji) = (story.rejected, "👍".into());
    story
        .world
        .write(&member(1), Action::React { post, emoji, on });
    story.forget_answer(post);
    story.breaks(Property::TrueReasons);
    let unsettled = Conditions {
        stopped: true,
        unsettled: true,
        ..Conditions::default()
    };
    let report = story.world.check(&story.world.logs(), &unsettled);
    assert!(report.holds() && report.rejections == 0, "{report}");
}

#[test]
fn a_text_may_be_rejected_only_for_a_guard_of_its_own_that_leaves_a_reader_in() {
    let (alice, bob, eve) = (member(1), member(2), member(3));
    // Only the first is true.
    for (is_named, is_private, is_in) in [
        (true, true, true),
        (false, true, true),
        (true, false, true),
        (true, true, false),
    ] {
        let mut world = World::new(&alice);
        let name = "general".into();
        let channel = world.write(&alice, Action::CreateChannel { name });
        for joiner in [&bob, &eve] {
            world.write(joiner, Action::Join { invitation: None });
        }
        let ban = Action::Ban {
            member: eve.author,
            on: true,
        };
        let guard = world.write(&bob, ban.clone());
        if is_private {
            let (replaces, profile) = (
                world.founding,
                Profile {
                    public: false,
                    ..profile(true)
                },
            );
            world.write(
                &alice,
                Action::SetProfile {
                    replaces,
                    profile,
                    saw: None,
                    shuts: false,
                },
            );
        }
        if !is_in {
            world.write(&alice, ban);
        }
        let (group, at_us) = (world.group, world.now_us + SECOND);
        let text = world.draft(&bob, post(channel, b"about Eve"), None, at_us as u64);
        let (reason, cause) = (Reason::DependencyRejected, None);
        let verdict = Verdict::Rejected(Rejection { reason, cause });
        world.records.extend([
            Record::sent(group, &bob.author, &bob.key.public(), &text, at_us),
            Record::answered(group, text.id, verdict, at_us + 1),
        ]);
        (world.records).extend(is_named.then(|| Record::guarded(group, text.id, &[guard])));
        let report = world.check(&world.logs(), &Conditions::default());
        match is_named && is_private && is_in {
            true => assert!(report.holds(), "{report}"),
            false => assert_only(&report, Property::TrueReasons),
        }
    }
}

/// Checks that the history holds, and that it fails if an edit that is written a second later is rejected so.
fn assert_true_until(mut world: World, by: &Device, action: Action, reason: Reason) {
    let report = world.check(&world.logs(), &Conditions::default());
    assert!(report.holds(), "{report}");
    let (group, at_us) = (world.group, world.now_us + SECOND);
    let edit = world.draft(by, action, None, at_us as u64);
    let verdict = Verdict::Rejected(Rejection {
        reason,
        cause: None,
    });
    world.records.extend([
        Record::sent(group, &by.author, &by.key.public(), &edit, at_us),
        Record::answered(group, edit.id, verdict, at_us + 1),
    ]);
    let report = world.check(&world.logs(), &Conditions::default());
    assert_only(&report, Property::TrueReasons);
}

#[test]
fn a_device_that_has_been_told_of_a_failure_may_have_no_later_text_rejected_for_it() {
    let (alice, bob, phone) = (member(1), member(2), Device::granted(&key(2), key(9)));
    let (mut world, name) = (World::new(&alice), "general".into());
    let channel = world.write(&alice, Action::CreateChannel { name });
    world.write(&bob, Action::Join { invitation: None });
    let (replaces, profile) = (
        world.founding,
        Profile {
            public: false,
            ..profile(true)
        },
    );
    world.write(
        &bob,
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    );
    world.write(&phone, post(channel, b"unaware"));
    world.write(&alice, post(channel, b"meanwhile"));
    assert_eq!(world.ledger.head(), 4);
    assert_true_until(
        world,
        &phone,
        post(channel, b"aware"),
        Reason::DependencyRejected,
    );
}

#[test]
fn an_unban_may_meet_a_conflict_only_if_it_was_queued_and_lifts_anothers_ban() {
    let (alice, bob) = (member(1), member(2));
    let ban = |on| Action::Ban {
        member: member(3).author,
        on,
    };
    let mut world = World::new(&alice);
    world.write(&alice, ban(true));
    world.write(&alice, ban(true));
    assert_true_until(world, &alice, ban(false), Reason::Conflict);

    let mut world = World::new(&alice);
    world.write(&bob, Action::Join { invitation: None });
    world.write(&alice, ban(true));
    world.write(&alice, Action::HandOver { member: bob.author });
    let queued = [true, false].map(|on| world.draft(&bob, ban(on), None, world.now_us as u64));
    world.submit(&bob, &queued.each_ref());
    world.write(
        &bob,
        Action::CreateChannel {
            name: "meanwhile".into(),
        },
    );
    assert_eq!(world.ledger.head(), 5);
    assert_true_until(world, &bob, ban(false), Reason::Conflict);
}
