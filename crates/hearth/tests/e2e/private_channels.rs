//! Private channels, as members, housemates and peers meet them.

use std::fs;

use crate::harness::{Cli, Dev, Fields, Tab, eventually};

/// Gives a group the role `staff`, with these holders, and the private channel `back`. Returns the id of its log.
fn open_back_room(owner: &Cli, group: &str, holders: &[&Cli]) -> String {
    owner.ok(&["role", "create", group, "staff", "--permissions", "hide"]);
    for holder in holders {
        owner.ok(&["role", "give", group, "staff", &holder.did()]);
    }
    owner.ok(&["channel", "create", group, "back", "--role", "staff"]);
    owner.fresh(&["channel", "list", group])["channels"][1].text("log")
}

fn texts(member: &Cli, group: &str) -> Vec<String> {
    let posts = member.fresh(&["read", group, "back"]);
    let posts = posts["posts"].as_array().unwrap().iter();
    posts
        .map(|it| it["text"].as_str().unwrap_or("(none)").into())
        .collect()
}

/// No command and no page tells `outsider` anything of the post at `uri`, whose text and file have the word "secret".
fn assert_outside(dev: &Dev, outsider: &Cli, (group, log): (&str, &str), uri: &str) {
    let copy = &dev.dir().join("copy").display().to_string();
    let refused: [&[&str]; 10] = [
        &["read", group, "back"],
        &["read", log, "back"],
        &["follow", group, "back"],
        &["search", group, "in:back", "plans"],
        &["search", log, "plans"],
        &["members", log],
        &["pins", log],
        &["show", uri, "--group", log],
        &["save", uri, copy, "--group", log],
        &["export", log, copy],
    ];
    for args in refused {
        let ran = outsider.run(args);
        assert!(
            ran.code == 1 && !ran.out.contains("secret"),
            "{args:?}: {ran:?}"
        );
    }
    let others: [&[&str]; 4] = [
        &["search", group, "plans"],
        &["show", uri],
        &["unread", group],
        &["records"],
    ];
    for args in others {
        let ran = outsider.run(args);
        assert!(
            !ran.out.contains("secret") && !ran.out.contains("back"),
            "{args:?}: {ran:?}"
        );
    }
    let mut tab = Tab::open(outsider);
    for place in ["", "&page=search&q=plans", "&page=pins"] {
        assert!(
            !tab.look(&format!("group={log}{place}"))
                .1
                .contains("secret")
        );
    }
}

#[test]
fn only_the_owner_and_the_holders_read_it_also_among_housemates_and_peers() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let (housemate, stranger) = (holder.housemate("housemate"), dev.add_home("stranger"));
    let group = &owner.found_with(&[&holder, &housemate, &stranger]);
    let log = &open_back_room(&owner, group, &[&holder]);
    let file = &dev.dir().join("file").display().to_string();
    fs::write(file, "a secret file").unwrap();
    let uri = &(owner.ok(&[
        "post",
        group,
        "back",
        "secret plans, @everyone",
        "--attach",
        file,
    ]))
    .text("uri");
    owner.ok(&["pin", uri, "--group", group]);

    eventually("the holder's server has found it unasked", || {
        holder.ok(&["unread", group])["channels"][1]["mentions"] == 1
    });
    holder.ok(&["post", group, "back", "agreed", "--reply-to", uri]);
    holder.ok(&["react", uri, "👍", "--group", group]);
    assert_eq!(texts(&holder, group), ["secret plans, @everyone", "agreed"]);
    let found = holder.fresh(&["search", group, "in:back", "plans"]);
    assert_eq!(found.column("posts", "uri"), [uri.as_str()]);
    assert!(!holder.run(&["group", "list"]).out.contains("back"));

    stranger.meet_once(&holder);
    for outsider in [&housemate, &stranger] {
        assert_outside(&dev, outsider, (group, log), uri);
        assert_eq!(
            outsider.rejected(&["post", group, "back", "let me in"]),
            "not_member"
        );
    }
    assert_eq!(dev.files_holding("stranger", "secret").len(), 0);
}

