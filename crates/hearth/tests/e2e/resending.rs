//! Doing a thing once, however often it is asked for, and changing only the version that was seen.

use hearth_home::api::{Change, Write, WriteOnce};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, REJECTED, Tab, eventually};
use crate::outranking::{until_proved, until_saved_again};

/// A post of `b`'s that is rejected, sent again and rejected, and sent again and saved.
fn saved_at_last(a: &Cli, b: &Cli, group: &str, text: &str) -> [Value; 3] {
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let first = b.expect(REJECTED, &["post", group, "general", text]);
    let second = b.expect(REJECTED, &["resend", &first.text("id")]);
    a.ok(&["timeout", group, &b.did(), "0"]);
    let third = b.ok(&["resend", &first.text("id")]);
    [first, second, third]
}

#[test]
fn a_rejected_post_is_sent_again_once_and_its_copies_are_erased_with_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, text) = (&a.found_with(&[&b]), "third time lucky");
    let laptop = dev.add_home("laptop");
    laptop.ok(&["pair", &b.ok(&["pair"]).text("code")]);
    let [first, second, third] = saved_at_last(&a, &b, group, text);

    let resent = [&third["id"], &third["id"], &Value::Null].map(Value::clone);
    for device in [&b, &laptop] {
        eventually("the device has all three", || {
            let records = device.ok(&["records", "--group", group]);
            records.column("records", "resent") == resent
        });
        for edit in [&first, &second] {
            let refusal = device.fails(&["resend", &edit.text("id")]);
            assert!(refusal.contains(&third.text("id")), "{refusal}");
        }
        assert!(device.run(&["outbox"]).out.contains("sent again as"));
    }
    assert_eq!(a.texts(group), [text]);

    laptop.ok(&["retract", &third.text("uri")]);
    for device in ["home-b", "laptop"] {
        eventually("no copy is left", || {
            dev.files_holding(device, text).is_empty()
        });
    }
}

#[test]
fn the_web_app_offers_to_retract_only_the_sending_of_a_post_that_stands() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.texts(group);
    dev.go_offline("home-b");
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let first = b.queue(&["post", group, "general", "a draft"]);
    let revision = b.queue(&["revise", &first.text("uri"), "second thoughts"]);
    dev.go_online("home-b");
    assert_eq!(b.verdict(&revision)["status"], "rejected");
    a.ok(&["timeout", group, &b.did(), "0"]);
    let again = b.ok(&["resend", &first.text("id")]);

    let (mut tab, mut page) = (Tab::open(&b), String::new());
    eventually("the page has loaded", || {
        page = tab.look("page=records").1;
        page.contains("second thoughts")
    });
    assert!(page.contains(&again.text("uri")), "{page}");
    assert!(!page.contains(&first.text("uri")), "{page}");
}

#[test]
fn an_old_export_brings_back_no_rejected_copy_of_a_retracted_post() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, text) = (&a.found_with(&[&b]), "only in the export");
    let [.., saved] = saved_at_last(&a, &b, group, text);
    let export = dev.dir().join("old.jsonl").display().to_string();
    b.ok(&["export-records", &export]);

    let laptop = dev.add_home("laptop");
    let key = laptop.ok(&["device", "request"]).text("key");
    let grant = b.ok(&["device", "grant", &key]).text("grant");
    laptop.ok(&["device", "accept", &grant]);
    laptop.ok(&["retract", &saved.text("uri"), "--group", group]);
    laptop.ok(&["import-records", &export]);
    let records = laptop.ok(&["records", "--group", group]);
    assert!(records.column("records", "text").is_empty(), "{records}");
}

#[test]
fn a_write_with_a_key_is_made_once_even_across_a_crash() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let post = |key: &str| {
        let change = serde_json::json!({ "post": { "channel": "general", "text": "again" } });
        let request = WriteOnce {
            group: Some(group.clone()),
            change: serde_json::from_value(change).unwrap(),
            once: Some(key.into()),
            first: false,
        };
        a.api().call(&request).unwrap().edits[0].id
    };
    let first = post("one");
    dev.kill("home-a");
    dev.restart("home-a");
    assert_eq!(post("one"), first);
    assert_ne!(post("two"), first);
    a.ok(&["flush"]);
    assert_eq!(a.texts(group), ["again", "again"]);
}

