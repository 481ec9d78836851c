//! Texts that are owed to the host.

use hearth_client::home::{LINGER_MS, LONGEST_PATIENCE_MS, TEXTS_AT_ONCE};
use hearth_client::*;
use hearth_core::wire::call::{Keeping, OwnText, Paid, PaidTexts};
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::device;
use crate::world::World;

fn owe(world: &mut World, count: usize) {
    let (owner, edit, revises) = (device("owner"), EditId([1; _]), None);
    world.client.hold(owner.clone());
    for seq in 0..count as Seq {
        (world.client).owe(
            GroupId([1; _]),
            owner.author,
            OwnText { edit, seq, revises },
        );
    }
}

/// How many texts each call has named.
fn calls(world: &World) -> Vec<usize> {
    let named = |message: &ClientMessage| match message {
        ClientMessage::Call(request) => match &request.call {
            Call::KeepTexts(keep) => Some(keep.texts.len()),
            _ => None,
        },
        _ => None,
    };
    world.sent.iter().filter_map(named).collect()
}

#[test]
fn a_burst_of_texts_is_asked_about_later_and_in_few_calls() {
    let mut world = World::online();
    owe(&mut world, TEXTS_AT_ONCE + 1);
    world.run(LINGER_MS / 4);
    assert!(calls(&world).is_empty());
    world.until(|world| world.client.texts_owed() == 0);
    assert_eq!(calls(&world), [TEXTS_AT_ONCE, 1]);
    assert_eq!(world.count(|it| matches!(it, Event::Reply { .. })), 0);
}

#[test]
fn only_a_confirmed_word_ends_a_debt_which_is_raised_ever_more_rarely_and_on_each_connection() {
    for is_stale in [false, true] {
        let mut world = World::online();
        world.meddler = Box::new(move |message| {
            if let ServerMessage::Reply(response) = message
                && let Reply::KeepTexts(kept) = &mut response.reply
            {
                match is_stale {
                    true => kept.stale = true,
                    false => kept.texts.fill(Keeping::Owed),
                }
            }
            true
        });
        owe(&mut world, 2);
        world.run(300_000);
        assert_eq!(world.client.texts_owed(), 2);
        assert!((5..12).contains(&calls(&world).len()));

        world.meddler = Box::new(|_| true);
        world.client.disconnect();
        world.client.connect();
        world.run(1_000);
        assert_eq!(world.client.texts_owed(), 0);
    }
}

#[test]
fn the_hosts_unasked_word_ends_debts_of_its_epoch_and_only_the_rest_are_asked_about() {
    let mut world = World::online();
    let (owner, group) = (device("owner"), GroupId([1; _]));
    let (author, epoch) = (owner.author, 1);
    world.client.set_epoch(Some(epoch));
    world.client.hold(owner);
    let tell = |world: &mut World, epoch, number| {
        let edits = vec![EditId([number; _])];
        let texts = vec![PaidTexts {
            group,
            author,
            edits,
        }];
        let message = ServerMessage::Paid(Paid { epoch, texts });
        world.client.receive(world.socket(), &message.encode());
    };
    // A member who posts all the time always owes their newest text.
    for number in 1..=20 {
        let edit = EditId([number; _]);
        world
            .client
            .owe(group, author, OwnText::of(edit, edit, number.into()));
        tell(&mut world, epoch, number - 1);
        world.run(LINGER_MS / 4);
    }
    assert!(calls(&world).is_empty());
    tell(&mut world, epoch + 1, 20);
    assert_eq!(world.client.texts_owed(), 1);
    world.until(|world| world.client.texts_owed() == 0);
    assert_eq!(calls(&world), [1]);
}

#[test]
fn a_host_whose_word_is_late_is_not_called_but_cannot_put_that_off_for_ever() {
    let mut world = World::online();
    owe(&mut world, 1);
    world.client.pay_now();
    let (epoch, texts, began_ms) = (1, Vec::new(), world.now_ms);
    let late = ServerMessage::Paid(Paid { epoch, texts }).encode();
    while calls(&world).is_empty() {
        assert!(world.now_ms <= began_ms + LONGEST_PATIENCE_MS);
        world.client.receive(world.socket(), &late);
        world.run(3_000);
    }
    assert!(world.now_ms >= began_ms + LONGEST_PATIENCE_MS);
}

#[test]
fn a_word_that_arrives_before_the_caller_has_seen_its_verdict_still_counts() {
    let mut world = World::online();
    let texts = vec![PaidTexts {
        group: GroupId([1; _]),
        author: device("owner").author,
        edits: vec![EditId([1; _])],
    }];
    let word = ServerMessage::Paid(Paid { epoch: 1, texts });
    world.client.receive(world.socket(), &word.encode());
    owe(&mut world, 1);
    world.until(|world| world.client.texts_owed() == 0);
    assert!(calls(&world).is_empty());
}
