//! One member's servers.

mod random;

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, eventually};

const YEAR_S: i64 = 365 * 24 * 3600;

#[test]
fn two_servers_pair_with_one_code_and_share_everything_with_no_group_server() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    b.post(group, "from b");
    a.post(group, "saved");
    a.ok(&["retract", &a.post(group, "regretted")]);
    a.rejected(&["channel", "create", group, "mine"]);
    a.texts(group);
    NODES.iter().for_each(|node| dev.kill(node));
    let queued = a.queue(&["post", group, "general", "queued", "--no-cache"]);
    let withdrawn = a
        .queue(&["post", group, "general", "withdrawn"])
        .text("uri");

    let laptop = dev.add_home_with("laptop", &[]);
    let code = a.ok(&["pair", "--name", "laptop"]).text("code");
    assert_eq!(laptop.ok(&["pair", &code]).text("did"), a.did());
    assert_eq!(laptop.records(group), ["queued", "saved", "withdrawn"]);
    assert_eq!(laptop.fates(), a.fates());
    assert_eq!(laptop.stale_texts(group)[..2], ["from b", "saved"]);
    for server in [&a, &laptop] {
        let names = server.ok(&["device", "list"]).column("devices", "name");
        assert!(names.len() == 2 && names.contains(&"laptop".into()));
        assert_eq!(
            server.ok(&["peer", "list"]).column("peers", "kind"),
            ["own"]
        );
    }

    laptop.queue(&["post", group, "general", "from the laptop"]);
    laptop.queue(&["retract", &withdrawn]);
    eventually("they sync unprompted", || {
        a.records(group) == ["from the laptop", "queued", "saved"]
    });
    dev.until_erased("", "withdrawn");

    dev.kill("home-a");
    NODES.iter().for_each(|node| dev.restart(node));
    assert_eq!(laptop.verdict(&queued)["status"], "saved");
    laptop.run(&["flush", "--wait", "90"]);
    assert!(b.texts(group).contains(&"from the laptop".into()));
    assert!(dev.files_holding("node-1", "queued").is_empty());

    dev.restart_offline("home-a");
    a.ok(&["peer", "sync"]);
    assert_eq!(a.ok(&["status"])["pending"], 0);
    assert_eq!(a.fates(), laptop.fates());
}

#[test]
fn a_code_works_once_briefly_and_only_as_it_was_given() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let laptop = dev.add_home("laptop");
    let refused = |code: &str| {
        assert!(
            laptop
                .fails(&["pair", code])
                .contains("wrong, used or expired")
        )
    };
    refused(&a.ok(&["pair", "--expires", "0"]).text("code"));
    assert!(a.fails(&["pair", "--expires", "2h"]).contains("3600"));

    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    a.typing(&phrase).ok(&["key", "remove"]);
    assert!(a.fails(&["pair"]).contains("24 words"));
    let code = &a.typing(&phrase).ok(&["pair"]).text("code");
    refused(&format!(
        "{}{}",
        if code.starts_with('a') { 'b' } else { 'a' },
        &code[1..]
    ));
    assert!(
        laptop
            .fails(&["pair", &code[1..]])
            .contains("not a pairing code")
    );
    assert!(a.fails(&["pair", code]).contains("from this server"));
    assert!(b.fails(&["pair", code]).contains("--name"));

    assert_eq!(
        b.ok(&["pair", code, "--name", "guest"]).text("did"),
        a.did()
    );
    refused(code);
    assert!(
        laptop
            .ok(&["account", "list"])
            .column("members", "did")
            .is_empty()
    );
    assert!(dev.files_holding("", &phrase).is_empty());
}

#[test]
fn of_two_offline_revisions_one_wins_everywhere_and_the_other_is_kept_as_a_conflict() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, "first");
    let laptop = dev.add_paired(&a, "laptop");
    laptop.texts(group);
    dev.kill("laptop");
    dev.go_offline("home-a");
    let at_desk = a.queue(&["revise", uri, "desk"]);
    dev.kill("home-a");
    dev.restart_offline("laptop");
    let on_laptop = laptop.queue(&["revise", uri, "laptop"]);
    dev.restart_offline("home-a");
    a.ok(&["peer", "sync"]);

    dev.go_online("home-a");
    let verdicts = [&at_desk, &on_laptop].map(|edit| a.verdict(edit));
    let won = verdicts
        .iter()
        .position(|it| it["status"] == "saved")
        .unwrap();
    let (winner, loser) = (["desk", "laptop"][won], ["desk", "laptop"][1 - won]);
    laptop.ok(&["peer", "sync"]);
    assert_eq!(laptop.stale_texts(group), [winner]);
    assert_eq!([a.texts(group), b.texts(group)], [[winner]; 2]);
    for server in [&a, &laptop] {
        let records = server.ok(&["records"]);
        let mut records = records["records"].as_array().unwrap().iter();
        let kept = records.find(|it| it["text"] == loser).unwrap();
        assert_eq!(
            (&kept["reason"], &kept["cause"]),
            (&"conflict".into(), &verdicts[won]["seq"])
        );
    }
    a.ok(&["resend", &verdicts[1 - won].text("id")]);
    assert_eq!(b.texts(group), [loser]);
}

