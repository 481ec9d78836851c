//! Lost edits that set the same thing, and come back with their proofs late, or with none that is valid.

use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, eventually};
use crate::host_keys::attested_serial;

#[track_caller]
pub(crate) fn until_proved(dev: &Dev, member: &Cli, edit: &Value) {
    eventually("its proof is on the disk", || {
        attested_serial(dev, member, edit).is_some()
    });
    // That copy of the file may show a write which is not committed yet. A later write follows it.
    member.ok(&["group", "create", "Another"]);
}

#[track_caller]
pub(crate) fn until_saved_again(dev: &Dev, home: &str, member: &Cli, edit: &Value) {
    dev.until_noticed(home);
    eventually("it has a new number", || {
        let now = member.edit(edit);
        now["status"] == "saved" && now["seq"] != edit["seq"]
    });
}

#[test]
fn a_proof_counts_though_another_device_has_brought_its_edit_back_as_a_new_one() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "channels"]);
    owner.ok(&["role", "give", group, "mod", &member.did()]);
    let phone = dev.add_paired(&owner, "phone");
    phone.fresh(&["members", group]);
    dev.back_up_host();
    let slow = |seconds| ["channel", "limit", group, "general", "--slow", seconds];
    let high = member.ok(&slow("600s"));
    until_proved(&dev, &member, &high);
    let seconds =
        |it: &Cli| it.fresh(&["group", "show", group])["channels"][0]["slow_seconds"].take();
    // A limit whose author has not seen the one in force meets `conflict`.
    eventually("the phone has seen it", || seconds(&phone) == 600);
    ["home-a", "phone"].iter().for_each(|it| dev.go_offline(it));
    let low = phone.queue(&slow("5s"));
    eventually("they have synced", || {
        phone.run(&["peer", "sync"]).code == 0
    });
    dev.kill("phone");
    dev.go_online("home-a");
    until_proved(&dev, &owner, &low);
    assert_eq!(owner.verdict(&low)["status"], "saved");
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();

    dev.restart_offline("phone");
    dev.go_online("phone");
    eventually("the seal doubts it", || phone.edit(&low)["why"] == "sealed");
    assert_eq!(dev.on_first_node(&["unseal", group]).code, 0);
    eventually("the copy is in force", || seconds(&phone) == 5);
    dev.kill("phone");
    dev.restart("home-b");
    eventually("the stricter one holds", || seconds(&member) == 600);
    dev.restart("home-a");
    eventually("the later one holds", || seconds(&member) == 5);
    assert_eq!(member.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_device_that_lacks_the_proof_of_a_saved_post_never_lists_it_as_rejected() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let (phone, did) = (dev.add_paired(&member, "phone"), member.did());
    phone.fresh(&["members", group]);
    dev.back_up_host();
    ["home-b", "phone"].iter().for_each(|it| dev.go_offline(it));
    let post = phone.queue(&["post", group, "general", "saved once"]);
    eventually("they have synced", || {
        phone.run(&["peer", "sync"]).code == 0
    });
    dev.kill("phone");
    dev.go_online("home-b");
    until_proved(&dev, &member, &post);
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    dev.waive_seal(group);
    owner.verdict(&owner.queue(&["ban", group, &did]));
    dev.restart("phone");
    let status = || {
        let edit = phone.edit(&post);
        assert_ne!(edit["status"], "rejected");
        edit
    };
    eventually("it has had the rejection", || status()["why"] == "unknown");
    dev.restart("home-b");
    eventually("the proof has had it saved", || {
        status()["status"] == "saved"
    });
}

