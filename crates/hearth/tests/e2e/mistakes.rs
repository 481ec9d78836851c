//! A member's mistake is refused, and leaves nothing behind.

use serde_json::json;

use crate::following::{catalog_keeper, keep_one_replica};
use crate::harness::{Cli, Dev, Fields, NODES, eventually};
use crate::keys::add_device;

#[test]
fn a_post_that_is_named_with_the_wrong_group_is_refused_on_any_device() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (right, wrong) = (&a.found_with(&[&b]), &a.found_with(&[&b]));
    let (uri, other) = (&a.post(right, "still here"), &a.post(wrong, "elsewhere"));
    for (member, args) in [
        (&a, &["retract", uri, "--group", wrong][..]),
        (&a, &["revise", uri, "changed", "--group", wrong]),
        (&a, &["hide", uri, "--group", wrong]),
        (&a, &["pin", other, "--below", uri, "--group", wrong]),
        (&b, &["react", uri, "🔥", "--group", wrong]),
        (&b, &["post", wrong, "general", "yes", "--reply-to", uri]),
    ] {
        assert!(member.fails(args).contains(right), "{args:?}");
    }

    // This device knows neither the post nor its group.
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    laptop.texts(wrong);
    let refusal = laptop.fails(&["retract", uri, "--group", wrong]);
    assert!(refusal.contains("has no post"), "{refusal}");
    assert_eq!(b.texts(right), ["still here"]);
    laptop.ok(&["retract", uri, "--group", right]);
    assert_eq!(b.texts(right), ["(retracted)"]);
}

#[test]
fn a_retraction_that_is_queued_offline_for_the_wrong_group_says_so_and_finds_its_post() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (right, wrong) = (&a.found_with(&[&b]), &a.found_with(&[&b]));
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    for group in [right, wrong] {
        laptop.texts(group);
    }
    dev.go_offline("laptop");
    let uris = ["misplaced", "well placed"].map(|text| a.post(right, text));
    let missed = laptop.queue(&["retract", &uris[0], "--group", wrong]);
    let hit = laptop.queue(&["retract", &uris[1], "--group", right]);

    dev.go_online("laptop");
    eventually("both are checked", || {
        laptop.verdict(&missed)["why"] == "no_such_post" && laptop.verdict(&hit)["why"].is_null()
    });
    assert!(laptop.run(&["outbox"]).out.contains("took nothing down"));
    eventually("both posts are down", || {
        b.texts(right) == ["(retracted)"; 2]
    });
}

#[test]
fn a_retraction_for_the_wrong_group_finds_its_post_though_its_author_has_left_that_group() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (right, wrong) = (&b.found_with(&[&a]), &b.found_private_with(&[&a]));
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    for group in [right, wrong] {
        laptop.texts(group);
    }
    dev.kill("laptop");
    let uris = [a.post(right, "misplaced"), a.post(wrong, "well placed")];
    // No peer is left that could tell it where the posts are.
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.restart_offline("laptop");
    let [missed, hit] = uris.map(|uri| laptop.queue(&["retract", &uri, "--group", wrong]));
    laptop.queue(&["leave", wrong]);

    dev.go_online("laptop");
    eventually("both are checked", || {
        laptop.verdict(&missed)["why"] == "no_such_post" && laptop.verdict(&hit)["why"].is_null()
    });
    eventually("the post goes", || laptop.texts(right) == ["(retracted)"]);
}

#[test]
fn a_retraction_for_the_wrong_group_finds_its_post_once_the_right_one_is_in_reach() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    keep_one_replica(&dev);
    let keeper = catalog_keeper(&dev);
    let found_on = |is_keepers: bool| {
        let mut groups = std::iter::repeat_with(|| a.found_with(&[]));
        groups.find(|it| (dev.leader(it) == keeper) == is_keepers)
    };
    let (right, wrong) = (&found_on(false).unwrap(), &found_on(true).unwrap());
    let (away, laptop) = (dev.leader(right), dev.add_home("laptop"));
    add_device(&a, &laptop);
    for group in [right, wrong] {
        laptop.texts(group);
    }
    dev.kill("laptop");
    let uri = &a.post(right, "misplaced");
    // No peer is left that could tell it where the post is.
    dev.kill("home-a");
    dev.restart_offline("laptop");
    let missed = laptop.queue(&["retract", uri, "--group", wrong]);

    dev.kill(away);
    dev.reroute("laptop", dev.process(keeper).address.parse().unwrap());
    eventually("it is told", || {
        laptop.edit(&missed)["why"] == "no_such_post"
    });
    dev.go_offline("laptop");
    dev.restart(away);
    dev.go_online("laptop");
    eventually("the post goes", || laptop.texts(right) == ["(retracted)"]);
}

