//! Leaders that die, freeze, are cut off, stall or leave. Times are virtual, so they are exact.

use hearth_replica::consensus::Report;

use super::*;

fn led_by(cluster: &Cluster, id: NodeId) -> usize {
    cluster
        .shards()
        .filter(|shard| leader(cluster, B, *shard) == Some(id))
        .count()
}

/// The longest that a write through B waits after `fault`, over several seeds and both sizes.
fn longest_wait_ms(fault: impl Fn(&mut Cluster)) -> u64 {
    let wait_ms = |seed: u64| {
        let mut cluster = Cluster::new(Settings::small(3 + 2 * (seed % 2) as u16), seed);
        write_many(&mut cluster, B, 1 + seed as usize);
        cluster.propose(A, SHARD, "under way".into());
        cluster.wait(seed % 5);
        fault(&mut cluster);
        let since_ms = cluster.now_ms();
        write(&mut cluster, B);
        let wait_ms = cluster.now_ms() - since_ms;
        converge(&mut cluster);
        wait_ms
    };
    (0..40).map(wait_ms).max().unwrap()
}

#[test]
fn a_killed_leader_is_replaced_at_once() {
    assert!(longest_wait_ms(|cluster| cluster.kill(A)) <= 200);
}

#[test]
fn a_silent_leader_is_replaced_within_half_a_second() {
    assert!(longest_wait_ms(|cluster| cluster.pause(A, 60_000)) <= 500);
    assert!(longest_wait_ms(|cluster| cluster.isolate(A)) <= 500);
    assert!(longest_wait_ms(|cluster| cluster.cut_power(A)) <= 500);
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let deafen =
        |cluster: &mut Cluster| cluster.ids().into_iter().for_each(|id| cluster.cut(id, A));
    assert!(longest_wait_ms(deafen) <= 1_400);
}

#[test]
fn a_leader_with_a_stalled_disk_gives_up() {
    assert!(longest_wait_ms(|cluster| cluster.stall_disk(A, 60_000)) <= 1_500);
}

#[test]
fn a_leader_that_wakes_from_a_freeze_confirms_nothing_old() {
    with_3_and_5(|cluster| {
        cluster.pause(A, 60_000);
        let index = write(cluster, B);
        cluster.wait(58_000);
        cluster.isolate(A);
        assert_eq!(read(cluster, A), Outcome::Refused(Refusal::NoMajority));
        cluster.mend_cuts();
        assert!(matches!(read(cluster, A), Outcome::At(at) if at >= index));
    });
}

#[test]
fn a_followers_read_is_confirmed_over_lines_that_are_all_slow() {
    let mut cluster = cluster(3);
    for (from, to) in [(A, B), (B, C), (C, A)] {
        cluster.set_lag_ms(from, to, 600);
        cluster.set_lag_ms(to, from, 600);
    }
    cluster.wait(30_000);
    let index = write(&mut cluster, B);
    for id in [A, B, C] {
        assert!(matches!(read(&mut cluster, id), Outcome::At(at) if at >= index));
    }
}

#[test]
fn a_leader_without_a_majority_refuses_writes_until_one_returns() {
    let mut cluster = cluster(3);
    cluster.kill(B);
    cluster.kill(C);
    assert_eq!(
        try_write(&mut cluster, A),
        Outcome::Refused(Refusal::Unknown)
    );
    assert_stopped(&mut cluster, &[A]);
    assert!(answers(&cluster, A));
    cluster.start(C);
    write(&mut cluster, A);
}

#[test]
fn a_graceful_stop_hands_over_first_and_the_shards_come_back() {
    let mut cluster = Cluster::new(
        Settings {
            shards: 64,
            ..Settings::small(3)
        },
        1,
    );
    cluster.wait(1_000);
    assert_eq!([A, B, C].map(|id| led_by(&cluster, id)), [22, 21, 21]);
    cluster.consensus(A).unwrap().hand_over();
    let took_ms = cluster.wait_until("it has handed over", |c| {
        c.view(A).unwrap().has_handed_over()
    });
    assert!(took_ms <= 20);
    cluster.kill(A);
    cluster.wait(20);
    assert!(led_by(&cluster, B) >= 28 && led_by(&cluster, C) >= 28);
    assert_eq!(led_by(&cluster, B) + led_by(&cluster, C), 64);
    cluster.start(A);
    cluster.wait_until("the leaders are spread again", |cluster| {
        led_by(cluster, A) == 22
    });
}

