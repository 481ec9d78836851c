//! What a restored personal server has forgotten: revocations, retractions and bans.

use std::fs;

use crate::harness::{Cli, Dev, Fields, agent, eventually};
use crate::home_backups::{HOME, until_records};
use crate::keeping::recovered;

fn key_of(server: &Cli) -> String {
    server.ok(&["whoami"]).text("device")
}

fn knows_revoked(server: &Cli, key: &str) -> bool {
    let listed = server.ok(&["device", "list"]);
    let mut devices = listed["devices"].as_array().unwrap().iter();
    devices.any(|it| it["key"] == key && it["revoked"] == true)
}

/// Whether a server's one peer syncs with it.
fn syncs(server: &Cli) -> bool {
    let last = &server.run(&["peer", "sync", "--json"]).json()["peers"][0]["last"];
    last.is_object() && last["error"].is_null()
}

#[test]
fn a_device_that_came_and_went_since_the_backup_is_known_though_its_group_was_left() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    a.post(group, "private");
    dev.back_up_accounts();
    let key = &key_of(&dev.add_paired(&a, "stolen"));
    dev.kill("stolen");
    a.ok(&["device", "revoke", key]);
    a.ok(&["leave", group]);

    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    until_records(&a, group, &["private"]);
    assert!(knows_revoked(&a, key));
}

#[test]
fn a_server_that_slept_through_a_revocation_in_a_group_that_was_left_asks_the_host() {
    let mut dev = Dev::start();
    let (a, b) = (dev.add_home("desk"), dev.members().1);
    let group = &b.found_private_with(&[&a]);
    let stolen = dev.add_paired(&a, "stolen");
    let (key, phrase) = (key_of(&stolen), a.ok(&["key", "phrase"]).text("phrase"));
    dev.kill("stolen");
    a.ok(&["leave", group]);
    let borrowed = recovered(&mut dev, &a, "borrowed").typing(&phrase);
    dev.kill("desk");
    borrowed.ok(&["device", "revoke", &key]);
    dev.kill("borrowed");

    dev.restart("desk");
    a.fresh(&["group", "find"]);
    dev.restart_offline("stolen");
    assert!(!syncs(&stolen) && knows_revoked(&a, &key));
}

#[test]
fn a_post_that_was_retracted_by_someone_who_then_revoked_the_servers_key_is_erased() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    let regret = a.post(group, "a regret");
    dev.back_up_accounts();
    let (key, phrase) = (key_of(&a), a.ok(&["key", "phrase"]).text("phrase"));
    a.ok(&["retract", &regret]);
    let moved = recovered(&mut dev, &a, "elsewhere").typing(&phrase);
    moved.ok(&["device", "revoke", &key]);

    dev.lose_and_restore(&[]);
    assert!(!dev.files_holding(HOME, "a regret").is_empty());
    dev.restart(HOME);
    dev.until_erased(HOME, "a regret");
}

#[test]
fn a_retracted_post_of_someone_who_never_joined_is_erased() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[]);
    let code = b.ok(&["invite", "create", group, "--uses", "1"]);
    b.ok(&["group", "set", group, "--open", "false"]);
    b.housemate("first").ok(&["join", &code.text("code")]);
    a.texts(group);
    dev.go_offline(HOME);
    a.queue(&["join", &code.text("code")]);
    let posts = ["kept", "a regret"].map(|it| a.queue(&["post", group, "general", it]));
    dev.go_online(HOME);
    assert!(posts.iter().all(|it| a.verdict(it)["status"] == "rejected"));
    dev.back_up_accounts();
    a.run(&["retract", &posts[1].text("uri")]);
    dev.until_erased(HOME, "a regret");

    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    until_records(&a, group, &["kept"]);
    dev.until_erased(HOME, "a regret");
}

fn until_caught_up(dev: &Dev) {
    let metrics = format!("http://{}/metrics", dev.process(HOME).address);
    eventually("it has caught up", || {
        let mut reply = agent().get(&metrics).call().unwrap();
        (reply.body_mut().read_to_string().unwrap()).contains("catching_up 0")
    });
}

/// Restores the host and the first member's server, and waits until that holds back its report.
fn restore_both(dev: &mut Dev) {
    dev.lose_and_restore(&[]);
    dev.lose_all_since_the_backup();
    dev.restart(HOME);
    let log = dev.dir().join(format!("logs/{HOME}.log"));
    eventually("it names the remedy", || {
        (fs::read_to_string(&log).unwrap()).contains("hearth group confirm")
    });
}