#[test]
fn whoever_loses_the_role_while_offline_gets_nothing_later_and_still_retracts_from_a_new_device() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_private_with(&[&holder]);
    let log = &open_back_room(&owner, group, &[&holder]);
    let posts = ["first", "second"].map(|it| holder.ok(&["post", group, "back", it]).text("uri"));
    dev.go_offline("home-b");
    owner.ok(&["role", "take", group, "staff", &holder.did()]);
    let uri = &owner
        .ok(&["post", group, "back", "secret plans"])
        .text("uri");
    holder.meet_once(&owner);
    dev.go_online("home-b");
    eventually("they hear of it", || {
        holder.run(&["read", group, "back"]).code == 1
    });
    assert_outside(&dev, &holder, (group, log), uri);
    assert_eq!(dev.files_holding("home-b", "secret").len(), 0);
    holder.ok(&["retract", &posts[0], "--group", group]);

    owner.ok(&["ban", group, &holder.did()]);
    let phrase = holder.ok(&["key", "phrase"]).text("phrase");
    dev.kill("home-b");
    let new = dev.add_home("new").typing(&phrase);
    eventually("it is recovered", || {
        new.run(&["account", "recover", "--no-fetch"]).code == 0
    });
    eventually("the records are fetched", || {
        new.run(&["fetch-records"]).code == 0
    });
    assert_eq!(new.records(group), ["second"]);
    new.ok(&["retract-all", group]);
    assert_eq!(texts(&owner, group), ["(none)", "(none)", "secret plans"]);
}

#[test]
fn a_post_never_overtakes_its_authors_ban_of_a_reader() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    open_back_room(&owner, group, &[&holder]);
    texts(&owner, group);
    dev.go_offline("home-a");
    owner.queue(&["post", group, "back", "before"]);
    owner.queue(&["ban", group, &holder.did()]);
    assert!(
        owner
            .fails(&["post", group, "back", "after"])
            .contains("takes a reader")
    );
    dev.go_online("home-a");
    owner.ok(&["flush"]);
    owner.ok(&["post", group, "back", "after"]);
    assert_eq!(texts(&owner, group), ["before", "after"]);
}

#[test]
fn a_lost_channel_returns_with_its_posts_and_without_those_who_had_lost_it() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let former = dev.add_home("former");
    let group = &owner.found_with(&[&holder, &former]);
    dev.back_up_host();
    let log = &open_back_room(&owner, group, &[&holder, &former]);
    former.ok(&["post", group, "back", "goodbye"]);
    owner.ok(&["role", "take", group, "staff", &former.did()]);
    owner.ok(&["timeout", group, &holder.did(), "0s"]);
    let uri = &holder
        .ok(&["post", group, "back", "secret plans"])
        .text("uri");
    dev.lose_all_since_the_backup();

    eventually("all is back", || {
        let read = holder.run(&["read", group, "back"]).out;
        assert!(!former.run(&["read", group, "back"]).out.contains("secret"));
        read.contains("goodbye") && read.contains("secret plans")
    });
    assert_outside(&dev, &former, (group, log), uri);
    holder.ok(&["post", group, "back", "and on we go"]);
    for log in [group, log] {
        let export = &dev.dir().join(log).display().to_string();
        owner.ok(&["export", log, export]);
        owner.ok(&["audit", export]);
    }
}

#[test]
fn an_unseen_loss_of_the_role_keeps_the_channel_sealed_until_its_maker_is_back() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let former = dev.add_home("former");
    let group = &owner.found_with(&[&holder, &former]);
    open_back_room(&owner, group, &[&holder, &former]);
    texts(&former, group);
    dev.back_up_host();
    owner.ok(&["role", "take", group, "staff", &former.did()]);
    let post = holder.ok(&["post", group, "back", "secret plans"]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is back", || holder.edit(&post)["why"] == "withheld");
    assert!(!former.run(&["read", group, "back"]).out.contains("secret"));
    dev.restart("home-a");
    eventually("the holder reads it", || {
        owner
            .run(&["read", group, "back"])
            .out
            .contains("secret plans")
            && holder
                .run(&["read", group, "back"])
                .out
                .contains("secret plans")
    });
    former.fails(&["read", group, "back"]);
    assert_eq!(dev.files_holding("former", "secret").len(), 0);
}

