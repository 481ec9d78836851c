//! Fellow members' servers, which carry edits to the host, and verdicts, frames and bodies back.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Dev, Fields, NODES, eventually};

#[test]
fn a_post_is_saved_once_and_read_when_its_author_is_gone_for_good_after_one_sync() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let reader = dev.add_home("reader");
    let group = &a.found_private_with(&[&b, &reader]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    let uri = &a.queue(&["post", group, "general", "a draft"]).text("uri");
    a.queue(&["revise", uri, "my last words"]);
    a.queue(&["post", group, "general", "only from me", "--no-cache"]);
    assert_eq!(a.add_peer(&b)["given"], 3);
    dev.kill("home-a");
    assert!(dev.files_holding("home-b", "only from me").is_empty());

    dev.go_online("home-b");
    let shown = ["my last words", "(unavailable)"];
    eventually("it can be read", || reader.texts(group) == shown);
    assert_eq!(reader.fresh(&["group", "show", group])["seq"], 7);
    eventually("nothing is left to carry", || b.carrying() == 0);

    // The carrier stands in for the author when the host's caches have lost the text.
    dev.kill("reader");
    for node in NODES {
        dev.kill(node);
        fs::remove_dir_all(dev.process(node).dir.join("data/bodies")).unwrap();
    }
    NODES.iter().for_each(|node| dev.restart(node));
    let newcomer = dev.add_home("newcomer");
    newcomer.ok(&["join", group]);
    eventually("the carrier supplies it", || newcomer.texts(group) == shown);

    dev.restart("home-a");
    a.ok(&["retract", uri]);
    dev.until_erased("home-b", "my last words");
    dev.until_erased("home-b", "a draft");
}

#[test]
fn a_carrier_lets_no_edit_pass_a_ban_by_way_of_an_abandoned_one() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let banned = dev.add_home("banned");
    let group = &a.found_private_with(&[&b, &banned]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    // The ban waits behind a slip, from which only its author can free it.
    let missing = hearth_core::EditId([1; 28]).to_string();
    a.queue(&["invite", "revoke", group, &missing]);
    let ban = a.queue(&["ban", group, &banned.did()]);
    let link = a.queue(&["channel", "create", group, "regretted"]);
    let later = a.queue(&["channel", "create", group, "about-the-banned"]);
    assert_eq!(a.meet_once(&b)["given"], 4);
    a.queue(&["abandon", &link.text("id")]);
    a.meet_once(&b);
    dev.kill("home-a");

    dev.go_online("home-b");
    let shown = || b.fresh(&["group", "show", group]).to_string();
    // The carrier's own edit is answered after all that it has sent meanwhile.
    eventually("the abandonment is carried", || b.carrying() != 5);
    b.post(group, "later");
    assert!(!shown().contains("about-the-banned"));
    dev.restart("home-a");
    let [ban, later] = [ban, later].map(|it| a.verdict(&it)["seq"].as_u64().unwrap());
    assert!(ban < later);
}

#[test]
fn a_carrier_brings_a_whole_chain_of_moderation_and_posts() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    for name in ["one", "two", "three", "four", "five"] {
        a.queue(&["channel", "create", group, name]);
    }
    let texts = a.queue_posts(group, 20);
    assert_eq!(a.meet_once(&b)["given"], 25);
    dev.kill("home-a");
    dev.go_online("home-b");
    eventually("all are saved", || b.texts(group) == texts);
}