#[test]
fn a_revoked_devices_ban_and_unban_both_return_though_the_hosts_key_is_replaced() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let phone = dev.add_paired(&owner, "phone");
    let key = &phone.ok(&["whoami"]).text("device");
    phone.texts(group);
    dev.back_up_host();
    let edits = ["ban", "unban"].map(|it| phone.ok(&[it, group, &member.did()]));
    let join = member.ok(&["join", group]);
    until_proved(&dev, &member, &join);
    phone.ok(&["peer", "sync"]);
    edits.iter().for_each(|it| until_proved(&dev, &owner, it));
    dev.kill("phone");
    owner.ok(&["device", "revoke", key]);
    dev.lose_the_proofs_too(&["home-a", "home-b"]);

    ["home-b", "home-a"].iter().for_each(|it| dev.restart(it));
    until_saved_again(&dev, "home-a", &owner, &edits[1]);
    until_saved_again(&dev, "home-b", &member, &join);
    member.post(group, "still a member");
    assert_eq!(member.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_new_moderator_returns_through_a_door_that_was_shut_since_though_the_hosts_key_is_replaced() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let banned = dev.add_home("banned");
    let group = &owner.found_with(&[&banned]);
    dev.back_up_host();
    moderator.ok(&["join", group]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    let role = owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    let ban = moderator.ok(&["ban", group, &banned.did()]);
    let shut = owner.ok(&[
        "group", "set", group, "--public", "false", "--open", "false",
    ]);
    until_proved(&dev, &owner, &role);
    dev.lose_the_proofs_too(&["home-a", "home-b"]);

    ["home-a", "home-b"].iter().for_each(|it| dev.restart(it));
    until_saved_again(&dev, "home-a", &owner, &shut);
    until_saved_again(&dev, "home-b", &moderator, &ban);
    eventually("the seal goes", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_revoked_device_learns_that_a_proof_has_overruled_the_rejection_of_its_copy() {
    let mut dev = Dev::start();
    let (old, owner) = dev.members();
    let group = &owner.found_private_with(&[&old]);
    let key = &old.ok(&["whoami"]).text("device");
    let phrase = &old.ok(&["key", "phrase"]).text("phrase");
    let third = crate::keeping::recovered(&mut dev, &old, "third");
    let new = dev.add_paired(&old, "new");
    new.texts(group);
    dev.go_offline("home-a");
    dev.go_offline("new");
    let post = new.queue(&["post", group, "general", "copied"]);
    eventually("they have synced", || new.run(&["peer", "sync"]).code == 0);
    dev.kill("home-a");
    dev.back_up_host();
    dev.go_online("new");
    until_proved(&dev, &new, &post);
    dev.kill("new");
    dev.lose_all_since_the_backup();

    dev.until_noticed("third");
    third.typing(phrase).ok(&["device", "revoke", key]);
    dev.until_noticed("home-b");
    owner.verdict(&owner.queue(&["remove", group, &third.did()]));
    dev.waive_seal(group);
    dev.restart_offline("home-a");
    dev.go_online("home-a");
    eventually("its copy is rejected", || {
        old.edit(&post)["why"] == "unknown"
    });
    dev.restart("new");
    eventually("the old device hears of it", || {
        old.edit(&post)["status"] == "saved"
    });
}

#[test]
fn the_new_owner_brings_back_a_hand_over_that_its_author_keeps_back() {
    let mut dev = Dev::start();
    let (earlier, heir) = dev.members();
    let group = &earlier.found_with(&[&heir]);
    heir.fresh(&["members", group]);
    dev.back_up_host();
    let (folder, before) = (dev.process("home-a").dir.clone(), dev.dir().join("before"));
    dev.kill("home-a");
    crate::formats::copy(&folder, &before);
    dev.restart("home-a");
    earlier.verdict(&earlier.queue(&["group", "hand-over", group, &heir.did()]));
    eventually("the heir has its proof", || {
        !crate::retracted::witnessed_serials(&dev, &heir).is_empty()
    });
    // A server that has forgotten it is as good as one that keeps it back.
    dev.kill("home-a");
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(before, folder).unwrap();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-b");
    dev.restart("home-a");

    eventually("the heir owns it", || {
        heir.fresh(&["members", group]).column("members", "owner") == [false, true]
    });
    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    let ban = earlier.queue(&["ban", group, &heir.did()]);
    assert_eq!(earlier.verdict(&ban)["reason"], "not_permitted");
    assert_eq!(heir.fresh(&["audit", group])["sound"], true);
}