#[test]
fn a_seal_waits_for_an_owner_whose_server_was_restored_too_until_they_confirm() {
    let mut dev = Dev::start();
    let (owner, banned) = dev.members();
    let (group, did) = (&owner.found_private_with(&[&banned]), &banned.did());
    dev.back_up_host();
    dev.back_up_accounts();
    dev.kill("home-b");
    owner.ok(&["ban", group, did]);

    restore_both(&mut dev);
    owner.ok(&["ban", group, did]);
    assert!(dev.seals(group).contains(&owner.did()));
    owner.ok(&["group", "confirm", group]);
    owner.post(group, "a secret");
    dev.restart("home-b");
    dev.until_noticed("home-b");
    eventually("they are refused", || {
        banned.run(&["read", group]).code != 0
    });
    assert!(dev.files_holding("home-b", "a secret").is_empty());
}

#[test]
fn a_server_that_was_restored_with_its_host_trusts_no_other_device_unasked() {
    let mut dev = Dev::start();
    let a = dev.members().0;
    let group = &a.found_private_with(&[]);
    let [stolen, phone] = ["stolen", "phone"].map(|it| dev.add_paired(&a, it));
    let (key, phrase) = (key_of(&stolen), a.ok(&["key", "phrase"]).text("phrase"));
    ["stolen", "phone"].iter().for_each(|it| dev.kill(it));
    dev.back_up_host();
    dev.back_up_accounts();
    a.ok(&["device", "revoke", &key]);

    restore_both(&mut dev);
    a.ok(&["group", "confirm", group]);
    dev.waive_seal(group);
    a.post(group, "a secret");
    dev.restart("stolen");
    dev.until_noticed("stolen");
    assert!(!syncs(&stolen));
    eventually("it is refused", || stolen.run(&["read", group]).code != 0);
    assert!(dev.files_holding("stolen", "a secret").is_empty());

    dev.kill("stolen");
    dev.restart("phone");
    dev.until_noticed("phone");
    phone.typing(&phrase).ok(&["group", "confirm", group]);
    eventually("the phone has the post", || {
        phone.run(&["peer", "sync"]);
        phone.records(group) == ["a secret"]
    });
}

#[test]
fn a_restored_server_that_has_caught_up_reports_after_a_later_loss() {
    let mut dev = Dev::start();
    let a = dev.members().0;
    let group = &a.found_private_with(&[]);
    dev.back_up_host();
    dev.back_up_accounts();
    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    until_caught_up(&dev);
    dev.lose_all_since_the_backup();
    dev.until_noticed(HOME);
    a.post(group, "the seal has gone");
}

#[test]
fn one_whose_member_has_only_a_public_group_and_no_role_trusts_none_either() {
    let mut dev = Dev::start();
    // The first member owns a group.
    let (a, b) = (dev.members().0.housemate("ann"), dev.members().1);
    let group = &b.found_with(&[&a]);
    let [stolen, phone] = ["stolen", "phone"].map(|it| dev.add_paired(&a, it));
    let (key, phrase) = (key_of(&stolen), a.ok(&["key", "phrase"]).text("phrase"));
    dev.back_up_host();
    dev.back_up_accounts();
    ["stolen", "phone", "home-b"]
        .iter()
        .for_each(|it| dev.kill(it));
    a.ok(&["device", "revoke", &key]);

    dev.lose_and_restore(&[]);
    dev.lose_all_since_the_backup();
    [HOME, "home-b"].iter().for_each(|it| dev.restart(it));
    dev.until_noticed(HOME);
    until_caught_up(&dev);
    dev.restart("stolen");
    dev.until_noticed("stolen");
    eventually("it is told to get confirmed", || {
        let synced = stolen.run(&["peer", "sync", "--json"]).json();
        let last = &synced["peers"][0]["last"];
        assert!(!(last.is_object() && last["error"].is_null()), "{synced}");
        last.to_string().contains("hearth group confirm")
    });

    dev.kill("stolen");
    dev.restart("phone");
    dev.until_noticed("phone");
    phone.typing(&phrase).ok(&["group", "confirm", group]);
    eventually("the phone syncs", || syncs(&phone));
}
