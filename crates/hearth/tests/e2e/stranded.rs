//! Edits that wait for one which the host has lost, and what waits for those.

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cli, Dev, eventually};

/// Lets `moderator` change a group's profile.
fn appoint(owner: &Cli, moderator: &Cli, group: &str) {
    owner.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
}

/// Writes a post, whatever comes of it.
fn write(member: &Cli, group: &str) -> Value {
    let args = [
        "post",
        group,
        "general",
        "between us",
        "--json",
        "--wait",
        "0",
    ];
    member.run(&args).json()
}

fn until_it_is(member: &Cli, edit: &Value, status: &str) {
    eventually(status, || member.edit(edit)["status"] == status);
}

#[test]
fn posts_wait_for_a_lost_change_to_private_on_every_device_and_for_no_other_profile() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_with(&[&moderator]);
    let other = &owner.found_private_with(&[&moderator]);
    for group in [group, other] {
        appoint(&owner, &moderator, group);
    }
    dev.back_up_host();
    for group in [group, other] {
        moderator.ok(&["group", "set", group, "--about", "Makers"]);
        owner.fresh(&["group", "show", group]);
    }
    // Its verdict comes with the group's closings.
    owner.post(other, "seen");
    dev.go_offline("home-a");
    let private = owner.queue_whole_change_to_private(group);
    let mut posts = vec![write(&owner, group)];
    let about = owner.queue(&["group", "set", other, "--about", "Menders"]);
    let free = write(&owner, other);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");
    dev.waive_seal(group);
    dev.waive_seal(other);
    until_it_is(&owner, &private, "lost");
    until_it_is(&owner, &about, "lost");
    until_it_is(&owner, &free, "saved");
    posts.push(write(&owner, group));

    // This device is given a post only once that is listed as lost.
    let phone = dev.add_paired(&owner, "phone");
    phone.fresh(&["group", "show", group]);
    dev.signal("home-a", Signal::STOP);
    let last = write(&phone, group);
    until_it_is(&phone, &last, "lost");
    dev.signal("home-a", Signal::CONT);
    owner.add_peer(&phone);
    owner.ok(&["ban", group, &owner.housemate("outsider").did()]);

    dev.kill("home-a");
    dev.restart("home-a");
    posts.push(write(&owner, group));
    posts.iter().for_each(|it| until_it_is(&owner, it, "lost"));
    owner.ok(&["ban", group, &owner.housemate("stranger").did()]);

    dev.restart("home-b");
    let saved = |member: &Cli, edit| {
        until_it_is(member, edit, "saved");
        member.edit(edit)["seq"].as_u64()
    };
    let private = saved(&owner, &private);
    assert!(posts.iter().all(|it| private < saved(&owner, it)));
    assert!(private < saved(&phone, &last));
}

#[test]
fn a_paired_device_frees_an_edit_from_a_lost_one_that_it_only_follows() {
    let mut dev = Dev::start();
    let (owner, absent) = dev.members();
    let group = &owner.found_with(&[&absent]);
    let phone = dev.add_paired(&owner, "phone");
    dev.back_up_host();
    let parent = &absent.post(group, "hello");
    owner.fresh(&["read", group]);
    dev.kill("home-b");
    dev.go_offline("home-a");
    dev.lose_all_since_the_backup();
    dev.waive_seal(group);
    let reply = owner.queue(&["post", group, "general", "hello", "--reply-to", parent]);
    owner.add_peer(&phone);
    until_it_is(&phone, &reply, "lost");
    let private = owner.queue(&["group", "set", group, "--public", "false"]);
    owner.add_peer(&phone);
    until_it_is(&phone, &private, "saved");
}

#[test]
fn posts_are_not_sent_if_the_lost_change_to_private_before_them_is_rejected() {
    let mut dev = Dev::start();
    let (owner, early) = dev.members();
    let (late, onlooker) = (dev.add_home("late"), dev.add_home("onlooker"));
    let groups = [&early, &late].map(|moderator| {
        let group = owner.found_with(&[moderator]);
        appoint(&owner, moderator, &group);
        (group, moderator)
    });
    dev.back_up_host();
    for (group, moderator) in &groups {
        moderator.ok(&["group", "set", group, "--about", "Makers"]);
        owner.fresh(&["group", "show", group]);
    }
    dev.go_offline("home-a");
    let posts = groups.each_ref().map(|(group, moderator)| {
        moderator.ok(&["group", "set", group, "--about", "Menders"]);
        // Both change the About, so that this stays rejected.
        owner.queue_whole_change_to_private(group);
        write(&owner, group)
    });
    ["home-b", "late"].iter().for_each(|home| dev.kill(home));
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");
    groups.iter().for_each(|(group, _)| dev.waive_seal(group));
    posts.iter().for_each(|it| until_it_is(&owner, it, "lost"));

    // Both of a moderator's changes are back before the owner's server hears of either.
    let bring_back = |dev: &mut Dev, home, (group, _): &(String, &Cli)| {
        dev.restart(home);
        let is_back = || {
            onlooker
                .run(&["group", "show", group])
                .out
                .contains("Menders")
        };
        eventually("they are back", is_back);
    };
    dev.signal("home-a", Signal::STOP);
    bring_back(&mut dev, "home-b", &groups[0]);
    dev.signal("home-a", Signal::CONT);
    eventually("it ends", || owner.edit(&posts[0])["status"] != "lost");
    dev.kill("home-a");
    bring_back(&mut dev, "late", &groups[1]);
    dev.restart("home-a");
    for post in &posts {
        eventually("it ends", || owner.edit(post)["status"] != "lost");
        assert_eq!(owner.edit(post)["status"], "rejected");
    }
}

#[test]
fn a_lost_change_to_private_holds_back_no_lost_post_that_was_written_before_it() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let absent = ["bob", "cat"].map(|it| dev.add_home(it));
    let group = &owner.found_with(&[&moderator, &absent[0], &absent[1]]);
    appoint(&owner, &moderator, group);
    dev.back_up_host();
    let parents = absent.each_ref().map(|it| it.post(group, "hello"));
    moderator.ok(&["group", "set", group, "--about", "Makers"]);
    owner.fresh(&["read", group]);
    for name in ["home-b", "bob", "cat"] {
        dev.kill(name);
    }
    dev.go_offline("home-a");
    let reply = |to: &String| owner.queue(&["post", group, "general", "hi", "--reply-to", to]);
    let earlier = parents.each_ref().map(reply);
    let private = owner.queue_whole_change_to_private(group);
    let later = reply(&parents[0]);
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");
    dev.waive_seal(group);
    for edit in earlier.iter().chain([&private, &later]) {
        until_it_is(&owner, edit, "lost");
    }

    dev.restart("bob");
    until_it_is(&owner, &earlier[0], "saved");
    dev.kill("home-a");
    dev.restart("cat");
    eventually("her post is back", || absent[1].texts(group).len() == 3);
    dev.restart("home-a");
    until_it_is(&owner, &earlier[1], "saved");

    dev.restart("home-b");
    let [private, later] = [private, later].map(|edit| {
        until_it_is(&owner, &edit, "saved");
        owner.edit(&edit)["seq"].as_u64()
    });
    assert!(private < later);
}