#[test]
fn load_slow_disks_clock_jumps_and_one_followers_troubles_cause_no_election() {
    with_3_and_5(|cluster| {
        cluster.wait(1_000);
        let term = status(cluster, A).term;
        for id in cluster.ids() {
            cluster.set_sync_ms(id, 600);
        }
        for round in 0..20_000 {
            cluster.propose(A, SHARD, vec![0; 200].into());
            match round % 4_000 {
                0 => cluster.jump_clock(B, 3_600_000),
                500 => cluster.jump_clock(A, -3_600_000),
                1_000 => cluster.reconnect(A, C),
                1_500 => cluster.isolate(C),
                3_500 => cluster.mend_cuts(),
                _ => cluster.step(),
            }
        }
        assert_eq!(
            (leader(cluster, B, SHARD), status(cluster, B).term),
            (Some(A), term)
        );
    });
}

#[test]
fn a_node_that_keeps_freezing_leads_nothing_until_it_has_stopped() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        let own = led_by(cluster, A);
        for round in 0..40 {
            cluster.pause(A, 400);
            cluster.wait(499);
            let is_slow = |id| cluster.view(id).unwrap().is_slower_than_others();
            assert!(round < 5 || led_by(cluster, A) == 0 && is_slow(A) && !is_slow(B));
        }
        cluster.wait(6_000);
        assert_eq!(led_by(cluster, A), own);
    });
}

#[test]
fn a_far_and_jittery_link_causes_no_election() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        let term = status(cluster, A).term;
        cluster.set_weather(Weather {
            delay_ms: 140,
            ..Weather::FAIR
        });
        cluster.wait(120_000);
        assert_eq!(status(cluster, B).term, term);
    });
}

/// Slows each line to what `lag_ms` gives for it, so gently that none falls silent.
fn slow_down(cluster: &mut Cluster, lag_ms: impl Fn(NodeId, NodeId) -> u64) {
    slow_down_from(cluster, 0, lag_ms, |_| {});
}

/// The same for lines that take `least_ms` already. Calls `watch` after each step.
fn slow_down_from(
    cluster: &mut Cluster,
    least_ms: u64,
    lag_ms: impl Fn(NodeId, NodeId) -> u64,
    mut watch: impl FnMut(&Cluster),
) {
    for step in 1..=100 {
        for from in cluster.ids() {
            for to in cluster.ids() {
                cluster.set_lag_ms(from, to, least_ms.max(lag_ms(from, to) * step / 100));
            }
        }
        cluster.wait(100);
        watch(cluster);
    }
}

#[test]
fn a_leader_behind_a_slow_line_gives_way_once_and_leads_again_when_that_is_mended() {
    for (out_ms, in_ms) in [
        (250, 250),
        (600, 600),
        (3_000, 3_000),
        (0, 7_000),
        (7_000, 0),
    ] {
        with_3_and_5(|cluster| {
            cluster.wait(3_000);
            // Of five, the next in line is as far away.
            let count = cluster.ids().len();
            let is_far = |id| id == A || id == B && count == 5;
            slow_down(cluster, |from, to| match (is_far(from), is_far(to)) {
                (true, false) => out_ms,
                (false, true) => in_ms,
                _ => 0,
            });
            cluster.wait(8_000);
            let term = status(cluster, C).term;
            for _ in 0..12 {
                let since_ms = cluster.now_ms();
                write(cluster, C);
                assert!(matches!(read(cluster, C), Outcome::At(_)));
                assert!(cluster.now_ms() - since_ms <= 100);
                cluster.wait(8_000);
            }
            assert_eq!(status(cluster, C).term, term);
            cluster.heal();
            cluster.wait_until("it leads again", |it| leader(it, C, SHARD) == Some(A));
        });
    }
}

#[test]
fn a_slow_leader_stays_if_no_other_would_do_better() {
    let lags: [fn(NodeId, NodeId) -> u64; 4] = [
        |_, _| 2_000,
        |from, to| if from == A || to == A { 1_200 } else { 300 },
        |from, to| if from == A || to == A { 1_500 } else { 1_000 },
        |from, to| if from == C || to == C { 3_000 } else { 0 },
    ];
    for lag_ms in lags {
        with_3_and_5(|cluster| {
            cluster.wait(3_000);
            let term = status(cluster, A).term;
            slow_down(cluster, lag_ms);
            cluster.wait(60_000);
            assert_eq!(status(cluster, B).term, term);
        });
    }
}