#[test]
fn three_carriers_submit_one_edit_across_a_failover_and_get_one_answer() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let names = ["home-b", "home-c", "home-d"];
    let carriers = [b, dev.add_home(names[1]), dev.add_home(names[2])];
    let group = &a.found_private_with(&carriers.each_ref());
    dev.go_offline("home-a");
    let post = a.queue(&["post", group, "general", "three ways"]);
    dev.kill("home-a");
    dev.back_up("home-a");
    dev.restart_offline("home-a");

    // The leader takes the edit, and dies before anyone has heard of it.
    let leader = dev.leader(group);
    let followers = || NODES.into_iter().filter(|node| *node != leader);
    names.iter().for_each(|name| dev.go_offline(name));
    for carrier in &carriers {
        assert_eq!(a.meet_once(carrier)["given"], 1);
    }
    dev.kill("home-a");
    followers().for_each(|node| dev.signal(node, Signal::STOP));
    names.iter().for_each(|name| dev.go_online(name));
    for carrier in &carriers {
        assert_eq!(carrier.ok(&["read", group])["stale"], true);
        assert_eq!(carrier.carrying(), 1);
    }
    dev.kill(leader);
    followers().for_each(|node| dev.signal(node, Signal::CONT));

    // Three copies of the author each ask one carrier.
    for carrier in &carriers {
        eventually("it has its answer", || carrier.carrying() == 0);
        assert_eq!(carrier.texts(group), ["three ways"]);
        assert_eq!(carrier.fresh(&["group", "show", group])["seq"], 6);
        dev.restore("home-a");
        dev.restart_offline("home-a");
        assert_eq!(a.edit(&post)["status"], "pending");
        a.add_peer(carrier);
        assert_eq!(a.verdict(&post)["seq"], 6);
        dev.kill("home-a");
    }
}

#[test]
fn a_cut_off_member_reads_and_writes_through_a_peer() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let owner = dev.add_home("owner");
    let group = &owner.found_private_with(&[&a, &b]);
    let regretted = &owner.post(group, "regretted");
    a.texts(group);
    dev.go_offline("home-a");
    owner.post(group, "while a was away");
    owner.ok(&["retract", regretted]);
    let (saved, rejected) = (
        a.queue(&["post", group, "general", "by way of b"]),
        a.queue(&["channel", "create", group, "mine"]),
    );

    a.add_peer(&b);
    assert_eq!(a.verdict(&saved)["seq"], 8);
    assert_eq!(a.verdict(&rejected)["reason"], "not_permitted");
    owner.post(group, "and later");
    eventually("its view keeps up", || {
        a.stale_texts(group)[1..] == ["while a was away", "by way of b", "and later"]
    });
    dev.until_erased("home-a", "regretted");
    dev.go_offline("home-a");
    assert_eq!(a.ok(&["read", group])["seq"], 9);
}

#[test]
fn a_member_who_is_banned_meanwhile_gets_the_verdict_from_the_carrier_and_nothing_else() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let owner = dev.add_home("owner");
    let group = &owner.found_private_with(&[&a, &b]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    let late = a.queue(&["post", group, "general", "too late"]);
    a.meet_once(&b);
    owner.ok(&["ban", group, &a.did()]);
    owner.post(group, "now that a is gone");
    dev.go_online("home-b");
    b.texts(group);
    dev.until_erased("home-b", "too late");

    a.add_peer(&b);
    assert_eq!(a.verdict(&late)["reason"], "banned");
    assert!(a.records(group).contains(&"too late".into()));
    assert!(a.fails(&["read", group]).contains("private"));
    assert!(dev.files_holding("home-a", "now that a is gone").is_empty());
}

#[test]
fn with_everyone_cut_off_a_public_groups_frames_and_edits_go_from_peer_to_peer() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = dev.add_home("home-c");
    let (public, private) = (&c.found_with(&[&a, &b]), &c.found_private_with(&[&a, &b]));
    for member in [&a, &b, &c] {
        member.fresh(&["members", public]);
    }
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    c.post(public, "news");
    c.post(private, "a secret");
    assert_eq!(
        [c.texts(public), c.texts(private)],
        [["news"], ["a secret"]]
    );
    dev.go_offline("home-c");
    a.queue(&["post", public, "general", "two hops"]);
    let withdrawn = a
        .queue(&["post", public, "general", "withdrawn"])
        .text("uri");
    a.queue(&["post", private, "general", "one hop"]);

    for (from, to) in [(&a, &b), (&b, &c), (&a, &b)] {
        from.meet_once(to);
    }
    assert_eq!(a.stale_texts(public), ["news"]);
    assert_eq!([b.carrying(), c.carrying()], [3, 2]);
    // Nobody can confirm who is in the private group, so only its author's own choice moves anything.
    assert!(b.stale_texts(private).is_empty());
    assert!(dev.files_holding("home-c", "one hop").is_empty());

    a.queue(&["retract", &withdrawn]);
    a.meet_once(&b);
    b.meet_once(&c);
    assert!(dev.files_holding("", "withdrawn").is_empty());
    dev.go_online("home-c");
    eventually("the last in the line delivers", || c.carrying() == 0);
    assert!(c.texts(public).contains(&"two hops".into()));
}

