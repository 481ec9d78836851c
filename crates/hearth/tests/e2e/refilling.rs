//! How posts' texts and files get back into the host's caches.

use std::fs;

use crate::attachments::{file, save, until_cached};
use crate::harness::{Cli, Dev, Fields, NODES, eventually};

/// What `hearth cluster blank` says of one group.
fn blank(dev: &Dev, group: &str) -> Option<String> {
    let config = format!(
        "--config={}/restored/node-2/config.toml",
        dev.dir().display()
    );
    let ran = Cli::new(dev.dir()).run(&["cluster", "blank", &config]);
    assert!(ran.out.starts_with("The host has no text for"), "{ran:?}");
    let mut lines = ran.out.lines();
    lines.find_map(|line| Some(line.trim().strip_prefix(&group[..12])?.trim().into()))
}

#[test]
fn returning_servers_offer_their_live_texts_and_files_though_nobody_asks_for_them() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let group = &owner.found_private_with(&[&author]);
    let file = format!("{}/file", dev.dir().display());
    fs::write(&file, "a cut list").unwrap();
    author.ok(&["post", group, "general", "with a file", "--attach", &file]);
    author.ok(&[
        "revise",
        &author.post(group, "first thought"),
        "second thought",
    ]);
    author.ok(&["retract", &author.post(group, "regretted")]);
    author.ok(&["post", group, "general", "not to be kept", "--no-cache"]);
    author.ok(&["leave", group]);
    dev.back_up_host();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    assert_eq!(blank(&dev, group).as_deref(), Some("3 of 3"));

    // The list outlasts a restart, and no reader is left who could ask.
    dev.kill("home-a");
    dev.restart("home-b");
    dev.until_noticed("home-b");
    dev.kill("home-b");
    dev.restart("home-b");
    let holds = |node, text| !(dev.files_holding(&format!("restored/{node}"), text)).is_empty();
    for node in NODES {
        for text in ["with a file", "a cut list", "second thought"] {
            eventually(&format!("{node} has {text}"), || holds(node, text));
        }
        for text in ["first thought", "regretted", "not to be kept"] {
            assert!(!holds(node, text), "{node} has {text}");
        }
    }
    assert_eq!(blank(&dev, group).as_deref(), Some("1 of 3"));
}

#[test]
fn a_peer_that_missed_a_lost_retraction_gives_no_text_to_a_view_of_the_new_epoch() {
    let mut dev = Dev::start();
    let (reader, author) = dev.members();
    let keeper = dev.add_home("keeper");
    let group = &reader.found_with(&[&author, &keeper]);
    // A reader who saw the retraction would bar the text anyway, and might carry the retraction back.
    dev.kill("home-a");
    let post = author.post(group, "regretted");
    assert_eq!(keeper.texts(group), ["regretted"]);
    keeper.fresh(&["members", group]);
    dev.back_up_host();
    dev.go_offline("keeper");
    author.ok(&["retract", &post]);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("home-a");

    eventually("the post is back", || {
        reader.texts(group) == ["(unavailable)"]
    });
    dev.go_offline("home-a");
    assert_eq!(reader.meet_once(&keeper)["bodies"], 0);
    assert_eq!(
        reader.ok(&["read", group]).column("posts", "status"),
        ["unavailable"]
    );
}

#[test]
fn the_host_takes_what_is_offered_during_a_suspension_or_a_hiding_ban_and_shows_it_only_afterwards()
{
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (owner, author) = dev.members();
    let [suspended, banning] = &[(); 2].map(|()| owner.found_with(&[&author]));
    let posts = [(suspended, "paused"), (banning, "barred")].map(|(group, word)| {
        let (path, caption) = (file(&folder, word, 100), format!("{word} caption"));
        author.post(group, &format!("{word} words"));
        let post = author.ok(&["post", group, "general", &caption, "--attach", &path]);
        (group, word, post.text("uri"), path)
    });
    owner.ok(&["ban", banning, &author.did(), "--hide-posts"]);
    dev.order("node-1", &["suspend", suspended]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    for (group, word, uri, path) in &posts {
        for node in NODES.map(|node| format!("restored/{node}")) {
            for text in ["words", "caption", "0"].map(|rest| format!("{word} {rest}")) {
                eventually(&format!("{node} has {text}"), || {
                    !dev.files_holding(&node, &text).is_empty()
                });
            }
        }
        let reader = dev.add_home(word);
        assert!(reader.texts(group).iter().all(|it| !it.contains(word)));
        assert!(save(&reader, group, uri, "1", path).is_err());
    }

    let did = &author.did();
    dev.kill("home-b");
    let config = format!(
        "--config={}/restored/node-1/config.toml",
        dev.dir().display()
    );
    let resumed = Cli::new(dev.dir()).run(&["cluster", "resume", suspended, &config]);
    assert_eq!(resumed.code, 0, "{resumed:?}");
    owner.ok(&["unban", banning, did]);
    let newcomer = dev.add_home("newcomer");
    for (group, word, uri, path) in &posts {
        let texts = ["words", "caption"].map(|rest| format!("{word} {rest}"));
        eventually("they are shown", || newcomer.texts(group) == texts);
        eventually("it can be had", || {
            save(&newcomer, group, uri, "1", path).is_ok()
        });
    }
}

#[test]
fn a_post_that_was_unhidden_while_its_owner_was_out_of_the_group_is_offered_again() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (owner, author) = dev.members();
    let (group, plans) = (
        &owner.found_private_with(&[&author]),
        &file(&folder, "plans", 100),
    );
    let post = author.ok(&["post", group, "general", "", "--attach", plans]);
    until_cached(&dev, "plans 0");
    author.ok(&["records"]);
    owner.ok(&["hide", &post.text("uri")]);
    dev.empty_caches();
    author.ok(&["leave", group]);
    eventually("the view is gone", || {
        author.run(&["read", group]).code != 0
    });
    owner.ok(&["unhide", &post.text("uri")]);
    author.ok(&["join", group]);
    until_cached(&dev, "plans 0");
}