#[test]
fn a_post_that_one_device_retracts_never_shows_when_another_still_offers_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let [laptop, _] = ["laptop", "phone"].map(|name| dev.add_paired(&a, name));
    laptop.texts(group);
    ["home-a", "laptop", "phone"]
        .iter()
        .for_each(|name| dev.go_offline(name));
    let post = laptop.queue(&["post", group, "general", "regretted"]);
    eventually("all three have it", || {
        ["home-a", "phone"]
            .iter()
            .all(|it| !dev.files_holding(it, "regretted").is_empty())
    });
    dev.kill("laptop");
    dev.kill("phone");
    let retraction = a.queue(&["retract", &post.text("uri")]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&retraction)["status"], "saved");

    // The phone meets only the other device, and the laptop only the host.
    dev.restart_offline("phone");
    dev.until_erased("phone", "regretted");
    dev.kill("phone");
    dev.kill("home-a");
    dev.restart("laptop");
    assert_eq!(laptop.verdict(&post)["reason"], "retracted");
    dev.until_erased("", "regretted");
    assert!(b.texts(group).is_empty());
}

#[test]
fn a_server_restored_from_an_old_backup_gets_the_old_verdicts_and_revives_nothing() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let laptop = dev.add_paired(&a, "laptop");
    let regretted = &a.post(group, "regretted");
    laptop.ok(&["peer", "sync"]);
    dev.kill("laptop");
    dev.go_offline("home-a");
    let old = [
        a.queue(&["post", group, "general", "old"]),
        a.queue(&["channel", "create", group, "mine"]),
        a.queue(&["post", group, "general", "regretted too"]),
    ];
    dev.kill("home-a");
    dev.back_up("home-a");
    dev.restart("home-a");
    let verdicts = old.each_ref().map(|edit| a.verdict(edit));
    a.post(group, "since the backup");
    a.ok(&["retract", regretted]);
    a.ok(&["retract", &old[2].text("uri")]);
    dev.restart_offline("laptop");
    laptop.ok(&["peer", "sync"]);
    dev.kill("laptop");

    dev.kill("home-a");
    dev.restore("home-a");
    dev.restart("home-a");
    let new = a.ok(&["post", group, "general", "new"]);
    assert_eq!(old.each_ref().map(|edit| a.verdict(edit)), verdicts);
    assert_eq!(new["seq"], b.fresh(&["group", "show", group])["seq"]);
    let shown = [
        "(retracted)",
        "old",
        "(retracted)",
        "since the backup",
        "new",
    ];
    assert_eq!([a.texts(group), b.texts(group)], [shown; 2]);
    dev.until_erased("home-a", "regretted");

    // Restored once more with no host in reach, it gets all the same from the member's other server.
    dev.restart_offline("laptop");
    laptop.ok(&["peer", "sync"]);
    let fates = a.fates();
    dev.kill("home-a");
    dev.restore("home-a");
    dev.restart_offline("home-a");
    a.ok(&["peer", "sync"]);
    assert_eq!([a.fates(), laptop.fates()], [fates.clone(), fates]);
    assert!(a.records(group).contains(&"since the backup".into()));
    dev.until_erased("home-a", "regretted");
    dev.until_erased("laptop", "regretted");
}

/// Invites and timeouts end by the host's clock, so they are the likeliest to go wrong.
#[cfg(target_os = "linux")]
#[test]
fn a_clock_that_is_a_year_off_changes_only_the_time_in_an_edit() {
    let made_s = |edit: &Value| {
        edit.text("id")
            .parse::<hearth_core::EditId>()
            .unwrap()
            .created_us() as i64
            / 1_000_000
    };
    for shift_s in [YEAR_S, -YEAR_S] {
        let mut dev = Dev::start();
        let (a, b) = dev.members();
        let group = &a.ok(&["group", "create", "Back room"]).text("group");
        let before = a.ok(&["post", group, "general", "before"]);
        dev.shift_clock("home-a", shift_s);
        let after = a.ok(&["post", group, "general", "after"]);
        assert!((made_s(&after) - made_s(&before) - shift_s).abs() < 3600);

        let code = a
            .ok(&["invite", "create", group, "--lasts", "1h"])
            .text("code");
        assert_eq!(
            a.fresh(&["invite", "list", group])
                .column("invites", "uses"),
            [1]
        );
        b.ok(&["join", &code]);
        a.ok(&["timeout", group, &b.did(), "1h"]);
        assert_eq!(b.rejected(&["post", group, "general", "no"]), "timed_out");
        let until = |on: &Cli| {
            on.fresh(&["members", group])["members"][1]["timeout_until"]
                .as_i64()
                .unwrap()
        };
        assert!((until(&a) / 1000 - made_s(&before) - 3600).abs() < 600);
        assert_eq!(until(&a), until(&b));

        // Two devices whose clocks disagree build on each other's edits, and a third server carries them.
        let laptop = dev.add_paired(&a, "laptop");
        laptop.fresh(&["members", group]);
        dev.go_offline("home-a");
        dev.go_offline("laptop");
        let uri = &laptop.queue(&["post", group, "general", "one"]).text("uri");
        for (server, text) in [(&a, "two"), (&laptop, "three"), (&a, "four")] {
            server.ok(&["peer", "sync"]);
            server.queue(&["revise", uri, text]);
        }
        a.queue(&["retract", &before.text("uri")]);
        a.add_peer(&b);
        eventually("the verdicts come back", || {
            a.ok(&["status"])["pending"] == 0
        });
        assert!(a.fates().iter().all(|[_, status, ..]| status == "saved"));
        assert_eq!(b.texts(group), ["(retracted)", "after", "four"]);
        eventually("the other device has the same", || {
            laptop.fates() == a.fates()
        });
    }
}