#[test]
fn a_carrier_that_loses_a_private_group_erases_what_it_carried() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "entrusted"]);
    a.meet_once(&b);
    eventually("it is saved", || b.texts(group) == ["entrusted"]);
    dev.go_online("home-a");
    a.ok(&["ban", group, &b.did()]);
    dev.until_erased("home-b", "entrusted");
}

#[test]
fn a_peer_has_a_quota_which_its_retractions_may_pass() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = dev.add_home("home-c");
    let group = &a.found_private_with(&[&b, &c]);
    dev.add_option("home-b", "--peer-quota=1");
    ["home-a", "home-b", "home-c"]
        .iter()
        .for_each(|name| dev.go_offline(name));
    let long = |number| format!("<{number}> {}", "x".repeat(60_000));
    let posts: Vec<_> = (0..40)
        .map(|number| a.queue(&["post", group, "general", &long(number)]))
        .collect();
    let met = a.meet_once(&b);
    assert_eq!((&met["given"], &met["left"]), (&17.into(), &23.into()));
    assert_eq!(a.meet_once(&b)["given"], 0);
    c.queue(&["post", group, "general", &long(40)]);
    assert_eq!(c.meet_once(&b)["given"], 1);

    a.queue(&["retract", &posts[0].text("uri")]);
    a.meet_once(&b);
    assert!(dev.files_holding("home-b", "<0> x").is_empty());

    dev.go_online("home-b");
    a.add_peer(&b);
    eventually("the rest follows as room is made", || {
        a.ok(&["status"])["pending"] == 0
    });
}

#[test]
fn a_peer_is_given_no_text_by_a_member_who_has_just_banned_them() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    let banned = &b.did();
    a.add_peer(&b);
    for member in [&a, &b] {
        member.fresh(&["members", group]);
    }
    // He is not there to be given the first post until the ban is written.
    dev.kill("home-b");
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "a secret from before"]);
    a.queue(&["ban", group, banned]);
    a.queue(&["post", group, "general", "a secret from after"]);
    dev.restart_offline("home-b");
    eventually("he carries the ban", || {
        a.run(&["peer", "sync"]);
        b.carrying() != 0
    });
    assert!(dev.files_holding("home-b", "a secret").is_empty());
}

#[test]
fn a_peer_brings_the_texts_of_every_channel() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let names = Vec::from_iter((0..18).map(|it| format!("room{it}")));
    let create = |name: &String| drop(b.ok(&["channel", "create", group, name]));
    names.iter().for_each(create);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    b.ok(&["post", group, &names[17], "the bridge is out"]);
    a.add_peer(&b);
    eventually("it is shown", || {
        a.ok(&["peer", "sync"]);
        let read = a.ok(&["read", group, &names[17]]);
        read.column("posts", "text") == ["the bridge is out"]
    });
}

#[test]
fn a_carrier_saves_a_post_behind_a_draft_that_another_device_has_retracted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let phone = dev.add_paired(&a, "phone");
    // A server that is killed keeps only the view that it has shown.
    [&a, &b].iter().for_each(|it| drop(it.texts(group)));
    for name in ["home-a", "home-b", "phone"] {
        dev.go_offline(name);
    }
    let sync = || {
        eventually("they have synced", || {
            phone.run(&["peer", "sync"]).code == 0
        })
    };
    let draft = &a.queue(&["post", group, "general", "a draft"]).text("uri");
    a.queue(&["post", group, "general", "kept"]);
    sync();
    let retraction = phone.queue(&["retract", draft]);
    eventually("the author's server has the retraction", || {
        sync();
        a.fates().iter().any(|it| it[0] == retraction["id"])
    });
    dev.kill("phone");
    assert_eq!(a.meet_once(&b)["given"], 3);
    dev.kill("home-a");

    dev.go_online("home-b");
    eventually("nothing is left to carry", || b.carrying() == 0);
    eventually("the post can be read", || b.texts(group) == ["kept"]);
}