#[test]
fn it_stays_sealed_when_the_operator_ends_its_groups_seal_and_waives_nobody() {
    stays_sealed_without_the_owner(false);
}

#[test]
fn it_stays_sealed_with_its_group_while_a_holder_can_prove_that_a_role_was_taken() {
    stays_sealed_without_the_owner(true);
}

/// The taking of a role is lost, and the operator ends the group's seal while the owner is away.
fn stays_sealed_without_the_owner(holder_saw_it: bool) {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let former = dev.add_home("former");
    let group = &owner.found_with(&[&holder, &former]);
    open_back_room(&owner, group, &[&holder, &former]);
    dev.back_up_host();
    texts(&holder, group);
    if !holder_saw_it {
        dev.kill("home-b");
    }
    owner.ok(&["role", "take", group, "staff", &former.did()]);
    if holder_saw_it {
        // Its verdict comes with the host's word of the taking.
        holder.ok(&["post", group, "back", "one of us has gone"]);
    }
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    if !holder_saw_it {
        dev.restart("home-b");
    }
    dev.until_noticed("home-b");
    assert_eq!(dev.on_first_node(&["unseal", group]).code, 0);
    match holder_saw_it {
        true => eventually("the group waits for the lost edit", || {
            dev.seals(group).contains(&former.did())
        }),
        false => _ = holder.post(group, "the group is open again"),
    }

    let post = holder.queue(&["post", group, "back", "secret plans"]);
    eventually("it meets the seal", || {
        let edit = holder.edit(&post);
        assert_eq!(edit["status"], "pending");
        edit["why"] == "sealed"
    });
    dev.restart("home-a");
    eventually("the owner reads it, and the former holder cannot", || {
        let [owners, formers] = [&owner, &former].map(|it| it.run(&["read", group, "back"]));
        assert!(!formers.out.contains("secret"));
        owners.out.contains("secret plans") && formers.code == 1
    });
    assert_eq!(dev.files_holding("former", "secret").len(), 0);
}

#[test]
fn while_it_is_lost_nothing_that_is_meant_for_it_goes_to_the_groups_own_log() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    owner.ok(&["role", "create", group, "staff", "--permissions", "hide"]);
    owner.ok(&["role", "give", group, "staff", &holder.did()]);
    dev.back_up_host();
    owner.ok(&["channel", "rename", group, "general", "lobby"]);
    owner.ok(&["channel", "create", group, "general", "--role", "staff"]);
    let uri = &owner.post(group, "minutes");
    assert_eq!(holder.texts(group), ["minutes"]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("the open channel has the name again", || {
        let list = holder.run(&["channel", "list", group]);
        list.code == 0 && !list.out.contains("lobby")
    });
    assert!(
        holder
            .fails(&["post", group, "general", "secret plans"])
            .contains("has lost")
    );
    let hiding = holder.run(&["hide", uri, "--group", group, "--json", "--wait", "0"]);
    assert!(
        hiding.code == 1 || hiding.json()["group"] != **group,
        "{hiding:?}"
    );
    dev.restart("home-a");
    eventually("the holder is done", || holder.run(&["flush"]).code == 0);
}

