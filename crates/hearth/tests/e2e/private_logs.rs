//! A group and its private logs are one thing, for names, order, carrying and retracting.

use std::time::{Duration, Instant};

use hearth_home::api::{CloseReport, GetThread, Write};
use serde_json::json;

use crate::harness::{Cli, Dev, Fields, PATIENCE, eventually, slow_link};
use crate::keys::add_device;
use crate::reports::reasons;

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

/// The texts that stand in both channels and among the reports, as the owner reads them.
fn standing(owner: &Cli, group: &str) -> Vec<String> {
    let read = |channel| {
        owner
            .fresh(&["read", group, channel])
            .column("posts", "text")
    };
    let texts = [read("general"), read("back"), reasons(owner, group)].concat();
    let texts = texts.iter().filter_map(|it| it.as_str().map(Into::into));
    texts.collect()
}

/// A group with a private channel, whose holder has a second device that has seen nothing and has no peer.
fn with_blind_phone(dev: &mut Dev, is_public: bool) -> (Cli, Cli, Cli, String) {
    let (owner, laptop) = dev.members();
    let group = match is_public {
        true => owner.found_with(&[&laptop]),
        false => owner.found_private_with(&[&laptop]),
    };
    let phone = dev.add_home("phone");
    add_device(&laptop, &phone);
    dev.kill("phone");
    open_back_room(&owner, &group, &[&laptop]);
    (owner, laptop, phone, group)
}

#[test]
fn retract_all_asks_the_host_for_the_logs_of_a_member_and_of_one_who_is_banned() {
    for is_banned in [false, true] {
        let mut dev = Dev::start();
        let (owner, laptop, phone, group) = &with_blind_phone(&mut dev, false);
        let uri = &laptop.post(group, "open");
        laptop.ok(&["post", group, "back", "private"]);
        laptop.ok(&["report", uri, "reported"]);
        assert_eq!(standing(owner, group), ["open", "private", "reported"]);
        if is_banned {
            owner.ok(&["ban", group, &laptop.did()]);
        }
        dev.kill("home-b");
        dev.restart("phone");
        eventually("it is done", || {
            phone.run(&["retract-all", group]).code == 0
        });
        assert!(standing(owner, group).is_empty());
    }
}

#[test]
fn retract_all_everywhere_reaches_a_group_that_was_joined_on_another_device() {
    let mut dev = Dev::start();
    let (owner, laptop, phone, group) = &with_blind_phone(&mut dev, true);
    let later = &owner.found_with(&[laptop]);
    laptop.post(later, "regretted");
    laptop.ok(&["post", group, "back", "private"]);
    dev.kill("home-b");
    dev.restart("phone");
    phone.texts(group);
    eventually("it is done", || {
        phone.run(&["retract-all", "--everywhere"]).code == 0
    });
    assert_eq!(owner.texts(later), ["(retracted)"]);
    assert!(standing(owner, group).is_empty());
}

#[test]
fn a_former_holder_retracts_another_devices_private_posts_online_and_offline() {
    let mut dev = Dev::start();
    let (owner, laptop, phone, group) = &with_blind_phone(&mut dev, true);
    let uris = ["a", "b", "c", "d"].map(|it| laptop.ok(&["post", group, "back", it]).text("uri"));
    owner.ok(&["role", "take", group, "staff", &laptop.did()]);
    dev.kill("home-b");
    let queue_and_flush = |dev: &mut Dev, uri: &str| {
        dev.restart_offline("phone");
        phone.queue(&["retract", uri, "--group", group]);
        dev.go_online("phone");
        eventually("it is done", || phone.run(&["flush"]).code == 0);
    };
    // The group's own log saves this guess, and rejects the one that is made after leaving.
    queue_and_flush(&mut dev, &uris[0]);
    assert_eq!(standing(owner, group), ["b", "c", "d"]);
    for args in [&[uris[1].as_str()][..], &[&uris[2], "--group", group]] {
        phone.run(&[&["retract"], args].concat());
        eventually("it is done", || phone.run(&["flush"]).code == 0);
    }
    assert_eq!(standing(owner, group), ["d"]);
    phone.ok(&["leave", group]);
    dev.kill("phone");
    queue_and_flush(&mut dev, &uris[3]);
    assert!(standing(owner, group).is_empty());
}

