//! Which of a member's devices are trusted after a loss, and on whose word.

use crate::harness::{Cli, Dev, Fields, NODES, eventually};
use crate::keeping::recovered;
use crate::keys::add_device;
use crate::retracted::until_holds_edit;

fn key_of(server: &Cli) -> String {
    server.ok(&["whoami"]).text("device")
}

fn phrase_of(server: &Cli) -> String {
    server.ok(&["key", "phrase"]).text("phrase")
}

fn until_unsealed(dev: &Dev, group: &str) {
    eventually("the seal has gone", || {
        dev.seals(group).contains("Nothing is sealed")
    });
}

/// Waits until a device shows `text` in a fresh read.
#[track_caller]
fn until_read(device: &Cli, group: &str, text: &str) {
    eventually(text, || {
        let read = device.run(&["read", group, "--json"]);
        read.code == 0 && read.json()["stale"] == false && read.out.contains(text)
    });
}

/// Checks that a device is told to get its root key's word, and has nothing of `text`.
#[track_caller]
fn assert_kept_out(dev: &Dev, (name, device): (&str, &Cli), group: &str, text: &str) {
    eventually("it is refused", || {
        let read = device.run(&["read", group]);
        assert!(!read.out.contains(text), "{read:?}");
        read.err.contains("hearth group confirm")
    });
    assert!(dev.files_holding(name, text).is_empty());
}

#[test]
fn a_server_with_the_root_key_confirms_a_device_that_was_set_up_from_the_phrase() {
    let mut dev = Dev::start();
    let (owner, laptop) = dev.members();
    let [used, other] = &[(); 2].map(|()| owner.found_private_with(&[&laptop]));
    let desktop = recovered(&mut dev, &laptop, "desktop");
    desktop.post(used, "from the desktop");
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("desktop");
    for group in [used, other] {
        until_unsealed(&dev, group);
        owner.post(group, "after the loss");
        until_read(&desktop, group, "after the loss");
    }
}

#[test]
fn a_server_that_was_off_at_the_loss_confirms_no_other_device_unasked() {
    sleep_through_a_revocation(false);
}

#[test]
fn nor_does_one_that_is_started_during_the_outage_and_greeted_by_the_last_node() {
    sleep_through_a_revocation(true);
}

fn sleep_through_a_revocation(starts_in_outage: bool) {
    let mut dev = Dev::start();
    let (owner, laptop) = dev.members();
    let group = &owner.found_private_with(&[&laptop]);
    let [stolen, phone] = ["stolen", "phone"].map(|name| dev.add_home(name));
    for device in [&stolen, &phone] {
        add_device(&laptop, device);
        device.fresh(&["members", group]);
    }
    let (phrase, keys) = (phrase_of(&laptop), [&stolen, &phone].map(key_of));
    let borrowed = recovered(&mut dev, &laptop, "borrowed").typing(&phrase);
    dev.back_up_host();
    ["home-a", "home-b", "stolen", "phone"]
        .iter()
        .for_each(|it| dev.kill(it));
    borrowed.ok(&["device", "revoke", &keys[0]]);
    dev.kill("borrowed");
    if starts_in_outage {
        NODES.iter().for_each(|it| dev.kill(it));
        dev.restart("node-1");
        dev.restart("home-b");
        eventually("it is greeted", || {
            laptop.ok(&["status"])["connected"] == true
        });
    }
    dev.lose_all_since_the_backup();
    if !starts_in_outage {
        dev.restart("home-b");
    }
    ["home-a", "phone"].iter().for_each(|it| dev.restart(it));
    until_unsealed(&dev, group);
    owner.post(group, "a secret");
    until_read(&laptop, group, "a secret");

    // It remembers that it was off, and takes its member's word for one device.
    dev.go_online("home-b");
    laptop.ok(&["device", "grant", &keys[1]]);
    until_read(&phone, group, "a secret");
    dev.restart("stolen");
    assert_kept_out(&dev, ("stolen", &stolen), group, "a secret");
}

