use std::ops::RangeInclusive;

use hearth_core::log::compact::{CompactFrame, Told};
use hearth_core::log::entry::Posted;
use hearth_core::log::frame::Outgoing;
use hearth_core::wire::{Outsider, ProblemCode, ServerMessage};
use hearth_core::{Cid, Effect, Entry, GroupId, PostAt, PublicKey, SecretKey, Standing, cbor};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::door::{Admitted, Doubt};
use crate::feed::keeping::KEEP_QUIET;
use crate::feed::shared::Filter;

const BODY: &[u8] = b"hello";
const AT: PostAt = PostAt {
    channel: 0,
    index: 0,
};

fn id(seq: Seq) -> EditId {
    EditId([seq as u8; 28])
}

fn did(number: u8) -> Did {
    Did::of(&PublicKey([number; 32]))
}

pub(crate) fn post() -> Effect {
    Effect::Post(Posted {
        at: AT,
        cid: Cid::of(BODY),
        size: BODY.len() as u32,
        parent: None,
    })
}

pub(crate) fn retraction(of: Seq) -> Effect {
    let (post, at) = (id(of), Some(AT));
    Effect::Retract { post, at }
}

fn ban(number: u8) -> Effect {
    Effect::Standing {
        hides_reactions: false,
        ends: Vec::new(),
        member: number.into(),
        did: did(number),
        from: Some(Standing::Active),
        to: Standing::Banned,
        hides: false,
        invite: None,
    }
}

pub(crate) fn entry(seq: Seq, effect: Effect) -> Entry {
    Entry {
        seq,
        time_ms: 0,
        id: id(seq),
        author: did(0),
        effect,
    }
}

/// The frame of `range`, with every post's body. Entry 1 is the first of `log`.
pub(crate) fn sealed(log: &[Effect], range: RangeInclusive<Seq>) -> Cleared<Frame> {
    let entry = |seq: Seq| entry(seq, log[seq as usize - 1].clone());
    let entries: Vec<_> = range.map(entry).map(|it| (cbor::encode(&it), it)).collect();
    let outgoing = entries.iter().map(|(bytes, entry)| Outgoing {
        seq: entry.seq,
        section: entry.section(),
        bytes,
        body: entry.content().map(|_| BODY),
    });
    let host = SecretKey::from_seed(&[1; 32]);
    Cleared::for_test(Frame::seal(GroupId([1; 20]), 1, outgoing, &host).unwrap())
}

fn push(buffer: &mut Buffer, log: &[Effect], range: RangeInclusive<Seq>) -> Result<(), Invalid> {
    let frame = sealed(log, range);
    let header = frame.header.unverified()?;
    let entries = frame.entries(&header, None)?;
    if let Some(frame) = buffer.prepare(&frame, &header, &entries, Instant::now())? {
        buffer.push(frame, &entries);
    }
    Ok(())
}

fn admitted_until(seq: Seq) -> Admitted {
    Exclusions::new(seq, true, None).admit(seq, None).unwrap()
}

/// The frame that a reader of everything is sent.
fn sent(shared: &SharedFrame) -> Frame {
    let message = shared.message(
        &Filter::new(None, true, false),
        admitted_until(shared.last),
        &mut Told::default(),
    );
    let message = ServerMessage::decode(&message.unwrap().bytes);
    let Ok(Some(ServerMessage::Frame(frame))) = message else {
        panic!("not a frame");
    };
    frame
}

/// The numbers of the bodies in it, which are the same in its compact form.
pub(in crate::feed) fn bodies_of(shared: &SharedFrame) -> Vec<Seq> {
    let frame = sent(shared);
    let header = frame.header.unverified().unwrap();
    let entries = frame.entries(&header, None).unwrap();
    let numbers = |entries: Vec<Incoming>| {
        Vec::from_iter(
            entries
                .iter()
                .filter_map(|it| it.body.map(|_| it.entry.seq)),
        )
    };
    let (filter, told) = (Filter::new(None, true, true), &mut Told::default());
    let message = shared
        .message(&filter, admitted_until(shared.last), told)
        .unwrap();
    let compact = CompactFrame::parse(&message.bytes).unwrap().unwrap();
    let plain = numbers(entries);
    assert_eq!(numbers(compact.skim().unwrap()), plain);
    plain
}

