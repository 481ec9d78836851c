//! Root keys, devices and the local credential.

mod revoking;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use hearth_home::api::LocateLog;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, eventually};

/// Makes `new` another device of the member on `old`, and returns its key.
pub(crate) fn add_device(old: &Cli, new: &Cli) -> String {
    let key = new.ok(&["device", "request"]).text("key");
    let grant = old
        .ok(&["device", "grant", &key, "--name", "laptop"])
        .text("grant");
    assert_eq!(new.ok(&["device", "accept", &grant]).text("did"), old.did());
    key
}

/// Whether a revocation of this member's is saved in `group`'s own log.
fn has_revoked(member: &Cli, group: &str) -> bool {
    let outbox = member.ok(&["outbox"]);
    let mut edits = outbox["edits"].as_array().unwrap().iter();
    edits.any(|it| it["action"] == "revokeKey" && it["group"] == group && it["status"] == "saved")
}

/// Asserts that a revocation holds in a group now, and waits until it is in the group's log. One that
/// overtook its author's join holds though it is rejected, and is then sent again.
fn assert_revoked(member: &Cli, group: &str) {
    let outbox = member.ok(&["outbox"]);
    let edits = outbox["edits"].as_array().unwrap().iter();
    let mut sent = edits.filter(|it| it["action"] == "revokeKey" && it["group"] == group);
    let holds = sent.any(|it| it["status"] == "saved" || it["reason"] == "not_member");
    assert!(holds, "{outbox:?}");
    eventually("the revocation is saved", || has_revoked(member, group));
}

#[test]
fn the_root_key_can_be_kept_away_as_a_phrase() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let is_reminded = |member: &Cli| {
        member
            .run(&["group", "list"])
            .err
            .contains("hearth key phrase")
    };
    assert!(is_reminded(&a));
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    assert!(!is_reminded(&a) && is_reminded(&b));
    assert_eq!(phrase.split(' ').count(), 24);
    let other = b.ok(&["key", "phrase"]).text("phrase");
    assert!(
        a.typing(&other)
            .fails(&["key", "remove"])
            .contains("not that of")
    );
    assert!(
        a.typing("one two")
            .fails(&["key", "remove"])
            .contains("24 words")
    );

    assert_eq!(
        a.typing(&phrase).ok(&["key", "remove"])["root_key_here"],
        false
    );
    assert_eq!(fs::read_dir(a.home.join("keys")).unwrap().count(), 1);
    assert!(a.fails(&["key", "phrase"]).contains("not on this server"));
    dev.go_online("home-a");
    a.post("Fireside", "the device key is enough to write");

    let laptop = dev.add_home("laptop");
    let key = add_device(&a.typing(&phrase), &laptop);
    assert!(a.fails(&["device", "revoke", &key]).contains("24 words"));
    a.typing(&phrase).ok(&["device", "revoke", &key]);
    assert!(dev.files_holding("", &phrase).is_empty());
}

#[test]
fn a_second_device_acts_as_the_member() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    let uri = &a.post(group, "from the desk");
    let laptop = dev.add_home("laptop");
    let key = add_device(&a, &laptop);
    let grant = &a.ok(&["device", "grant", &key]).text("grant");
    assert!(
        b.fails(&["device", "accept", grant])
            .contains("another server's key")
    );
    assert!(
        laptop
            .fails(&["device", "accept", &grant[1..]])
            .contains("not a grant")
    );

    assert_eq!(laptop.texts(group), ["from the desk"]);
    laptop.ok(&["revise", uri, "from the laptop"]);
    a.ok(&["revise", uri, "from the desk again"]);
    assert_eq!(laptop.texts(group), ["from the desk again"]);
    laptop.ok(&["retract", uri]);
    eventually("both devices erase it", || {
        dev.files_holding("", "from the desk").is_empty()
    });
}

#[test]
fn a_revoked_devices_queued_edits_are_rejected_in_every_group() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (public, private) = (
        &b.found_with(&[&a]),
        &a.ok(&["group", "create", "Back room"]).text("group"),
    );
    let laptop = dev.add_home("laptop");
    let key = &add_device(&a, &laptop);
    let old = &a.post(public, "before");
    a.post(private, "between us");
    assert_eq!(
        [laptop.texts(public), laptop.texts(private)],
        [["before"], ["between us"]]
    );
    dev.go_offline("laptop");
    let queued = [
        laptop.queue(&["post", public, "general", "stolen"]),
        laptop.queue(&["post", private, "general", "stolen"]),
        laptop.queue(&["retract", old]),
    ];

    a.ok(&["leave", public]);
    assert_eq!(
        a.ok(&["device", "revoke", key]).column("edits", "status"),
        ["saved"; 3]
    );
    assert_eq!(
        a.ok(&["device", "list"]).column("devices", "revoked"),
        [false, true]
    );
    dev.go_online("laptop");
    for edit in &queued {
        assert_eq!(laptop.verdict(edit)["reason"], "key_revoked");
    }
    assert_eq!(b.texts(public), ["before"]);
    eventually("it loses the private group", || {
        dev.files_holding("laptop", "between us").is_empty()
    });
    assert!(laptop.fails(&["read", private]).contains("revoked"));

    let later = &b.found_with(&[&a]);
    a.run(&["flush", "--wait", "90"]);
    assert_eq!(
        laptop.rejected(&["post", later, "general", "stolen"]),
        "key_revoked"
    );
}

