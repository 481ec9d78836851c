//! Edits that a host is too old for.

use hearth_client::*;
use hearth_core::rules::RULES_VERSION;
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::{Host, device, key};
use crate::world::{World, config};

fn invite() -> Action {
    Action::CreateInvite {
        key: key("invite").public(),
        uses: 1,
        expires: 0,
        lasts: Some(1000),
    }
}

fn last_wait(world: &World, id: EditId) -> Option<Wait> {
    let mut answers = world.events.iter().flat_map(|event| match event {
        Event::Answers { answers, .. } => &answers[..],
        _ => &[],
    });
    match answers.rfind(|it| it.0 == id)? {
        (_, Answer::Retry(retry)) => Some(retry.why),
        _ => None,
    }
}

fn refusals(world: &World) -> usize {
    world.count(|event| matches!(event, Event::Refused { .. }))
}

#[test]
fn an_edit_waits_for_the_upgrade_and_so_do_only_those_that_already_follow_it() {
    let mut world = World::with(Host::under(1), config());
    let before = world.post("owner", "before");
    let invite = world.write("owner", invite());
    let behind = world.post("owner", "behind");
    let (member, lasts) = (device("ann").author, Some(1000));
    let timeout = world.write(
        "owner",
        Action::Timeout {
            member,
            until: 0,
            lasts,
            saw: None,
        },
    );
    world.client.connect();
    world.run(5000);
    let later = world.post("owner", "later");
    let hide = world.write(
        "owner",
        Action::Hide {
            post: before,
            on: true,
        },
    );
    world.run(60_000);
    for id in [before, later, hide] {
        assert!(matches!(world.verdict(id), Some(Verdict::Saved(_))));
    }
    for id in [invite, behind, timeout] {
        assert_eq!(last_wait(&world, id), Some(Wait::OldHost));
    }

    world.host.rules = RULES_VERSION;
    world.drain();
    assert!(world.seq_of(invite) < world.seq_of(behind));
    assert!(world.seq_of(timeout) > world.seq_of(later));
    assert_eq!(refusals(&world), 0);
}

#[test]
fn what_is_written_offline_keeps_its_order_if_the_host_has_been_upgraded_meanwhile() {
    let mut world = World::with(Host::under(RULES_VERSION), config());
    let invite = world.write("owner", invite());
    let member = device("ann").author;
    let ban = world.write("owner", Action::Ban { member, on: true });
    let post = world.post("owner", "behind");
    let (group, owner) = (world.host.group, device("owner").author);
    let may_entrust = world.client.may_entrust(group, owner, ban);
    world.client.connect();
    world.drain();
    // A carrier would let it pass, unless it is chained to the invite.
    let runs = world.sent.iter().filter_map(|it| match it {
        hearth_core::wire::ClientMessage::Submit(it) => Some(&it.runs),
        _ => None,
    });
    let runs = runs
        .flatten()
        .flat_map(|it| hearth_core::Run::open(&it.run));
    let sent = runs.flat_map(|it| it.edits).find(|it| it.0 == ban);
    assert_eq!(may_entrust, sent.unwrap().1.after == Some(invite));
    assert!([invite, ban, post].map(|it| world.seq_of(it)).is_sorted());
}

#[test]
fn a_retraction_passes_a_report_that_waits() {
    let mut world = World::with(Host::under(2), config());
    let post = world.host.post("ann", 0, "regretted");
    let (epoch, devices) = (2, Vec::new());
    let report = world.write("ann", Action::Report { epoch, devices });
    let retraction = world.write("ann", Action::Retract { post });
    world.client.connect();
    world.run(1000);
    assert_eq!(world.seq_of(retraction), world.host.head());
    assert_eq!(last_wait(&world, report), Some(Wait::OldHost));
}

#[test]
fn a_refusal_by_a_host_that_knows_the_edit_is_final() {
    let mut world = World::online();
    world.meddler = Box::new(|message| {
        if let ServerMessage::Answers(answers) = message {
            answers.runs[0].outcome = Outcome::Refused(Invalid::Mismatch("a signature").into());
        }
        true
    });
    world.write("owner", invite());
    world.drain();
    assert_eq!(refusals(&world), 1);
}

#[test]
fn a_call_that_would_end_the_connection_fails_without_being_sent() {
    let mut world = World::with(Host::under(1), config());
    let (group, texts) = (world.host.group, Vec::new());
    let ask = call::KeepTexts { group, texts };
    world
        .client
        .call(Call::KeepTexts(ask), Some(&device("ann")));
    world.client.connect();
    world.run(1000);
    let failed = |event: &Event| {
        matches!(
            event,
            Event::Reply {
                reply: Reply::Problem(_),
                ..
            }
        )
    };
    assert_eq!(world.count(failed), 1);
    assert!(
        !world
            .sent
            .iter()
            .any(|it| matches!(it, ClientMessage::Call(_)))
    );
}
