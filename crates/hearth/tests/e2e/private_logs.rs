//! A group and its private logs are one thing, for names, order, carrying and retracting.

use crate::harness::{Cli, Dev, Fields, eventually};

/// Gives a group the role `staff`, with these holders, and the private channel `back`.
fn open_back_room(owner: &Cli, group: &str, holders: &[&Cli]) {
    owner.ok(&["role", "create", group, "staff"]);
    for holder in holders {
        owner.ok(&["role", "give", group, "staff", &holder.did()]);
    }
    owner.ok(&["channel", "create", group, "back", "--role", "staff"]);
}

#[test]
fn a_lost_renaming_leaves_a_name_in_doubt_until_it_is_back() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    open_back_room(&owner, group, &[&holder]);
    dev.back_up_host();
    owner.ok(&["channel", "rename", group, "general", "lobby"]);
    owner.ok(&["channel", "rename", group, "back", "general"]);
    assert!(holder.texts(group).is_empty());
    let log = holder
        .ok(&["post", group, "general", "minutes"])
        .text("group");
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    let has_lobby = || {
        let list = holder.run(&["channel", "list", group]);
        (list.code == 0).then(|| list.out.contains("lobby"))
    };
    eventually("the old names are back", || has_lobby() == Some(false));
    holder.fails(&["post", group, "general", "secret plans"]);
    dev.restart("home-a");
    eventually("the new names are back", || {
        let args = ["post", group, "general", "secret", "--json", "--wait", "0"];
        let ran = holder.run(&args);
        assert!(ran.code == 1 || ran.json()["group"] == log, "{ran:?}");
        ran.code != 1
    });
}