#[test]
fn a_change_to_a_version_that_is_gone_is_refused() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let version = |edit: Value| Some(edit.text("id").parse().unwrap());
    let seen = version(a.ok(&["group", "set", group, "--public", "true"]));
    let newest = version(a.ok(&["group", "set", group, "--public", "false"]));
    let publish = |replaces| {
        let change = Change::SetProfile {
            name: None,
            about: None,
            public: Some(true),
            open: None,
            replaces,
            saw: None,
        };
        let group = Some(group.clone());
        a.api().call(&Write { group, change })
    };
    let refusal = publish(seen).unwrap_err().to_string();
    assert!(refusal.contains("has changed"), "{refusal}");
    assert_eq!(a.ok(&["group", "show", group])["public"], false);
    publish(newest).unwrap();
}

/// A rejected post of `b`'s, and a paired laptop that has it. `b` is still timed out.
fn rejected_on_both(dev: &mut Dev, text: &str) -> (String, Value, Cli) {
    let (a, b) = dev.members();
    let group = a.found_with(&[&b]);
    a.ok(&["timeout", &group, &b.did(), "1h"]);
    let post = b.expect(REJECTED, &["post", &group, "general", text]);
    let laptop = dev.add_paired(&b, "laptop");
    laptop.fresh(&["group", "show", &group]);
    (group, post, laptop)
}

#[test]
fn a_retraction_erases_what_another_device_sent_again_in_vain() {
    let (mut dev, text) = (Dev::start(), "sent twice");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    dev.kill("home-b");
    let early = laptop.expect(REJECTED, &["resend", &post.text("id")]);
    a.ok(&["timeout", group, &laptop.did(), "0"]);
    dev.kill("laptop");
    dev.restart("home-b");
    let saved = b.ok(&["resend", &post.text("id")]);
    dev.restart("laptop");
    eventually("they have synced", || laptop.fates() == b.fates());
    assert_eq!(laptop.edit(post)["resent"], saved["id"]);
    let refusal = laptop.fails(&["resend", &early.text("id")]);
    assert!(refusal.contains(&saved.text("id")), "{refusal}");

    b.ok(&["retract", &saved.text("uri")]);
    dev.until_erased("home-b", text);
    dev.until_erased("laptop", text);
}

#[test]
fn a_copy_that_is_rejected_only_after_the_retraction_is_erased_then() {
    let (mut dev, text) = (Dev::start(), "sent late");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    dev.kill("home-b");
    dev.go_offline("laptop");
    let late = laptop.queue(&["resend", &post.text("id")]);
    a.ok(&["timeout", group, &laptop.did(), "0"]);
    dev.kill("laptop");
    dev.restart("home-b");
    let saved = b.ok(&["resend", &post.text("id")]);
    b.ok(&["retract", &saved.text("uri")]);
    a.ok(&["timeout", group, &b.did(), "1h"]);
    dev.go_offline("home-b");
    dev.restart_offline("laptop");
    eventually("they have synced", || laptop.fates() == b.fates());
    dev.kill("home-b");
    dev.go_online("laptop");
    assert_eq!(laptop.verdict(&late)["status"], "rejected");
    dev.until_erased("laptop", text);
}

#[test]
fn a_device_that_has_not_synced_erases_the_rejected_copy_of_a_post_that_it_retracts() {
    let (mut dev, text) = (Dev::start(), "never synced");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    dev.kill("home-b");
    a.ok(&["timeout", group, &laptop.did(), "0"]);
    let saved = laptop.ok(&["resend", &post.text("id")]);
    dev.kill("laptop");
    dev.restart("home-b");
    a.ok(&["timeout", group, &b.did(), "1h"]);
    b.expect(REJECTED, &["post", group, "general", "another"]);
    b.ok(&["retract", &saved.text("uri")]);
    assert_eq!(b.records(group), ["another"]);
    dev.until_erased("home-b", text);
}

#[test]
fn a_device_that_has_not_synced_erases_the_rejected_copy_of_a_post_that_it_sees_retracted() {
    let (mut dev, text) = (Dev::start(), "retracted elsewhere");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    a.ok(&["timeout", group, &b.did(), "0"]);
    b.post(group, "unrelated");
    b.ok(&["records"]);
    dev.signal("home-b", Signal::STOP);
    let saved = laptop.ok(&["resend", &post.text("id")]);
    laptop.ok(&["retract", &saved.text("uri")]);
    eventually("all is decided", || {
        laptop
            .fates()
            .iter()
            .all(|[_, status, ..]| status != "pending")
    });
    dev.kill("laptop");
    dev.signal("home-b", Signal::CONT);
    dev.until_erased("home-b", text);
}