#[test]
fn a_private_channel_is_found_before_anything_has_opened_it() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    open_back_room(&owner, group, &[]);
    let uri = &owner.ok(&["post", group, "back", "welcome"]).text("uri");
    let late = dev.add_home("late");
    late.ok(&["join", group]);
    // Over a long way, the task that opens channels takes several round trips more than the command.
    let node = dev.process("node-1").address.rsplit('/').next().unwrap();
    let far = slow_link(node.parse().unwrap(), Duration::from_millis(300));
    for (name, member) in [("home-b", &holder), ("late", &late)] {
        let did = member.did();
        dev.kill(name);
        owner.ok(&["role", "give", group, "staff", &did]);
    }
    dev.run_against("home-b", far);
    eventually("the post is shown", || {
        let ran = holder.run(&["show", uri, "--group", group, "--json"]);
        assert_ne!(ran.json()["error"], "not_found");
        ran.code == 0
    });
    dev.run_against("late", far);
    let unread = late.fresh(&["unread", group]);
    assert_eq!(unread.column("channels", "name"), ["general", "back"]);
}

#[test]
fn a_fresh_thread_has_every_reply_that_its_post_counts() {
    let dev = Dev::start();
    let (writer, reader) = dev.members();
    let group = &writer.found_with(&[&reader]);
    let root = &writer.post(group, "the question");
    let (writer, reader) = (writer.api(), reader.api());
    let reply = json!({"post": {"channel": "general", "text": "an answer", "parent": root}});
    let reply: Write = serde_json::from_value(json!({"group": group, "change": reply})).unwrap();
    let ask = json!({"group": group, "post": root, "limit": 1000});
    let ask: GetThread = serde_json::from_value(ask).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| (0..600).for_each(|_| drop(writer.call(&reply).unwrap())));
        let deadline = Instant::now() + PATIENCE;
        loop {
            let thread = reader.call(&ask).unwrap();
            let counted = thread.post.post.replies as usize;
            assert!(thread.as_of.stale || thread.replies.len() == counted);
            assert!(Instant::now() < deadline, "the replies never came");
            if counted == 600 {
                break;
            }
        }
    });
}

#[test]
fn leaving_and_closing_wait_for_earlier_edits_in_private_logs() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    open_back_room(&owner, group, &[&holder]);
    let uri = &owner.post(group, "rude");
    holder.texts(group);
    dev.go_offline("home-b");
    // The second waits out the reports' slow mode.
    let mut edits = Vec::from(["one", "two"].map(|it| holder.queue(&["report", uri, it])));
    edits.push(holder.queue(&["leave", group]));
    dev.go_offline("home-a");
    edits.extend((0..20).map(|_| owner.queue(&["post", group, "back", "last words"])));
    edits.push(owner.queue(&["channel", "close", group, "back"]));
    ["home-a", "home-b"].iter().for_each(|it| dev.go_online(it));
    for (place, edit) in edits.iter().enumerate() {
        let author = if place < 3 { &holder } else { &owner };
        assert_eq!(author.verdict(edit)["status"], "saved", "{edit}");
    }
}

#[test]
fn a_report_does_not_pass_its_authors_failed_ban_of_a_moderator() {
    let mut dev = Dev::start();
    let (owner, one) = dev.members();
    let other = dev.add_home("other");
    let group = &owner.found_with(&[&one, &other]);
    owner.ok(&["role", "create", group, "mods", "--permissions", "hide,ban"]);
    for holder in [&one, &other] {
        owner.ok(&["role", "give", group, "mods", &holder.did()]);
    }
    let uri = &other.post(group, "rude");
    one.texts(group);
    dev.go_offline("home-b");
    let ban = one.queue(&["ban", group, &other.did()]);
    let report = one.queue(&["report", uri, "now that they are gone"]);
    dev.go_online("home-b");
    assert_eq!(one.verdict(&ban)["status"], "rejected");
    assert_eq!(one.verdict(&report)["reason"], "dependency_rejected");
}

#[test]
fn a_groups_first_report_can_be_abandoned() {
    let mut dev = Dev::start();
    let (owner, reporter) = dev.members();
    let group = &owner.found_with(&[&reporter]);
    let uri = &owner.post(group, "fine");
    reporter.texts(group);
    dev.go_offline("home-b");
    let report = reporter.queue(&["report", uri, "a mistaken charge"]);
    reporter.queue(&["abandon", &report.text("id")]);
    dev.go_online("home-b");
    eventually("all has its verdict", || {
        reporter.ok(&["status"])["pending"] == 0
    });
    assert!(reasons(&owner, group).is_empty());
    assert!(dev.files_holding("home-a", "mistaken charge").is_empty());
}