/// The numbers of the bodies that a reader at `cursor` is sent, up to the head.
fn bodies_after(buffer: &Buffer, mut cursor: Seq) -> Vec<Seq> {
    let mut numbers = Vec::new();
    while let Some(shared) = buffer.after(cursor) {
        let header = sent(shared).header.unverified().unwrap();
        assert!((header.first..=header.last).contains(&(cursor + 1)));
        numbers.extend(bodies_of(shared));
        cursor = header.last;
    }
    assert_eq!(cursor, buffer.head());
    numbers
}

#[test]
fn readers_with_the_same_filter_get_the_same_memory() {
    let mut buffer = Buffer::new(0, true, None);
    push(&mut buffer, &[post()], 1..=1).unwrap();
    let frame = buffer.after(0).unwrap();
    let memory = |channels: &[u16]| {
        frame
            .message(
                &Filter::new(Some(channels.into()), true, false),
                admitted_until(1),
                &mut Told::default(),
            )
            .unwrap()
            .bytes
    };
    assert_eq!(memory(&[0, 3]).as_ptr(), memory(&[3, 0, 0]).as_ptr());
    assert!(memory(&[3]).len() < memory(&[0]).len());
}

#[test]
fn a_frame_that_leaves_a_gap_is_refused() {
    let mut buffer = Buffer::new(0, true, None);
    assert!(push(&mut buffer, &[post(), post()], 2..=2).is_err());
    assert_eq!(buffer.head(), 0);
}

#[test]
fn a_retraction_of_a_post_that_is_not_the_signers_drops_nothing() {
    let (mut buffer, post_id) = (Buffer::new(0, true, None), id(1));
    let idle = Effect::Retract {
        post: post_id,
        at: None,
    };
    push(&mut buffer, &[post(), idle], 1..=2).unwrap();
    assert_eq!(bodies_after(&buffer, 0), [1]);
}

#[test]
fn however_frames_overlap_each_live_body_is_sent_once_and_no_retracted_one() {
    for seed in 0..50 {
        let (mut random, mut buffer) = (SmallRng::seed_from_u64(seed), Buffer::new(0, true, None));
        let (mut log, mut live) = (Vec::new(), Vec::new());
        while log.len() < 60 {
            let first = random.random_range(log.len().saturating_sub(4)..=log.len()) as Seq + 1;
            for _ in 0..random.random_range(1..5) {
                if live.is_empty() || random.random_bool(0.7) {
                    log.push(post());
                    live.push(log.len() as Seq);
                } else {
                    log.push(retraction(live.remove(random.random_range(0..live.len()))));
                }
            }
            push(&mut buffer, &log, first..=log.len() as Seq).unwrap();
            buffer.trim(random.random_range(2_000..20_000), Instant::now());
            let held = live.iter().copied().filter(|seq| *seq > buffer.base());
            assert_eq!(bodies_after(&buffer, buffer.base()), Vec::from_iter(held));
        }
        buffer.trim(usize::MAX, Instant::now() + KEEP_AT_MOST);
        assert_eq!((buffer.size_bytes(), buffer.bodies.len()), (0, 0));
    }
}

#[test]
fn a_reader_who_slept_through_a_ban_is_checked_again_even_after_it_is_forgotten() {
    let mut buffer = Buffer::new(0, false, None);
    push(&mut buffer, &[post(), ban(7), post()], 1..=3).unwrap();
    let admit = |buffer: &Buffer, checked, who| buffer.exclusions().admit(checked, Some(&did(who)));
    let ban = admit(&buffer, 1, 7).unwrap_err().0.unwrap();
    let mut refusal = ProblemCode::Forbidden.because("no member");
    assert_eq!((ban.seq(), ban.parting(1, None, &refusal)), (2, None));
    refusal.asker = Some(Box::new(Outsider {
        did: did(7),
        standing: Standing::Banned,
        since: 2,
    }));
    assert_eq!(ban.parting(1, None, &refusal), Some(admitted_until(2)));
    assert_eq!(admit(&buffer, 1, 8), Ok(admitted_until(3)));

    buffer.trim(0, Instant::now() + KEEP);
    assert_eq!(admit(&buffer, 1, 7), Err(Doubt(None)));
    assert_eq!(admit(&buffer, 2, 8), Ok(admitted_until(3)));
}

#[test]
fn a_frame_is_not_encoded_for_a_reader_who_may_not_have_all_of_it() {
    let mut buffer = Buffer::new(0, false, None);
    push(&mut buffer, &[post(), post()], 1..=2).unwrap();
    let (frame, everything) = (buffer.after(0).unwrap(), Filter::new(None, true, true));
    let told = &mut Told::default();
    assert!(frame.message(&everything, admitted_until(1), told).is_err());
    assert!(frame.message(&everything, admitted_until(2), told).is_ok());
}