#[test]
fn a_moderator_outside_it_is_told_that_they_cannot_hide_a_post_there() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_with(&[&moderator]);
    owner.ok(&["role", "create", group, "mods", "--permissions", "hide"]);
    owner.ok(&["role", "give", group, "mods", &moderator.did()]);
    open_back_room(&owner, group, &[]);
    let open = &owner.post(group, "in the open");
    let post = &(owner.ok(&["post", group, "back", "rude"])).text("uri");
    owner.ok(&["report", post, "it is rude"]);
    eventually("the report has come", || {
        crate::reports::reasons(&moderator, group) == ["it is rude"]
    });

    for is_offline in [false, true] {
        if is_offline {
            moderator.texts(group);
            assert_eq!(
                moderator.ok(&["hide", open, "--group", group])["status"],
                "saved"
            );
            dev.go_offline("home-b");
        }
        let refusal = moderator.fails(&["hide", post, "--group", group]);
        assert!(
            refusal.contains("private channel that you are not in"),
            "{refusal}"
        );
        let pending = moderator.ok(&["outbox", "--status", "pending"]);
        assert!(pending.column("edits", "id").is_empty());
    }
}

#[test]
fn the_operator_purges_a_post_there_by_naming_its_group() {
    let dev = Dev::start();
    let (ann, _) = dev.members();
    let group = &ann.found_with(&[]);
    open_back_room(&ann, group, &[]);
    let uri = &ann.ok(&["post", group, "back", "forbidden"]).text("uri");
    dev.order("node-1", &["purge", group, uri]);
    eventually("no node has it", || {
        let is_clear = |node: &&str| dev.files_holding(node, "forbidden").is_empty();
        crate::harness::NODES.iter().all(is_clear)
    });
}

#[test]
fn a_device_that_has_heard_of_anothers_failed_taking_of_a_role_posts_at_once() {
    let mut dev = Dev::start();
    let (owner, laptop) = dev.members();
    let eve = owner.housemate("eve");
    let group = &owner.found_with(&[&laptop, &eve]);
    open_back_room(&owner, group, &[&laptop, &eve]);
    let powers = ["--permissions", "roles", "--rank", "50"];
    owner.ok(&[&["role", "create", group, "heads"][..], &powers].concat());
    owner.ok(&["role", "give", group, "heads", &laptop.did()]);
    let phone = dev.add_paired(&laptop, "phone");
    for device in [&laptop, &phone] {
        device.fresh(&["members", group]);
        device.fresh(&["read", group, "back"]);
    }
    dev.kill("phone");
    dev.go_offline("home-b");
    let taking = laptop.queue(&["role", "take", group, "staff", &eve.did()]);
    owner.ok(&["role", "take", group, "heads", &laptop.did()]);
    dev.go_online("home-b");
    assert_eq!(laptop.verdict(&taking)["reason"], "not_permitted");
    dev.restart("phone");
    eventually("the phone lists it", || {
        phone.run(&["peer", "sync"]);
        phone.run(&["outbox"]).out.contains("not_permitted")
    });

    let post = phone.ok(&["post", group, "back", "Eve stays, then"]);
    assert_eq!(post["status"], "saved");
    let export = &dev.dir().join("export").display().to_string();
    owner.ok(&["export", &post.text("group"), export]);
    owner.ok(&["audit", export]);
}

#[test]
fn a_post_waits_for_its_authors_lost_role_which_has_waited_for_their_join() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[]);
    dev.back_up_host();
    holder.ok(&["join", group]);
    open_back_room(&owner, group, &[&holder]);
    holder.fresh(&["channel", "list", group]);
    holder.fresh(&["read", group, "back"]);
    dev.go_offline("home-b");
    let post = holder.queue(&["post", group, "back", "written offline"]);
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    eventually("the seal has gone, and the channel is back", || {
        dev.seals(group).contains("Nothing is sealed")
            && owner
                .run(&["read", group, "back"])
                .out
                .contains("up to date")
    });

    dev.kill("home-a");
    dev.go_online("home-b");
    eventually("the host has put it off", || {
        let state = holder.edit(&post);
        assert_eq!(state["status"], "pending", "{state}");
        state["why"] == "waiting" && state.to_string().contains("the host has not had")
    });
    dev.restart("home-a");
    eventually("it is saved", || holder.edit(&post)["status"] == "saved");
}