#[test]
fn any_peer_carries_a_former_holders_retraction_and_only_a_moderator_a_report() {
    let mut dev = Dev::start();
    let (owner, bob) = dev.members();
    let plain = dev.add_home("plain");
    let group = &owner.found_with(&[&bob, &plain]);
    open_back_room(&owner, group, &[&bob]);
    let target = &owner.post(group, "rude");
    owner.ok(&["report", target, "earlier"]);
    let uri = &bob.ok(&["post", group, "back", "regretted"]).text("uri");
    owner.ok(&["role", "take", group, "staff", &bob.did()]);
    for member in [&bob, &plain] {
        member.texts(group);
        member.fresh(&["members", group]);
    }
    dev.go_offline("home-b");
    let retraction = bob.queue(&["retract", uri]);
    let report = bob.queue(&["report", target, "secret charge"]);

    for (peer, edit) in [(&plain, &retraction), (&owner, &report)] {
        assert_eq!(bob.edit(edit)["status"], "pending");
        bob.add_peer(peer);
        eventually("it is carried", || {
            bob.run(&["peer", "sync"]);
            bob.edit(edit)["status"] == "saved"
        });
    }
    assert_eq!(
        standing(&owner, group),
        ["rude", "secret charge", "earlier"]
    );
    assert!(dev.files_holding("plain", "secret charge").is_empty());
}

#[test]
fn a_report_is_found_and_closed_behind_a_thousand_later_ones() {
    let dev = Dev::start();
    let (owner, reporter) = dev.members();
    let group = &owner.found_with(&[&reporter]);
    let post = owner.ok(&["post", group, "general", "rude"]);
    reporter.ok(&["report", &post.text("uri"), "the first"]);
    let api = owner.api();
    let write = |change| {
        let request = serde_json::from_value(json!({"group": group, "change": change}));
        api.call::<Write>(&request.unwrap()).unwrap().edits[0].uri
    };
    let raid = json!({"report": {"post": post["uri"], "reason": "a raid"}});
    let later = Vec::from_iter((0..1000).map(|_| write(raid.clone())));
    eventually("all are saved", || owner.run(&["flush"]).code == 0);
    let close = json!({"group": group, "post": post["id"], "reporter": reporter.did()});
    api.call::<CloseReport>(&serde_json::from_value(close).unwrap())
        .unwrap();
    reporter.ok(&["report", &post.text("uri"), "the last"]);
    for uri in later {
        write(json!({"retract": {"post": uri}}));
    }
    eventually("all are saved", || owner.run(&["flush"]).code == 0);
    assert_eq!(reasons(&owner, group), ["the last"]);
    let older = owner.fresh(&["reports", group, "--before", "1001"]);
    assert!(older.column("reports", "reason").is_empty() && older["before"].is_null());
}

#[test]
fn replies_and_reactions_to_posts_that_are_not_held_are_queued_and_find_their_logs() {
    let mut dev = Dev::start();
    let (owner, holder) = dev.members();
    let group = &owner.found_with(&[&holder]);
    open_back_room(&owner, group, &[&holder]);
    holder.fresh(&["read", group, "back"]);
    holder.fresh(&["read", group, "general"]);
    dev.go_offline("home-b");
    let posts = ["general", "back"].map(|it| (it, owner.ok(&["post", group, it, "hello"])));
    for (channel, post) in &posts {
        let uri = &post.text("uri");
        holder.queue(&["post", group, channel, "a reply", "--reply-to", uri]);
        holder.queue(&["react", uri, "👍", "--group", group]);
        holder.queue(&["react", uri, "🔥", "--group", group]);
        holder.queue(&["unreact", uri, "🔥", "--group", group]);
    }
    dev.go_online("home-b");
    holder.ok(&["flush"]);
    for (channel, _) in posts {
        let read = owner.fresh(&["read", group, channel]);
        assert_eq!(read.column("posts", "text"), ["hello", "a reply"]);
        let given = json!([{"emoji": "👍", "count": 1}]);
        assert_eq!(read["posts"][0]["reactions"], given);
    }
}

#[test]
fn a_holder_who_hears_only_from_a_peer_that_their_role_is_taken_loses_the_channel() {
    let mut dev = Dev::start();
    let (owner, bob) = dev.members();
    let group = &owner.found_with(&[&bob]);
    open_back_room(&owner, group, &[&bob]);
    owner.ok(&["post", group, "back", "for the staff"]);
    bob.add_peer(&owner);
    bob.fresh(&["members", group]);
    let read = bob.fresh(&["read", group, "back"]);
    assert_eq!(read.column("posts", "text"), ["for the staff"]);
    dev.go_offline("home-b");
    owner.ok(&["role", "take", group, "staff", &bob.did()]);
    eventually("the channel is shut", || {
        bob.run(&["peer", "sync"]);
        !(bob.run(&["read", group, "back"]).out).contains("for the staff")
    });
    dev.until_erased("home-b", "for the staff");

    owner.ok(&["role", "give", group, "staff", &bob.did()]);
    dev.go_online("home-b");
    eventually("it opens again", || {
        (bob.run(&["read", group, "back"]).out).contains("for the staff")
    });
}
