//! What passes an edit that waits for a seal, or for one that is lost.

use hearth_core::page::{Awaited, SealStep};
use hearth_core::rules::{reset, seal};
use hearth_core::*;

use super::{MISSING, assert_saved_in_order, ban, channel};
use crate::host::{device, key};
use crate::world::World;

fn take_step(world: &mut World, step: SealStep) {
    let ledger = &mut world.host.ledger;
    let now_ms = ledger.entries.last().unwrap().time_ms;
    let Ok(entry) = seal::entry_for(ledger, step, now_ms);
    let Ok(()) = reset::enter(ledger, entry);
}

const ABSENT: fn() -> Awaited = || Awaited {
    did: device("absent").author,
    key: None,
};

/// Seals the group until someone returns who is away.
fn seal_up(world: &mut World) {
    let step = SealStep::Waits {
        epoch: 2,
        after: world.host.head(),
        awaited: vec![ABSENT()],
        more: false,
        missing: Vec::new(),
    };
    take_step(world, step);
}

fn let_go(world: &mut World) {
    let (closings, devices) = (Vec::new(), vec![ABSENT()]);
    take_step(world, SealStep::Met { closings, devices });
    world.drain();
}

fn invite() -> Action {
    Action::CreateInvite {
        key: key("invite").public(),
        uses: 1,
        expires: 1 << 50,
        lasts: None,
    }
}

fn private(replaces: EditId) -> Action {
    let profile = Profile {
        name: "Makers".into(),
        ..Profile::default()
    };
    Action::SetProfile {
        replaces,
        profile,
        saw: None,
        shuts: false,
    }
}

#[test]
fn an_invite_holds_up_only_more_of_its_kind_once_a_seal_has_ended() {
    let mut world = World::online();
    seal_up(&mut world);
    let waive = Default::default();
    take_step(&mut world, SealStep::Ended { waive });
    let (founding, closed) = (world.host.ledger.entries[0].id, world.host.channels[1]);
    let waiting = [
        world.write("owner", invite()),
        world.write("owner", Action::CloseChannel { channel: closed }),
    ];
    let early = world.post("owner", "written at once");
    world.run(100);
    let late = world.post("owner", "written later");
    let restriction = world.write("owner", private(founding));
    let needs_its_name = world.write("owner", channel("new"));
    world.run(500);
    assert_saved_in_order(&world, &[early, late, restriction]);
    assert_eq!(world.client.pending(), 3);
    let_go(&mut world);
    assert_saved_in_order(&world, &[waiting[0], waiting[1], needs_its_name]);
}

#[test]
fn a_restriction_passes_an_invite_in_a_seal_and_the_rest_keep_their_order() {
    let mut world = World::online();
    seal_up(&mut world);
    let founding = world.host.ledger.entries[0].id;
    let mut waiting = vec![world.write("owner", invite())];
    waiting.extend(["first", "second"].map(|text| world.post("owner", text)));
    world.run(100);
    waiting.push(world.write("owner", channel("new")));
    let restriction = world.write("owner", private(founding));
    world.run(500);
    world.seq_of(restriction);
    let_go(&mut world);
    assert_saved_in_order(&world, &waiting);
}

#[test]
fn a_ban_passes_a_seal_though_its_chain_begins_with_a_retracted_post() {
    let mut world = World::offline();
    seal_up(&mut world);
    let founding = world.host.ledger.entries[0].id;
    let post = world.post("owner", "regretted");
    let closings = [private(founding), ban("bob", true)].map(|it| world.write("owner", it));
    world.write("owner", Action::Retract { post });
    world.client.connect();
    world.run(5_000);
    assert_saved_in_order(&world, &closings);
}

#[test]
fn a_change_to_private_that_is_given_up_for_lost_holds_back_only_texts() {
    let mut world = World::online();
    let (group, owner) = (world.host.group, device("owner").author);
    let lost = world.write("owner", private(MISSING));
    world.run(1_000);
    world.client.set_aside(group, &owner, &[lost].into());
    world.client.strand(group, owner, lost);
    let post = world.post("owner", "secret");
    let banned = world.write("owner", ban("bob", true));
    world.run(5_000);
    assert!(world.verdict(post).is_none() && world.verdict(banned).is_some());
    world.client.settle(group, owner, lost, None);
    world.drain();
    world.seq_of(post);
}

