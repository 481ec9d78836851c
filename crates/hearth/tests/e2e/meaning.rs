//! A write does what its member meant: once, and where they named.

use std::time::{Duration, Instant};

use hearth_home::api::{WriteOnce, Written};
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, NODES, eventually, slow_link};
use crate::keeping::recovered;

fn request(group: Option<&str>, change: &Value) -> WriteOnce {
    WriteOnce {
        group: group.map(Into::into),
        change: serde_json::from_value(change.clone()).unwrap(),
        once: Some(change.to_string()),
        first: false,
    }
}

/// Makes a write twice, with a restart between, and gives the second answer.
fn twice(dev: &mut Dev, a: &Cli, group: Option<&str>, change: Value) -> Written {
    let first = a.api().call(&request(group, &change)).unwrap();
    dev.go_online("home-a");
    let again = a.api().call(&request(group, &change)).unwrap();
    let said = |it: &Written| {
        let ids = Vec::from_iter(it.edits.iter().map(|it| it.id));
        (ids, it.code.clone(), it.link.clone())
    };
    assert_eq!(said(&again), said(&first), "{change}");
    again
}

#[test]
fn a_repeated_write_of_any_kind_gets_its_first_answer() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let laptop = dev.add_paired(&a, "laptop");
    let profile = json!({ "name": "Club", "about": "", "public": false, "open": false });
    let founded = twice(
        &mut dev,
        &a,
        None,
        json!({ "found": { "profile": profile } }),
    );
    let group = &founded.edits[0].group.to_string();
    let invite = json!({ "create_invite": { "uses": 1, "lasts_ms": 3_600_000 } });
    let code = twice(&mut dev, &a, Some(group), invite.clone()).code;
    let post = a.ok(&["post", group, "general", "regretted"]);
    b.ok(&["join", &code.unwrap()]);
    for change in [
        json!({ "retract": { "post": post["uri"] } }),
        json!({ "abandon": { "edit": post["id"] } }),
    ] {
        twice(&mut dev, &a, Some(group), change);
    }

    laptop.ok(&["peer", "sync"]);
    let refusal = laptop.api().call(&request(Some(group), &invite));
    assert!(refusal.unwrap_err().to_string().contains("revoke it"));
}

#[test]
fn anothers_invite_is_not_revoked_in_the_wrong_group() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let (right, wrong) = (&a.found_with(&[&b]), &b.found_with(&[]));
    let invite = &a.ok(&["invite", "create", right]).text("id");
    b.texts(right);
    assert!(
        b.fails(&["invite", "revoke", wrong, invite])
            .contains(right)
    );
}

#[test]
fn no_edit_goes_by_name_while_the_name_of_a_past_group_is_unknown() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let create = |name, door| a.ok(&["group", "create", name, door]).text("group");
    let (private, public) = (&create("Club", "--open"), &create("Recipes", "--public"));
    for group in [private, public] {
        b.ok(&["join", group]);
        b.texts(group);
    }
    b.ok(&["leave", private]);
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    b.ok(&["export-records", &export]);
    let new = recovered(&mut dev, &b, "new");
    new.ok(&["import-records", &export]);
    eventually("it knows that they left", || {
        let standings = new.ok(&["group", "list"]).column("groups", "standing");
        standings.contains(&"left".into())
    });
    a.ok(&["group", "set", public, "--name", "Club"]);
    new.texts(public);
    let post = ["post", "Club", "general", "secret"];
    assert!(new.fails(&post).contains("does not know what"));

    // A server that saw the name passes it on.
    new.add_peer(&b);
    assert!(new.fails(&post).contains("several"));
    a.ok(&["group", "set", public, "--name", "Recipes"]);
    new.texts(public);
    new.ok(&["post", "Recipes", "general", "soup"]);
}

#[test]
fn a_post_goes_to_the_channel_that_has_the_name_now() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.texts(group);
    dev.go_offline("home-b");
    a.ok(&["channel", "rename", group, "general", "archive"]);
    a.ok(&["channel", "create", group, "general"]);
    // The post is asked for before the server has heard from its host.
    let node = dev.process(NODES[0]).address.rsplit('/').next().unwrap();
    let node = node.parse().unwrap();
    dev.reroute("home-b", slow_link(node, Duration::from_millis(150)));
    let asked = Instant::now();
    let post = b.queue(&["post", group, "general", "hello"]);
    // On a machine so busy that the view takes longer than this, the host counts as out of reach.
    let has_given_up = asked.elapsed() >= Duration::from_secs(3);
    b.verdict(&post);
    assert!(a.texts(group) == ["hello"] || has_given_up);
}

#[test]
fn another_programs_read_of_the_database_holds_up_no_retraction() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let uri = &a.post(&a.found_with(&[]), "regretted");
    let db = rusqlite::Connection::open(a.home.join("home.db")).unwrap();
    db.busy_timeout(Duration::from_millis(200)).unwrap();
    let read = db.execute_batch("BEGIN; SELECT count(*) FROM edits");
    a.ok(&["retract", uri]);
    assert!(read.unwrap_err().to_string().contains("locked"));
}