#[test]
fn a_leader_that_is_too_far_to_save_anything_gives_way_once_to_a_rival_that_is_only_slow() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        let term = status(cluster, A).term;
        slow_down(cluster, |_, _| 600);
        let far_ms = |from, to| 4_000 * u64::from(from == A || to == A);
        slow_down_from(cluster, 600, far_ms, |_| {});
        cluster.wait(60_000);
        assert!(leader(cluster, B, SHARD).is_some_and(|id| id != A));
        assert!(is_led_for_a_minute(cluster));
        assert_eq!(status(cluster, B).term, term + 1);
    });
}

#[test]
fn so_it_does_to_a_rival_whose_trips_take_two_seconds() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        slow_down(cluster, |_, _| 1_000);
        assert_eq!(leader(cluster, B, SHARD), Some(A));
        let far_ms = |from, to| 4_000 * u64::from(from == A || to == A);
        slow_down_from(cluster, 1_000, far_ms, |_| {});
        cluster.wait(90_000);
        assert!(leader(cluster, B, SHARD).is_some_and(|id| id != A));
        assert!(is_led_for_a_minute(cluster));
    });
}

#[test]
fn a_slow_leader_gives_way_only_to_those_who_can_soon_elect_another() {
    for near_ms in [25, 50, 75, 90, 100, 125, 150, 300, 800, 1_100] {
        with_3_and_5(|cluster| {
            cluster.wait(3_000);
            let (term, mut leaderless_ms) = (status(cluster, B).term, 0);
            let mut count = |it: &Cluster| {
                leaderless_ms += 100 * u64::from(leader(it, B, SHARD).is_none());
            };
            slow_down_from(cluster, 0, |_, _| near_ms, &mut count);
            let far_ms = |from, to| 2_300 * u64::from(from == A || to == A);
            slow_down_from(cluster, near_ms, far_ms, &mut count);
            // Over these lines it gives way only after the last step.
            for _ in 0..if matches!(near_ms, 150 | 300) { 80 } else { 0 } {
                cluster.wait(100);
                count(cluster);
            }
            // There is an election only over lines that are not slow themselves.
            let allowed_ms = match near_ms {
                ..=150 => 1_000,
                300 => 2_000,
                _ => 0,
            };
            assert!(leaderless_ms <= allowed_ms, "at {near_ms} ms");
            assert!(is_led_for_a_minute(cluster), "at {near_ms} ms");
            assert!(near_ms > 300 || leader(cluster, B, SHARD) != Some(A));
            let elections = status(cluster, B).term - term;
            assert_eq!(elections, u64::from(near_ms <= 300), "at {near_ms} ms");
            write(cluster, B);
        });
    }
}

/// It resigns while the others' lines are still growing slower.
#[test]
fn a_shard_keeps_a_leader_while_all_lines_slow_down_together() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        slow_down(cluster, |from, to| match from == A || to == A {
            true => 2_300,
            false => 150,
        });
        assert!(is_led_for_a_minute(cluster));
    });
}

#[test]
fn an_election_over_slow_lines_takes_a_few_round_trips() {
    for lag_ms in [90, 150, 400, 800, 2_000] {
        for seed in 0..12 {
            let mut cluster = Cluster::new(Settings::small(3 + 2 * (seed % 2) as u16), seed);
            cluster.wait(3_000);
            slow_down(&mut cluster, |_, _| lag_ms);
            cluster.wait(5_000 + 17 * seed);
            match seed % 4 {
                ..2 => cluster.kill(A),
                _ => cluster.isolate(A),
            }
            let is_replaced = |it: &mut Cluster| leader(it, B, SHARD).is_some_and(|id| id != A);
            let took_ms = cluster.wait_until("another leads", is_replaced);
            // Half a trip to notice, two to be elected, and half a trip to tell the others.
            assert!(took_ms <= 400 + 6 * lag_ms, "{took_ms} ms at {lag_ms} ms");
        }
    }
}

#[test]
fn a_line_that_is_mended_holds_up_no_election() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        // B still hears the others, so its trips to them grow for as long as this lasts.
        cluster.kill(A);
        cluster.ids().into_iter().for_each(|id| cluster.cut(B, id));
        cluster.wait(20_000);
        cluster.mend_cuts();
        let since_ms = cluster.now_ms();
        write(cluster, B);
        assert!(cluster.now_ms() - since_ms <= 700);
    });
}