#[test]
fn a_device_that_has_not_synced_does_not_send_a_revision_again_twice() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [uri, other] = ["meet at 4", "bring tea"].map(|text| b.post(group, text));
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let old = b.expect(REJECTED, &["revise", &uri, "meet at 5"]);
    let unsent = b.expect(REJECTED, &["revise", &other, "bring cake"]);
    a.ok(&["timeout", group, &b.did(), "0"]);
    let laptop = dev.add_paired(&b, "laptop");
    dev.kill("home-b");
    let copy = laptop.ok(&["resend", &old.text("id")]);
    laptop.ok(&["revise", &uri, "meet at 6"]);
    dev.kill("laptop");
    dev.restart("home-b");
    b.fresh(&["group", "show", group]);
    let second = b.expect(REJECTED, &["resend", &old.text("id")]);
    assert_eq!(second["reason"], "no_change");
    assert_eq!(second["cause"], copy["seq"]);
    b.ok(&["resend", &unsent.text("id")]);
    assert_eq!(a.texts(group), ["meet at 6", "bring cake"]);
}

#[test]
fn a_copy_that_is_retracted_offline_and_unseen_takes_its_original_once_the_host_is_in_reach() {
    let (mut dev, text) = (Dev::start(), "never synced");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    dev.kill("home-b");
    a.ok(&["timeout", group, &laptop.did(), "0"]);
    let saved = laptop.ok(&["resend", &post.text("id")]);
    dev.kill("laptop");
    dev.restart_offline("home-b");
    b.queue(&["retract", &saved.text("uri"), "--group", group]);
    assert_eq!(b.records(group), [text]);
    dev.go_online("home-b");
    dev.until_erased("home-b", text);
}

#[test]
fn two_devices_that_send_an_edit_again_while_they_are_apart_have_it_saved_once() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let post = b.expect(REJECTED, &["post", group, "general", "once"]);
    let name = b.expect(REJECTED, &["name", group, "Old"]);
    let ids = [post, name].map(|it| it.text("id"));
    let laptop = dev.add_paired(&b, "laptop");
    dev.kill("home-b");
    for id in &ids {
        laptop.expect(REJECTED, &["resend", id]);
    }
    a.ok(&["timeout", group, &laptop.did(), "0"]);
    let saved = ids.each_ref().map(|id| laptop.ok(&["resend", id]));
    laptop.ok(&["name", group, "New"]);
    dev.kill("laptop");

    dev.restart_offline("home-b");
    let copies = ids.each_ref().map(|id| b.queue(&["resend", id]));
    dev.go_online("home-b");
    for (copy, saved) in copies.iter().zip(&saved) {
        let verdict = b.verdict(copy);
        assert_eq!(verdict["reason"], "no_change");
        assert_eq!(verdict["cause"], saved["seq"]);
    }
    assert_eq!(a.texts(group), ["once"]);
}

#[test]
fn so_they_do_if_a_carrier_brings_the_first_copy() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, "once");
    let resend = ["resend", &post.text("id")];
    a.ok(&["timeout", group, &b.did(), "0"]);
    for server in [&a, laptop] {
        server.fresh(&["members", group]);
    }
    dev.kill("home-b");
    for name in ["home-a", "laptop"] {
        dev.go_offline(name);
    }
    laptop.queue(&resend);
    assert_eq!(laptop.meet_once(&a)["given"], 1);
    dev.kill("laptop");
    dev.restart_offline("home-b");
    let second = b.queue(&resend);
    dev.go_online("home-a");
    eventually("it is delivered", || a.texts(group) == ["once"]);
    dev.go_online("home-b");
    assert_eq!(b.verdict(&second)["reason"], "no_change");
}