#[test]
fn an_edit_that_was_set_aside_before_the_host_said_what_it_lacks_is_passed() {
    let mut world = World::offline();
    let (group, owner) = (world.host.group, device("owner").author);
    let stray = world.write("owner", Action::RevokeInvite { invite: MISSING });
    let later = world.write("owner", channel("new"));
    world.client.set_aside(group, &owner, &[stray].into());
    world.client.lacks(group, owner, stray);
    world.client.connect();
    world.drain();
    world.seq_of(later);
}

#[test]
fn giving_up_a_right_waits_for_what_its_author_asked_of_a_seal_that_has_ended() {
    for leaves in [true, false] {
        let mut world = World::online();
        let member = device("bob").author;
        let lower = world.write("owner", steward("lower", 1, Permission::Channels));
        let upper = world.write("owner", steward("upper", 2, Permission::Roles));
        let assign = |role, on| Action::AssignRole { role, member, on };
        for role in [lower, upper] {
            world.write("owner", assign(role, true));
        }
        world.drain();
        seal_up(&mut world);
        let waive = Default::default();
        take_step(&mut world, SealStep::Ended { waive });
        let channel = world.host.channels[1];
        let closing = world.write("bob", Action::CloseChannel { channel });
        world.run(500);
        let resigning = match leaves {
            true => world.write("bob", Action::Leave {}),
            false => world.write("bob", assign(lower, false)),
        };
        world.run(500);
        let_go(&mut world);
        assert_saved_in_order(&world, &[closing, resigning]);
    }
}

fn steward(name: &str, rank: u16, permission: Permission) -> Action {
    let spec = RoleSpec {
        name: name.into(),
        rank,
        permissions: vec![permission],
    };
    Action::CreateRole { spec }
}

#[test]
fn a_returning_pin_whose_post_is_lost_holds_up_only_that_posts_pins() {
    let mut world = World::online();
    let post = world.post("owner", "kept");
    world.drain();
    let (group, owner) = (world.host.group, device("owner"));
    let (list, below) = (|| "top".into(), None);
    let pin = |post| Action::Pin {
        list: list(),
        post,
        below,
    };
    let unpin = Action::Unpin {
        list: list(),
        post: MISSING,
    };
    let ids = [(1, pin(MISSING)), (2, unpin), (3, pin(post))]
        .map(|(turn, action)| expect_again(&mut world, turn, action));
    world.client.lacks(group, owner.author, ids[0]);
    let held = ids.map(|id| world.client.held_for(group, owner.author, id));
    assert_eq!(held, [None, Some(ids[0]), None]);
}

#[test]
fn a_returning_role_that_waits_for_its_holder_holds_up_only_its_own_undoing() {
    let mut world = World::online();
    let role = world.write("owner", steward("steward", 1, Permission::Channels));
    world.drain();
    let member = device("absent").author;
    let assign = |on| Action::AssignRole { role, member, on };
    let given = expect_again(&mut world, 1, assign(true));
    let (group, owner) = (world.host.group, device("owner").author);
    world.client.lacks(group, owner, given);
    let taken = world.write("owner", assign(false));
    let later = world.write("owner", channel("new"));
    world.run(5_000);
    assert!(world.verdict(taken).is_none() && world.verdict(later).is_some());
}

/// Tells the client of an edit of the owner's from before a loss.
fn expect_again(world: &mut World, turn: u64, action: Action) -> EditId {
    let (group, owner) = (world.host.group, device("owner"));
    let edit = Edit {
        created_us: turn,
        nonce: Nonce(Default::default()),
        after: None,
        action,
    };
    let id = owner.draft(Some(group), &edit).unwrap().id;
    (world.client).expect_again((group, owner.author), owner.key.public(), (id, &edit), turn);
    id
}