#[test]
fn a_revoked_device_is_kept_out_of_later_groups_by_servers_without_the_root_key() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    let (stolen, desk) = (dev.add_home("stolen"), dev.add_home("desk"));
    let key = &add_device(&a, &stolen);
    add_device(&a, &desk);
    desk.texts(&a.ok(&["group", "list"])["groups"][0].text("group"));
    let laptop = dev.add_paired(&a, "laptop");
    let found = |owner: &Cli| {
        owner
            .ok(&["group", "create", "Back room", "--open"])
            .text("group")
    };
    let is_shut = |group: &str| {
        let read = stolen.run(&["read", group]);
        read.code == 1 && read.err.contains("revoked")
    };

    // The laptop founds one that the revoking server has not heard of.
    dev.kill("home-a");
    let unknown = &found(&laptop);
    dev.kill("laptop");
    dev.restart("home-a");
    a.typing(&phrase).ok(&["key", "remove"]);
    a.typing(&phrase).ok(&["device", "revoke", key]);
    assert!(is_shut(unknown));
    assert_eq!(stolen.rejected(&["join", unknown]), "key_revoked");
    dev.restart("laptop");
    laptop.ok(&["peer", "sync"]);
    eventually("the revocation follows", || has_revoked(&laptop, unknown));

    for server in [&a, &laptop] {
        let (joined, founded) = (&found(&b), &found(server));
        server.ok(&["join", joined]);
        server.run(&["flush", "--wait", "90"]);
        assert!(is_shut(joined) && is_shut(founded));
        assert_revoked(server, joined);
        assert_revoked(server, founded);
    }

    // The desk has only seen the entry, which proves nothing in another group.
    eventually("it sees the entry", || {
        desk.ok(&["device", "list"])
            .column("devices", "revoked")
            .contains(&true.into())
    });
    let later = &found(&b);
    assert!(
        desk.fails(&["join", later])
            .contains(&format!("device revoke {key}"))
    );
    desk.typing(&phrase).run(&["device", "revoke", key]);
    desk.ok(&["join", later]);
    desk.run(&["flush", "--wait", "90"]);
    assert!(is_shut(later));
    assert_revoked(&desk, later);
}

#[test]
fn a_member_who_lost_every_device_retracts_old_posts_and_revokes_the_device() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (phrase, lost) = (b.ok(&["key", "phrase"]).text("phrase"), b.ok(&["whoami"]));
    let [first, ..] = &["one", "two", "three"].map(|text| b.post(group, text));
    a.post(group, "not theirs");
    a.ok(&["ban", group, &b.did()]);
    dev.kill("home-b");

    let new = dev.add_home("new").typing(&phrase);
    assert_eq!(
        new.ok(&["account", "recover", "--no-fetch"])["did"],
        lost["did"]
    );
    new.ok(&["retract", first, "--group", group]);
    assert_eq!(
        new.ok(&["retract-all", group]).column("edits", "status"),
        ["saved"; 2]
    );
    assert_eq!(
        a.texts(group),
        ["(retracted)", "(retracted)", "(retracted)", "not theirs"]
    );

    assert!(
        new.ok(&["device", "find"])
            .column("devices", "key")
            .contains(&lost["device"])
    );
    new.ok(&["device", "revoke", &lost.text("device")]);
    dev.restart("home-b");
    assert_eq!(b.rejected(&["join", group]), "key_revoked");
}

#[test]
fn keys_and_records_are_private_to_their_owner() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    // As after a copy that does not keep modes.
    dev.kill("home-a");
    for name in ["home.db", "home.db-journal", "api.json"] {
        fs::set_permissions(a.home.join(name), fs::Permissions::from_mode(0o644)).unwrap();
    }
    dev.restart("home-a");
    let folders = [a.home.clone(), a.home.join("keys")];
    let files = folders
        .iter()
        .flat_map(|folder| fs::read_dir(folder).unwrap());
    for path in files
        .map(|file| file.unwrap().path())
        .chain(folders.clone())
    {
        let mode = fs::metadata(&path).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{}", path.display());
    }

    let key = a
        .home
        .join(format!("keys/{}.key", a.ok(&["whoami"]).text("device")));
    dev.kill("home-a");
    fs::set_permissions(key, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(a.fails(&["home"]).contains("chmod 600"));
}