#[test]
fn a_lost_copy_that_returns_beside_another_is_not_shown_and_its_retraction_takes_that_one() {
    let (mut dev, text) = (Dev::start(), "shown only once");
    let (a, b) = dev.members();
    let (group, post, laptop) = &rejected_on_both(&mut dev, text);
    let resend = ["resend", &post.text("id")];
    a.ok(&["timeout", group, &b.did(), "0"]);
    dev.kill("laptop");
    dev.back_up_host();
    let lost = b.ok(&resend);
    until_proved(&dev, &b, &lost);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();

    dev.restart("laptop");
    dev.until_noticed("laptop");
    let twin = laptop.queue(&resend);
    assert_eq!(laptop.verdict(&twin)["status"], "saved");
    dev.restart("home-b");
    until_saved_again(&dev, "home-b", &b, &lost);
    assert_eq!(a.texts(group), [text]);
    b.ok(&["retract", &lost.text("uri")]);
    assert_eq!(a.texts(group), ["(retracted)"]);
    assert_eq!(a.fresh(&["audit", group])["sound"], true);
    for name in ["home-b", "laptop"] {
        dev.until_erased(name, text);
    }
}

#[test]
fn what_was_lost_with_such_a_copy_goes_to_the_one_that_is_shown() {
    let (mut dev, text) = (Dev::start(), "as it was revised");
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.ok(&["timeout", group, &b.did(), "1h"]);
    let post = b.expect(REJECTED, &["post", group, "general", "first", "--no-cache"]);
    let laptop = dev.add_paired(&b, "laptop");
    laptop.fresh(&["group", "show", group]);
    let resend = ["resend", &post.text("id")];
    a.ok(&["timeout", group, &b.did(), "0"]);
    dev.kill("laptop");
    dev.back_up_host();
    let lost = b.ok(&resend);
    let revision = b.ok(&["revise", &lost.text("uri"), text]);
    until_proved(&dev, &b, &revision);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();

    dev.restart("laptop");
    dev.until_noticed("laptop");
    let twin = laptop.queue(&resend);
    assert_eq!(laptop.verdict(&twin)["status"], "saved");
    // So the device that has the text never hears of that sending.
    let away = laptop.ok(&["whoami"]).text("device");
    dev.kill("laptop");
    dev.restart("home-b");
    b.ok(&["peer", "remove", &away]);
    until_saved_again(&dev, "home-b", &b, &revision);
    eventually("its owner gives the text", || a.texts(group) == [text]);
    // For a while, the nodes have in memory the text that came with the edit.
    for node in crate::harness::NODES {
        dev.kill(node);
        crate::disasters::start_restored(&mut dev, node);
    }
    let newcomer = dev.add_home("home-c");
    newcomer.ok(&["join", group]);
    eventually("it does so again", || newcomer.texts(group) == [text]);
    assert_eq!(a.fresh(&["audit", group])["sound"], true);
    dev.restart("laptop");
    laptop.ok(&["retract", &twin.text("uri")]);
    for name in ["home-b", "laptop"] {
        dev.until_erased(name, text);
    }
}

#[test]
fn a_rejected_revision_is_not_sent_over_a_later_one_from_another_device() {
    let mut dev = Dev::start();
    let (a, owner) = dev.members();
    let group = &owner.found_with(&[&a]);
    let uri = &a.post(group, "at five");
    owner.ok(&["timeout", group, &a.did(), "1h"]);
    let old = a.expect(crate::harness::REJECTED, &["revise", uri, "at six"]);
    owner.ok(&["timeout", group, &a.did(), "0"]);
    let phone = dev.add_paired(&a, "phone");
    phone.ok(&["revise", uri, "cancelled"]);
    phone.add_peer(&a);
    assert!(
        a.fails(&["resend", &old.text("id")])
            .contains("changed this again")
    );
}

#[test]
fn a_ban_is_sent_again_with_its_reason() {
    let mut dev = Dev::start();
    let ((owner, moderator), spammer) = (dev.members(), dev.add_home("spammer"));
    let group = &owner.found_with(&[&moderator, &spammer]);
    let ban = ["ban", group, &spammer.did(), "--reason", "adverts"];
    let rejected = moderator.expect(REJECTED, &ban);
    owner.ok(&["role", "create", group, "staff", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "staff", &moderator.did()]);
    moderator.ok(&["resend", &rejected.text("id"), "--yes"]);
    moderator.ok(&["flush"]);
    let ask = hearth_home::api::GetReason {
        group: group.clone(),
    };
    eventually("they are told why", || {
        let given = spammer.api().call(&ask);
        given.is_ok_and(|it| it.reason.as_deref() == Some("adverts"))
    });
}