#[test]
fn frames_stay_for_a_reader_who_is_behind_but_not_for_one_who_has_stopped() {
    let (mut buffer, log) = (Buffer::new(0, true, None), [post(), post(), post()]);
    (1..=3).for_each(|seq| push(&mut buffer, &log, seq..=seq).unwrap());
    let start = Instant::now();
    buffer.after(1);
    buffer.trim(usize::MAX, start + KEEP);
    assert_eq!(buffer.base(), 1);
    buffer.trim(usize::MAX, start + 2 * KEEP);
    assert_eq!(buffer.base(), 3);
}

#[test]
fn a_relay_keeps_a_busy_groups_frames_for_half_a_minute_though_nobody_takes_them() {
    let (mut buffer, start) = (Buffer::new(0, true, None), Instant::now());
    buffer.keeping.is_relay = true;
    let log = vec![post(); 1000];
    let frame = sealed(&log, 1..=1000);
    let count = 2 * QUIET_BYTES / crate::feed::shared::size_bytes_of(&frame);
    for last in 1..=count as Seq {
        buffer.push(SharedFrame::new(frame.clone(), None, last, start), &[]);
    }
    buffer.trim(usize::MAX, start + KEEP_AT_MOST - Duration::from_secs(1));
    assert_eq!(buffer.base(), 0);
    buffer.trim(usize::MAX, start + KEEP_AT_MOST);
    assert!(buffer.base() > 0 && buffer.size_bytes() <= QUIET_BYTES);
}

#[test]
fn a_revision_takes_the_earlier_version_out_of_a_waiting_frame() {
    let (cid, size) = (Cid::of(BODY), BODY.len() as u32);
    let revised = hearth_core::log::entry::Revised {
        at: AT,
        post: id(1),
        cid,
        size,
    };
    let (log, mut buffer) = (
        [post(), post(), Effect::Revise(revised)],
        Buffer::new(0, true, None),
    );
    push(&mut buffer, &log, 1..=2).unwrap();
    push(&mut buffer, &log, 3..=3).unwrap();
    let bodies = buffer.frames.iter().flat_map(|it| bodies_of(&it.frame));
    assert_eq!(Vec::from_iter(bodies), [2, 3]);
}

#[test]
fn a_relay_keeps_a_quiet_groups_frames_and_their_texts_only_while_it_would_hear_of_their_end() {
    let (mut buffer, start) = (Buffer::new(0, true, None), Instant::now());
    (buffer.keeping.is_relay, buffer.keeping.unbroken_since) = (true, Some(start));
    let log = [post(), post(), retraction(1)];
    push(&mut buffer, &log, 1..=2).unwrap();
    buffer.trim(usize::MAX, start + KEEP_QUIET / 2);
    assert_eq!(bodies_after(&buffer, 0), [1, 2]);
    push(&mut buffer, &log, 3..=3).unwrap();
    assert_eq!(bodies_after(&buffer, 0), [2]);

    // A purge may have fallen between two subscriptions.
    buffer.keeping.unbroken_since = Some(start + KEEP_QUIET / 2);
    buffer.trim(usize::MAX, start + KEEP_QUIET / 2);
    assert_eq!((bodies_after(&buffer, 0), buffer.base()), (vec![], 0));
    buffer.trim(usize::MAX, Instant::now() + KEEP_QUIET);
    assert_eq!((buffer.size_bytes(), buffer.bodies.len()), (0, 0));
}

#[test]
fn late_readers_of_an_old_frame_share_one_message_until_a_body_leaves_it() {
    let (mut buffer, log) = (Buffer::new(0, true, None), [post(), post(), retraction(1)]);
    buffer.keeping.is_relay = true;
    buffer.keeping.unbroken_since = Some(Instant::now());
    push(&mut buffer, &log, 1..=2).unwrap();
    buffer.trim(usize::MAX, Instant::now() + 2 * KEEP_AT_MOST);
    let (frame, filter) = (buffer.after(0).unwrap(), Filter::new(None, true, true));
    assert!(Arc::ptr_eq(&frame.form(&filter), &frame.form(&filter)));
    push(&mut buffer, &log, 3..=3).unwrap();
    assert_eq!(bodies_after(&buffer, 0), [2]);
}