#[test]
fn a_server_that_missed_a_revocation_gives_the_revoked_device_nothing() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let laptop = dev.add_paired(&a, "laptop");
    dev.go_offline("laptop");
    a.ok(&["device", "revoke", &laptop.ok(&["whoami"]).text("device")]);
    let desk = dev.add_home("desk");
    desk.typing(&a.ok(&["key", "phrase"]).text("phrase"))
        .ok(&["account", "recover", "--no-fetch"]);
    desk.post(
        &a.ok(&["group", "list"])["groups"][0].text("group"),
        "not for the laptop",
    );
    desk.texts("Fireside");

    let met = laptop.ok(&["peer", "add", &desk.peer_address()]);
    assert!(met["last"].text("error").contains("revoked"), "{met}");
    assert!(dev.files_holding("laptop", "not for the laptop").is_empty());
}

#[test]
fn a_revoked_devices_retractions_are_offered_to_be_signed_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uris = ["one", "two", "three", "four"].map(|text| a.post(group, text));
    let laptop = dev.add_paired(&a, "laptop");
    laptop.fresh(&["members", group]);
    let key = &laptop.ok(&["whoami"]).text("device");
    let offered = || a.ok(&["device", "retractions"]).column("edits", "uri");

    // The first reaches the other device before the revocation, and the host after it.
    dev.go_offline("home-a");
    dev.go_offline("laptop");
    let early = laptop.queue(&["retract", &uris[0]]);
    laptop.ok(&["peer", "sync"]);
    let desk = dev.add_home("desk");
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    desk.typing(&phrase)
        .ok(&["account", "recover", "--no-fetch"]);
    desk.texts(group);
    desk.typing(&phrase).ok(&["device", "revoke", key]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&early)["reason"], "key_revoked");
    assert_eq!(offered(), uris[..1]);
    assert!(a.run(&["status"]).err.contains("device retractions"));

    // The second is told by the revoked device, which is given nothing, and is not obeyed.
    a.post(group, "not for the laptop");
    laptop.queue(&["retract", &uris[1]]);
    laptop.queue(&["post", group, "general", "stolen"]);
    assert!(laptop.run(&["peer", "sync"]).out.contains("revoked"));
    assert_eq!(offered(), uris[..2]);
    assert!(
        a.records(group).contains(&"two".into()) && !a.records(group).contains(&"stolen".into())
    );
    assert!(dev.files_holding("laptop", "not for the laptop").is_empty());
    assert!(a.ok(&["peer", "list"]).column("peers", "kind").is_empty());

    let signed = a.ok(&["device", "retractions", "--sign"]);
    assert_eq!(signed.column("edits", "status"), ["saved"; 2]);
    laptop.queue(&["retract", &uris[2]]);
    laptop.run(&["peer", "sync"]);
    assert_eq!(offered(), uris[2..3]);
    a.ok(&["device", "retractions", "--dismiss"]);
    laptop.run(&["peer", "sync"]);
    assert!(offered().is_empty());
    assert_eq!(
        b.texts(group)[..4],
        ["(retracted)", "(retracted)", "three", "four"]
    );
}

#[test]
fn a_paired_server_that_does_not_listen_is_told_of_news() {
    /// The pause after which the next is 30 seconds.
    const QUIET: Duration = Duration::from_secs(16);
    const SOON: Duration = Duration::from_secs(20);
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let laptop = dev.add_paired(&a, "laptop");
    let mut command = dev.process("laptop").command.clone();
    command.retain(|word| !word.starts_with("--peer-listen"));
    dev.kill("laptop");
    dev.run("laptop", command);
    let last_met = || laptop.ok(&["peer", "list"])["peers"][0]["last"]["time"].as_u64();
    // Its pauses double while there is no news, so wait for the end of a long one.
    let mut times = [0; 2];
    eventually("a long pause has ended", || {
        if let Some(time) = last_met().filter(|it| *it != times[1]) {
            times = [times[1], time];
        }
        times[0] > 0 && times[1] - times[0] >= QUIET.as_millis() as u64
    });
    let written = Instant::now();
    a.post(group, "news");
    eventually("the laptop has it", || laptop.records(group) == ["news"]);
    assert!(written.elapsed() < SOON, "{:?}", written.elapsed());
}