#[test]
fn a_server_confirms_a_device_only_once_it_has_met_each_paired_one_that_could_have_revoked_it() {
    let mut dev = Dev::start();
    let (owner, laptop) = (dev.members().0, dev.add_home("laptop"));
    let group = &owner.found_private_with(&[&laptop]);
    let [phone, tablet] = ["phone", "tablet"].map(|it| dev.add_paired(&laptop, it));
    phone.ok(&["peer", "sync"]);
    tablet.fresh(&["members", group]);
    dev.back_up_host();
    dev.kill("phone");
    dev.lose_all_since_the_backup();
    dev.until_noticed("tablet");
    until_unsealed(&dev, group);
    owner.post(group, "a secret");
    until_read(&laptop, group, "a secret");
    assert_kept_out(&dev, ("tablet", &tablet), group, "a secret");

    dev.restart("phone");
    eventually("they have met", || phone.run(&["peer", "sync"]).code == 0);
    until_read(&tablet, group, "a secret");
}

/// A member with a phone and a stolen device, whose revocation the host loses. Only `home-a` may have seen it.
fn lose_a_revocation(dev: &mut Dev, group: &str, before: impl FnOnce(&mut Dev)) -> [Cli; 2] {
    let laptop = dev.members().1;
    let [stolen, phone] = ["stolen", "phone"].map(|name| dev.add_home(name));
    for device in [&stolen, &phone] {
        add_device(&laptop, device);
        device.fresh(&["members", group]);
    }
    let key = key_of(&stolen);
    dev.back_up_host();
    dev.kill("stolen");
    dev.kill("phone");
    before(dev);
    laptop.ok(&["device", "revoke", &key]);
    dev.kill("home-b");
    [stolen, phone]
}

#[test]
fn a_witness_brings_back_a_revocation_in_a_public_group() {
    let mut dev = Dev::start();
    let (owner, laptop) = dev.members();
    let group = &owner.found_with(&[&laptop]);
    let [stolen, _] = lose_a_revocation(&mut dev, group, |_| {});
    owner.fresh(&["members", group]);
    until_holds_edit(&owner, b"\x69revokeKey\xa2\x63key");
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    until_unsealed(&dev, group);

    dev.restart_offline("stolen");
    let post = stolen.queue(&["post", group, "general", "by the thief"]);
    dev.go_online("stolen");
    assert_eq!(stolen.verdict(&post)["reason"], "key_revoked");
}

#[test]
fn a_stolen_device_is_not_given_its_members_own_texts_even_if_it_leaves() {
    let mut dev = Dev::start();
    let (owner, laptop) = dev.members();
    let (group, phrase) = (&owner.found_private_with(&[&laptop]), phrase_of(&laptop));
    let [stolen, phone] = lose_a_revocation(&mut dev, group, |dev| dev.kill("home-a"));
    dev.lose_all_since_the_backup();
    ["home-a", "phone", "stolen"]
        .iter()
        .for_each(|it| dev.restart(it));
    until_unsealed(&dev, group);
    dev.until_noticed("phone");
    phone.typing(&phrase).ok(&["group", "confirm", group]);
    phone.post(group, "a secret");
    dev.until_noticed("stolen");

    owner.ok(&["group", "door", group, "--approval", "true"]);
    for command in ["members", "leave", "join"] {
        stolen.run(&[command, group]);
        let fetched = stolen.run(&["fetch-records"]);
        assert!(
            dev.files_holding("stolen", "a secret").is_empty(),
            "{fetched:?}"
        );
    }

    let standings = owner.fresh(&["members", group]);
    assert!(standings.to_string().contains("requested"), "{standings}");
    let tablet = dev.add_home("tablet").typing(&phrase);
    eventually("the phrase still brings it back", || {
        tablet.run(&["account", "recover"]);
        tablet.run(&["records"]).out.contains("a secret")
    });
}

#[test]
fn a_server_that_follows_none_of_its_members_groups_confirms_no_other_device_unasked() {
    let mut dev = Dev::start();
    let (owner, laptop) = (dev.members().0, dev.add_home("laptop"));
    let stolen = dev.add_home("stolen");
    let key = add_device(&laptop, &stolen);
    let group = &owner.found_private_with(&[&stolen]);
    let borrowed = recovered(&mut dev, &laptop, "borrowed").typing(&phrase_of(&laptop));
    dev.back_up_host();
    ["home-a", "stolen"].iter().for_each(|it| dev.kill(it));
    borrowed.ok(&["device", "revoke", &key]);
    dev.kill("borrowed");
    dev.lose_all_since_the_backup();
    dev.restart("home-a");
    until_unsealed(&dev, group);
    owner.post(group, "a secret");
    until_read(&laptop, group, "a secret");
    dev.restart("stolen");
    assert_kept_out(&dev, ("stolen", &stolen), group, "a secret");
}
