//! The same random edits, written once online and one by one, and once on two real paired servers
//! that are offline, restart, and are often apart.

use hearth_core::{Device, EditId, SecretKey};
use hearth_home::api::{EditState, Settle, Status, Write};
use rand::prelude::*;
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, eventually};

const EDITS: usize = 24;
const HOMES: [&str; 2] = ["home-a", "phone"];

/// What an edit may pass, and be passed by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Post,
    Name,
    Ban,
    Profile,
    /// It names an edit that never comes.
    Stray,
    Other,
}

impl Kind {
    fn may_pass(self, earlier: Self) -> bool {
        matches!(
            (self, earlier),
            (Self::Ban | Self::Post, Self::Post | Self::Name) | (Self::Name, Self::Post)
        )
    }
}

fn random_change(rng: &mut SmallRng, number: usize, member: &str) -> (Kind, Value) {
    let stranger = Device::root(SecretKey::from_seed(&[rng.random_range(1..3); 32])).author;
    let (on, name) = (rng.random_bool(0.5), format!("number {number}"));
    match rng.random_range(0..12) {
        0..3 => {
            let kind = if on { Kind::Ban } else { Kind::Other };
            (kind, json!({ "ban": { "member": stranger, "on": on } }))
        }
        3..5 => {
            let role = json!({ "role": "mod", "member": member, "on": on });
            (Kind::Other, json!({ "assign_role": role }))
        }
        5 => {
            let profile = json!({ "about": name, "public": on });
            (Kind::Profile, json!({ "set_profile": profile }))
        }
        6 => (Kind::Name, json!({ "set_name": { "name": name } })),
        7 => {
            let invite = EditId([number as u8 + 1; 28]);
            (
                Kind::Stray,
                json!({ "revoke_invite": { "invite": invite } }),
            )
        }
        _ => {
            let post = json!({ "channel": "general", "text": name });
            (Kind::Post, json!({ "post": post }))
        }
    }
}

fn write(on: &Cli, group: &str, change: &Value) -> EditId {
    let request = Write {
        group: Some(group.into()),
        change: serde_json::from_value(change.clone()).unwrap(),
    };
    on.api().call(&request).unwrap().edits[0].id
}

fn verdict(on: &Cli, id: EditId) -> EditState {
    let state = || {
        let (edits, wait_ms) = (vec![id], 1000);
        on.api()
            .call(&Settle { edits, wait_ms })
            .unwrap()
            .edits
            .remove(0)
    };
    eventually("a verdict", || state().status != Status::Pending);
    state()
}

/// `regrets` is whether posts that are retracted at once come between the edits. A sync brings those first.
fn check(seed: u64, regrets: bool) {
    let (mut dev, rng) = (Dev::start(), &mut SmallRng::seed_from_u64(seed));
    let (a, b) = dev.members();
    let member = b.did();
    let script = Vec::from_iter((0..EDITS).map(|it| random_change(rng, it, &member)));
    let role =
        json!({ "create_role": { "spec": { "name": "mod", "rank": 1, "permissions": [] } } });
    let [calm, troubled] = [(); 2].map(|()| a.found_with(&[&b]));
    for group in [&calm, &troubled] {
        verdict(&a, write(&a, group, &role));
    }
    let sound = || script.iter().filter(|(kind, _)| *kind != Kind::Stray);
    let meant = Vec::from_iter(sound().map(|(_, it)| verdict(&a, write(&a, &calm, it)).reason));

    let phone = dev.add_paired(&a, HOMES[1]);
    let devices = [a, phone];
    for (device, name) in devices.iter().zip(HOMES) {
        device.texts(&troubled);
        dev.kill(name);
    }
    let sync = |dev: &mut Dev, device: usize| {
        dev.restart_offline(HOMES[1 - device]);
        let met = || devices[device].run(&["peer", "sync"]).code == 0;
        eventually("they have synced", met);
        dev.kill(HOMES[1 - device]);
    };
    let mut ids = Vec::new();
    for (kind, change) in &script {
        let device = rng.random_range(0..2);
        dev.restart_offline(HOMES[device]);
        // Two changes to one version of the profile would be a conflict.
        if rng.random_bool(0.3) || *kind == Kind::Profile {
            sync(&mut dev, device);
        }
        let id = write(&devices[device], &troubled, change);
        ids.extend((*kind != Kind::Stray).then_some(id));
        if regrets && rng.random_bool(0.3) {
            let typo = devices[device].queue(&["post", &troubled, "general", "tpyo"]);
            devices[device].queue(&["retract", &typo.text("uri")]);
        }
        dev.kill(HOMES[device]);
    }

    // One of them takes it all to the host, and the other stays away.
    let last = rng.random_range(0..2);
    dev.restart_offline(HOMES[last]);
    sync(&mut dev, last);
    dev.go_online(HOMES[last]);
    let states = Vec::from_iter(ids.iter().map(|id| verdict(&devices[last], *id)));
    let reasons = Vec::from_iter(states.iter().map(|it| it.reason.clone()));
    assert_eq!(reasons, meant, "seed {seed}: {script:?}");
    let saved = sound()
        .zip(&states)
        .filter_map(|(it, state)| Some((it, state.seq?)));
    let saved = Vec::from_iter(saved);
    for (place, ((kind, change), seq)) in saved.iter().enumerate() {
        for ((earlier_kind, earlier), _) in saved[..place].iter().filter(|it| it.1 > *seq) {
            let may_pass = kind.may_pass(*earlier_kind);
            assert!(may_pass, "seed {seed}: {change} overtook {earlier}");
        }
    }
}

#[test]
fn edits_come_out_as_written_on_two_paired_servers() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || check(seed, false));
        }
    });
}

#[test]
fn so_they_do_with_retracted_posts_between_them() {
    std::thread::scope(|scope| {
        for seed in 3..6 {
            scope.spawn(move || check(seed, true));
        }
    });
}