/// Cuts A off from half of the others, and slows its lines to the rest, which B is among.
fn slow_and_cut(cluster: &mut Cluster, lag_ms: u64) {
    cluster.wait(3_000);
    for id in cluster.ids().into_iter().skip(2).step_by(2) {
        cluster.cut(A, id);
        cluster.cut(id, A);
    }
    slow_down(cluster, |from, to| lag_ms * u64::from(from == A || to == A));
}

#[test]
fn a_slow_leader_gives_way_to_a_majority_that_it_hears_only_in_part() {
    with_3_and_5(|cluster| {
        slow_and_cut(cluster, 3_000);
        cluster.wait(8_000);
        let term = status(cluster, B).term;
        for _ in 0..8 {
            let since_ms = cluster.now_ms();
            write(cluster, B);
            assert!(cluster.now_ms() - since_ms <= 100);
            cluster.wait(8_000);
        }
        assert_eq!(status(cluster, B).term, term);
    });
}

#[test]
fn a_slow_leader_stays_if_the_node_that_it_does_not_hear_is_unfit() {
    let mut cluster = cluster(3);
    cluster.wait(3_000);
    let term = status(&cluster, A).term;
    cluster.set_free_bytes(C, Some(1));
    write(&mut cluster, A);
    slow_and_cut(&mut cluster, 1_000);
    cluster.wait(60_000);
    assert_eq!(status(&cluster, B).term, term);
}

#[test]
fn a_shard_soon_has_a_leader_again_if_the_node_that_was_not_heard_has_lost_its_vote() {
    for lag_ms in [600, 1_500, 3_000] {
        let mut cluster = cluster(3);
        cluster.wait(3_000);
        cluster.kill(C);
        slow_and_cut(&mut cluster, lag_ms);
        cluster.swap_disk(C, Default::default());
        cluster.start(C);
        cluster.wait_until("it resigns", |it| leader(it, B, SHARD).is_none());
        let took_ms = cluster.wait_until("one leads", |it| leader(it, B, SHARD).is_some());
        assert!(took_ms <= 400 + 4 * lag_ms, "{took_ms} ms at {lag_ms} ms");
        assert!(is_led_for_a_minute(&mut cluster));
        write(&mut cluster, B);
    }
}

#[test]
fn a_slow_leader_gives_way_to_a_sound_rival_whose_majority_has_a_flawed_copy() {
    for (flawed, sound) in [(B, C), (C, B)] {
        let mut cluster = cluster(3);
        cluster.wait(3_000);
        (cluster.consensus(flawed).unwrap()).report(SHARD, Report::Flawed(true));
        slow_down(&mut cluster, |from, to| {
            3_000 * u64::from(from == A || to == A)
        });
        cluster.wait(8_000);
        let term = status(&cluster, sound).term;
        cluster.wait(60_000);
        assert_eq!(leader(&cluster, flawed, SHARD), Some(sound));
        assert_eq!(status(&cluster, sound).term, term);
    }
}

#[test]
fn a_shard_is_resumed_by_a_survey_over_slow_lines() {
    let mut cluster = cluster(3);
    let index = write(&mut cluster, A);
    slow_down(&mut cluster, |_, _| 800);
    for id in cluster.ids() {
        cluster.kill(id);
        cluster.swap_disk(id, cluster.disk(id).copy());
        cluster.start(id);
    }
    cluster.accept_moves();
    assert!(write(&mut cluster, B) > index);
}

fn is_led_for_a_minute(cluster: &mut Cluster) -> bool {
    (0..600).all(|_| {
        let is_led = leader(cluster, B, SHARD).is_some();
        cluster.wait(100);
        is_led
    })
}

#[test]
fn a_slow_leader_stays_while_the_others_are_no_sound_majority() {
    let mut cluster = cluster(3);
    cluster.wait(3_000);
    let term = status(&cluster, A).term;
    cluster.set_free_bytes(C, Some(1));
    write(&mut cluster, A);
    slow_down(&mut cluster, |from, to| {
        1_000 * u64::from(from == A || to == A)
    });
    cluster.wait(60_000);
    assert_eq!(status(&cluster, B).term, term);
}

#[test]
fn a_line_that_is_slow_for_whoever_leads_causes_few_elections() {
    with_3_and_5(|cluster| {
        cluster.wait(3_000);
        let (term, mut lags_ms) = (status(cluster, A).term, [0; 6]);
        for _ in 0..1_200 {
            for from in cluster.ids() {
                // Its queue grows while it leads, and drains afterwards.
                let lag_ms = &mut lags_ms[usize::from(from.0)];
                *lag_ms = match leader(cluster, from, SHARD) == Some(from) {
                    true => u64::min(*lag_ms + 50, 2_000),
                    false => lag_ms.saturating_sub(100),
                };
                for to in cluster.ids() {
                    cluster.set_lag_ms(from, to, *lag_ms);
                }
            }
            cluster.wait(100);
        }
        let elections = status(cluster, B).term - term;
        assert!((1..=4).contains(&elections), "{elections} in two minutes");
    });
}

