//! Every device that a seal waits for reports by itself, once it is online.

use crate::harness::{Dev, Fields, eventually};
use crate::keys::add_device;

#[test]
fn a_doubted_closing_that_a_later_one_in_its_run_waits_for_does_not_keep_the_seal() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let (group, did) = (&owner.found_with(&[&member]), &member.did());
    owner.fresh(&["members", group]);
    dev.back_up_host();
    dev.go_offline("home-a");
    let closings = [
        owner.queue(&["remove", group, did]),
        owner.queue(&["ban", group, did]),
        owner.queue(&["ban", group, did, "--hide-posts"]),
    ];
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");

    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    for closing in &closings {
        assert_eq!(owner.verdict(closing)["status"], "saved");
    }
}

#[test]
fn a_device_reports_to_an_unknown_group_whose_seal_waits_for_any_of_its_members() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let phone = dev.add_home("phone");
    add_device(&moderator, &phone);
    let group = &owner.found_with(&[]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    dev.back_up_host();
    moderator.ok(&["join", group]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    let any = format!("a report from a device of {}", moderator.did());
    ["home-b", "phone"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();

    eventually("it waits for any", || dev.seals(group).contains(&any));
    dev.restart("phone");
    eventually("only the root key is awaited", || {
        let seals = dev.seals(group);
        seals.contains("the root key") && !seals.contains(&any)
    });
}

#[test]
fn an_invite_admits_nobody_after_a_loss_though_nobody_brings_back_its_use() {
    let mut dev = Dev::start();
    let (owner, joiner) = dev.members();
    let group = &owner.ok(&["group", "create", "Back room"]).text("group");
    let code = &owner.ok(&["invite", "create", group]).text("code");
    dev.back_up_host();
    dev.kill("home-a");
    joiner.ok(&["join", code]);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("home-a");

    let finder = dev.add_home("finder");
    let join = finder.queue(&["join", code]);
    assert_eq!(finder.verdict(&join)["reason"], "invite_invalid");
    let code = &owner.ok(&["invite", "create", group]).text("code");
    finder.ok(&["join", code]);
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}