#[test]
fn a_post_that_was_unhidden_after_its_owner_left_for_good_is_fetched_again() {
    check_a_former_members_post_is_fetched(false);
}

#[test]
fn a_post_that_was_unhidden_before_its_absent_owner_was_removed_is_fetched_again() {
    check_a_former_members_post_is_fetched(true);
}

/// Its owner leaves before the hiding, unless they are removed after the unhiding.
fn check_a_former_members_post_is_fetched(is_removed: bool) {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (owner, author) = dev.members();
    let (group, plans) = (
        &owner.found_private_with(&[&author]),
        &file(&folder, "plans", 100),
    );
    let post = author.ok(&["post", group, "general", "", "--attach", plans]);
    until_cached(&dev, "plans 0");
    let did = author.did();
    if !is_removed {
        author.ok(&["leave", group]);
    }
    dev.kill("home-b");
    owner.ok(&["hide", &post.text("uri")]);
    dev.empty_caches();
    owner.ok(&["unhide", &post.text("uri")]);
    if is_removed {
        owner.ok(&["remove", group, &did]);
    }
    dev.kill("home-a");
    dev.restart("home-b");
    until_cached(&dev, "plans 0");

    dev.kill("home-b");
    let newcomer = dev.add_home("newcomer");
    newcomer.ok(&["join", group]);
    eventually("it can be had", || {
        save(&newcomer, group, &post.text("uri"), "1", plans).is_ok()
    });
}

#[test]
fn the_files_of_another_devices_revision_are_copied_though_that_device_is_gone() {
    let (mut dev, folder) = (Dev::start(), tempfile::tempdir().unwrap());
    let (a, b) = dev.members();
    let (group, plans) = (&b.found_with(&[&a]), &file(&folder, "plans", 100));
    let post = a.ok(&["post", group, "general", "tpyo", "--attach", plans]);
    until_cached(&dev, "plans 0");
    let phone = dev.add_paired(&a, "phone");
    phone.fresh(&["members", group]);
    b.fresh(&["members", group]);
    dev.kill("home-a");
    // A carrier takes no files, so the revision is saved without them.
    dev.go_offline("phone");
    phone.queue(&["revise", &post.text("uri"), "typo"]);
    phone.add_peer(&b);
    dev.kill("phone");
    eventually("it is saved", || b.texts(group) == ["typo"]);
    // The host keeps a file that the new version pins too, so it has to lose it in another way.
    until_cached(&dev, "typo");
    until_cached(&dev, "plans 0");
    for node in NODES {
        dev.kill(node);
        std::fs::remove_dir_all(dev.process(node).dir.join("data/bodies/parts")).unwrap();
        dev.until_erased(node, "plans 0");
    }
    NODES.iter().for_each(|node| dev.restart(node));
    dev.restart("home-a");
    until_cached(&dev, "plans 0");
}

#[test]
fn a_text_that_a_carrier_was_not_given_is_offered_once_its_post_is_saved() {
    let (mut dev, text) = (Dev::start(), "kept from the carrier");
    let (owner, author) = dev.members();
    let carrier = dev.add_home("carrier");
    let group = &owner.found_with(&[&author, &carrier]);
    author.post(group, "from before");
    dev.back_up_host();
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    let holds =
        |dev: &Dev, node, text| !(dev.files_holding(&format!("restored/{node}"), text)).is_empty();
    for node in NODES {
        eventually("the author has made its offers", || {
            holds(&dev, node, "from before")
        });
    }
    for member in [&author, &carrier] {
        eventually("the seal is seen", || {
            !member.fresh(&["group", "show", group])["seal"].is_null()
        });
        member.fresh(&["members", group]);
    }

    // A server that takes the group for sealed gives out no text.
    dev.go_offline("home-b");
    let post = author.queue(&["post", group, "general", text]);
    dev.go_offline("carrier");
    assert_eq!(author.meet_once(&carrier)["given"], 1);
    dev.kill("home-b");
    dev.waive_seal(group);
    dev.go_online("carrier");
    eventually("it is delivered", || carrier.carrying() == 0);
    assert_eq!(carrier.texts(group), ["from before", "(unavailable)"]);
    // The author's own view would ask for a text among the newest.
    carrier.queue_posts(group, 200);
    carrier.ok(&["flush"]);
    dev.restart_offline("home-b");
    author.meet_once(&carrier);
    eventually("only its text is awaited", || {
        author.edit(&post)["why"] != "offline"
    });
    assert_eq!(author.edit(&post)["status"], "pending");
    dev.kill("carrier");
    dev.go_online("home-b");
    assert_eq!(author.verdict(&post)["status"], "saved");
    for node in NODES {
        eventually("it is cached", || holds(&dev, node, text));
    }
}