#[test]
fn the_local_api_needs_its_credential_and_survives_bad_requests() {
    let dev = Dev::start();
    let (a, _) = dev.members();
    let contact: Value =
        serde_json::from_slice(&fs::read(a.home.join("api.json")).unwrap()).unwrap();
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false);
    let agent: ureq::Agent = config.max_idle_connections(0).build().into();
    let status = |method: &str, token: &str, body: &str| {
        let request = agent.post(format!("http://{}/api/{method}", contact.text("address")));
        let response = request
            .header("authorization", format!("Bearer {token}"))
            .send(body);
        response.unwrap().status().as_u16()
    };
    let token = &contact.text("token");
    for wrong in ["", "guess", &token[1..]] {
        assert_eq!(status("show-phrase", wrong, "{}"), 401);
        assert_eq!(status("follow", wrong, "{}"), 401);
    }
    assert_eq!(status("write", token, "{\"change\": 1}"), 400);
    assert_eq!(status("write", token, &"[".repeat(100_000)), 400);
    assert_eq!(status("nothing", token, "{}"), 404);
    assert_eq!(status("whoami", token, "{}"), 200);
}

#[test]
fn the_certificates_to_trust_outlast_a_restart_and_pass_to_a_paired_server() {
    let mut dev = Dev::start();
    let (ca, key) = (
        dev.dir().join("authority/ca.pem"),
        dev.dir().join("authority/ca.key"),
    );
    let server = format!("--server={}", dev.process("node-1").address);
    let first = dev.add_home_with("first", &[server, format!("--ca={}", ca.display())]);
    let group = first.found_with(&[]);
    let roots = |member: &Cli| {
        let group = group.clone();
        member.api().call(&LocateLog { group }).unwrap().roots
    };
    let given = Some(fs::read(ca).unwrap().into());
    let restart = |dev: &mut Dev, options: &[&str]| {
        let mut command = dev.process("first").command.clone();
        command.retain(|word| !word.starts_with("--ca="));
        command.extend(options.iter().map(|it| it.to_string()));
        dev.kill("first");
        dev.run("first", command);
    };
    restart(&mut dev, &[]);
    let paired = dev.add_home_with("paired", &[]);
    paired.ok(&["pair", &first.ok(&["pair"]).text("code")]);
    assert!(roots(&first) == given && roots(&paired) == given);
    restart(&mut dev, &["--system-ca"]);
    assert_eq!(roots(&first), None);
    dev.kill("first");
    assert!(
        first
            .fails(&["home", "--ca", key.to_str().unwrap()])
            .contains("private key")
    );
}

#[test]
fn other_certificates_make_a_server_forget_no_node_that_it_has_learned_of() {
    let mut dev = Dev::start();
    let url = format!("ws://{}", dev.process("node-2").address);
    dev.order("node-1", &["label", "2", "--url", &url]);
    let server = format!("--server={}", dev.process("node-1").address);
    let member = dev.add_home_with("first", &[server]);
    let group = &member.found_with(&[]);
    let knows_both = || member.ok(&["status"])["servers"].as_array().unwrap().len() > 1;
    eventually("it has learned of another", knows_both);
    dev.kill("node-1");
    let mut command = dev.process("first").command.clone();
    command.push(format!("--ca={}/authority/ca.pem", dev.dir().display()));
    dev.kill("first");
    dev.run("first", command);
    assert!(knows_both());
    member.post(group, "through the other node");
}

#[test]
fn a_revocation_says_that_it_misses_other_hosts_and_its_advice_reaches_one() {
    let (mut first, mut second) = (Dev::start(), Dev::start());
    let ((member, _), (owner, _)) = (first.members(), second.members());
    member.found_with(&[]);
    let lost = second.add_home("lost");
    let key = &add_device(&member, &lost);
    let groups = [
        owner.found_with(&[&lost]),
        owner.found_private_with(&[&lost]),
    ];

    let revoked = member.ok(&["device", "revoke", key]);
    assert_eq!(revoked["host"], member.ok(&["status"])["host"]);
    let advice = revoked.text("unreached");
    for part in [
        &revoked.text("host"),
        "every other host",
        &format!("device revoke {key}"),
    ] {
        assert!(advice.contains(part), "{advice}");
    }
    assert!(
        member
            .run(&["device", "list"])
            .err
            .contains("every other host")
    );

    let (phrase, new) = (
        member.ok(&["key", "phrase"]).text("phrase"),
        second.add_home("new"),
    );
    first.kill("home-a");
    let new = new.typing(&phrase);
    new.ok(&["account", "recover", "--no-fetch"]);
    for group in &groups {
        new.fresh(&["read", group]);
    }
    new.ok(&["device", "revoke", key]);
    for group in &groups {
        assert_eq!(
            lost.rejected(&["post", group, "general", "stolen"]),
            "key_revoked"
        );
    }
}