#[test]
fn a_leader_whose_majority_needs_a_hung_or_full_disk_gives_way_for_good() {
    for is_full in [false, true] {
        let cluster = &mut cluster(5);
        cluster.wait(3_000);
        match is_full {
            true => cluster.set_free_bytes(B, Some(20_000)),
            false => cluster.stall_disk(B, 600_000),
        }
        write(cluster, A);
        for (near, far) in [A, B].into_iter().flat_map(|it| [(it, C), (it, NodeId(4))]) {
            cluster.cut(near, far);
            cluster.cut(far, near);
        }
        cluster.propose(A, SHARD, "never committed here".into());
        cluster.wait(8_000);
        let term = status(cluster, C).term;
        for _ in 0..8 {
            let since_ms = cluster.now_ms();
            write(cluster, C);
            assert!(cluster.now_ms() - since_ms <= 100);
            cluster.wait(5_000);
        }
        assert_eq!(status(cluster, C).term, term);
        converge(cluster);
    }
}

#[test]
fn nodes_whose_disks_are_all_very_slow_do_not_pass_the_lead_round_and_round() {
    const SYNCS: u64 = 60;
    for (seed, sync_ms) in (0..12).zip([1_000, 1_500, 3_000, 6_000].into_iter().cycle()) {
        let mut cluster = Cluster::new(Settings::small(3), seed);
        write(&mut cluster, B);
        (cluster.ids().into_iter()).for_each(|id| cluster.set_sync_ms(id, sync_ms));
        for dead in [None, Some(A)] {
            dead.into_iter().for_each(|id| cluster.kill(id));
            let before = status(&cluster, B);
            for _ in 0..SYNCS {
                if let Some(id) = leader(&cluster, B, SHARD).filter(|it| Some(*it) != dead) {
                    cluster.propose(id, SHARD, "slowly".into());
                }
                cluster.wait(sync_ms);
            }
            let after = status(&cluster, B);
            assert!(after.term - before.term <= SYNCS / 4, "seed {seed}");
            assert!(
                after.commit_index - before.commit_index >= SYNCS * 3 / 4,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn a_leader_whose_disk_hangs_gives_up_though_the_others_stall_now_and_then() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(Settings::small(3), seed);
        write(&mut cluster, B);
        for round in 0..4 {
            if round == 1 {
                assert_eq!(leader(&cluster, B, SHARD), Some(A));
                cluster.stall_disk(A, 600_000);
            }
            [B, C]
                .into_iter()
                .for_each(|id| cluster.stall_disk(id, 1_500));
            cluster.propose(A, SHARD, "meanwhile".into());
            cluster.wait(4_000);
        }
        assert_ne!(leader(&cluster, B, SHARD), Some(A), "seed {seed}");
        write(&mut cluster, B);
    }
}

#[test]
fn a_followers_read_takes_one_trip_among_three() {
    const LAG_MS: u64 = 30;
    let mut cluster = cluster(3);
    for (from, to) in [(A, B), (B, C), (C, A)] {
        cluster.set_lag_ms(from, to, LAG_MS);
        cluster.set_lag_ms(to, from, LAG_MS);
    }
    let index = write(&mut cluster, A);
    cluster.wait(1_000);
    assert_eq!(leader(&cluster, B, SHARD), Some(A));
    let began_ms = cluster.now_ms();
    assert!(matches!(read(&mut cluster, B), Outcome::At(at) if at >= index));
    assert!((2 * LAG_MS..3 * LAG_MS).contains(&(cluster.now_ms() - began_ms)));
}

#[test]
fn a_leader_and_one_follower_of_five_confirm_no_read() {
    let mut cluster = cluster(5);
    write(&mut cluster, A);
    assert_eq!(leader(&cluster, B, SHARD), Some(A));
    for (near, far) in [A, B]
        .into_iter()
        .flat_map(|it| [3, 4, 5].map(|far| (it, far)))
    {
        cluster.cut(near, NodeId(far));
        cluster.cut(NodeId(far), near);
    }
    assert_eq!(read(&mut cluster, B), Outcome::Refused(Refusal::NoMajority));
}