#[test]
fn volumes_that_were_swapped_by_mistake_work_again_when_they_are_put_back() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "before");
    let swapped = ["node-2", "node-3"];
    let swap = |dev: &Dev| {
        let [one, other] = swapped.map(|node| dev.process(node).dir.join("data"));
        let aside = dev.dir().join("aside");
        for (from, to) in [(&one, &aside), (&other, &one), (&aside, &other)] {
            std::fs::rename(from, to).unwrap();
        }
    };
    NODES.iter().for_each(|node| dev.until_ready(node));
    swapped.iter().for_each(|node| dev.kill(node));
    swap(&dev);
    for (node, owner) in swapped.into_iter().zip([3, 2]) {
        dev.restart(node);
        let refusal = format!("the data folder is node {owner}'s");
        let log = dev.dir().join(format!("logs/{node}.log"));
        eventually(&refusal, || {
            std::fs::read_to_string(&log).unwrap().contains(&refusal)
        });
        dev.kill(node);
    }
    swap(&dev);
    swapped.iter().for_each(|node| dev.restart(node));
    NODES.iter().for_each(|node| dev.until_ready(node));
    a.post(group, "after");
    assert_eq!(a.texts(group), ["before", "after"]);
}

#[track_caller]
fn check_has_no_group(member: &Cli) {
    eventually("nothing is left of the group", || {
        let status = member.ok(&["status"]);
        status["pending"] == 0 && status["groups"] == json!([])
    });
    member.ok(&["flush"]);
}

#[test]
fn a_group_that_the_host_would_not_found_is_left_on_no_device() {
    let mut dev = Dev::start();
    for node in NODES {
        let path = dev.process(node).dir.join("config.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        let closed = config.replace("anyone_may_found = true", "anyone_may_found = false");
        std::fs::write(path, closed).unwrap();
        dev.go_online(node);
    }
    let first = dev.add_home("first");
    eventually("it has met its host", || {
        first.ok(&["status"])["connected"] == true
    });
    assert_eq!(first.rejected(&["group", "create", "Ghost"]), "refused");
    check_has_no_group(&first);

    dev.go_offline("first");
    let group = first.queue(&["group", "create", "Ghost"]).text("group");
    let post = first.queue(&["post", &group, "general", "to nobody"]);
    dev.go_online("first");
    check_has_no_group(&first);
    let second = dev.add_paired(&first, "second");
    check_has_no_group(&second);

    assert_eq!(second.records(&group), ["to nobody"]);
    second.run(&["retract", &post.text("uri")]);
    dev.until_erased("first", "to nobody");
    dev.go_online("second");
    [first, second].iter().for_each(check_has_no_group);
}

#[test]
fn the_key_of_another_host_is_taken_only_by_a_server_without_groups() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let host = a.ok(&["status"]).text("host");
    let stranger = format!("--host-key={}", a.ok(&["whoami"]).text("device"));
    dev.kill("home-a");
    let mut start = a.command(&["home", &stranger]).spawn().unwrap();
    // If it does start, this ends it.
    let ended = (0..200).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        start.try_wait().unwrap().is_some()
    });
    start.kill().unwrap();
    let refusal = String::from_utf8(start.wait_with_output().unwrap().stderr).unwrap();
    assert!(ended && refusal.contains(&host), "{refusal}");
    dev.restart("home-a");
    a.post("Fireside", "still at home");

    let server = format!("--server={}", dev.process("node-1").address);
    let new = dev.add_home_with("new", &[server, stranger.clone()]);
    dev.kill("new");
    let mut command = dev.process("new").command.clone();
    command.retain(|word| *word != stranger);
    command.push(format!("--host-key={host}"));
    dev.run("new", command);
    new.found_with(&[]);
}

#[test]
fn an_invite_of_another_group_is_not_revoked() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let (right, wrong) = (&a.found_with(&[]), &a.found_with(&[]));
    let invite = a.ok(&["invite", "create", right]);
    for named in ["code", "id"].map(|it| invite.text(it)) {
        let refusal = a.fails(&["invite", "revoke", wrong, &named]);
        assert!(refusal.contains(right), "{refusal}");
    }
    a.ok(&["invite", "revoke", right, &invite.text("code")]);
}
