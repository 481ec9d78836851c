//! A text stays away from a personal server that knows of its retraction, whatever its view says.

use std::io::{BufRead, BufReader};

use hearth_core::{Attestation, Signed, cbor};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, REJECTED, Tap, eventually};
use crate::host_keys::replace_key;
use crate::keeping::recovered;
use crate::proofs::restore_with;

const TEXT: &str = "a text to regret";

/// Whether a read shows the text, fresh or not.
fn shows(member: &Cli, group: &str) -> bool {
    let texts = member.ok(&["read", group]).column("posts", "text");
    texts.contains(&TEXT.into())
}

#[test]
fn the_author_does_not_fetch_a_text_back_while_its_retraction_is_pending() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, TEXT);
    assert_eq!([a.texts(group), b.texts(group)], [[TEXT]; 2]);
    NODES.iter().for_each(|node| dev.kill(node));
    a.queue(&["retract", uri]);

    // Its peer has the text, and no room to carry the retraction.
    dev.add_option("home-b", "--peer-quota=0");
    dev.go_offline("home-b");
    for _ in 0..2 {
        a.meet_once(&b);
        assert!(!shows(&a, group));
        dev.until_erased("home-a", TEXT);
        dev.go_offline("home-a");
    }
}

#[test]
fn a_peer_that_has_taken_a_retraction_erases_the_text_for_good() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = dev.add_home("home-c");
    let group = &a.found_with(&[&b, &c]);
    let uri = &a.post(group, TEXT);
    for member in [&a, &b, &c] {
        assert_eq!(member.texts(group), [TEXT]);
        member.fresh(&["members", group]);
    }
    NODES.iter().for_each(|node| dev.kill(node));
    a.queue(&["retract", uri]);
    a.meet_once(&b);
    dev.kill("home-a");
    assert_eq!(b.carrying(), 1);
    assert!(dev.files_holding("home-b", TEXT).is_empty());

    dev.go_offline("home-b");
    b.meet_once(&c);
    assert!(!shows(&b, group));
    dev.until_erased("home-b", TEXT);
}

#[test]
fn a_text_is_shown_again_once_its_retraction_proves_to_be_a_revoked_devices() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, TEXT);
    let [phone, stolen] = ["phone", "stolen"].map(|name| dev.add_paired(&a, name));
    for member in [&b, &phone, &stolen] {
        assert_eq!(member.texts(group), [TEXT]);
        member.fresh(&["members", group]);
    }
    let key = &stolen.ok(&["whoami"]).text("device");
    let homes = ["home-b", "phone", "stolen"];
    homes.iter().for_each(|name| dev.kill(name));
    a.ok(&["device", "revoke", key]);
    dev.kill("home-a");
    homes.iter().for_each(|name| dev.restart_offline(name));
    let retraction = stolen.queue(&["retract", uri]);
    for (member, name) in [(&b, "home-b"), (&phone, "phone")] {
        stolen.meet_once(member);
        assert!(!shows(member, group), "{name}");
    }
    dev.kill("stolen");

    for (member, name) in [(&b, "home-b"), (&phone, "phone")] {
        dev.go_online(name);
        eventually("it is shown", || shows(member, group));
        dev.go_offline(name);
        assert!(shows(member, group), "{name}");
    }
    assert_eq!(phone.edit(&retraction)["reason"], "key_revoked");
}

#[track_caller]
pub(crate) fn until_witnessed(reader: &Cli) {
    until_holds_edit(reader, b"\x67retract\xa1\x64post");
}

/// Waits until a reader has stored a signed edit whose action begins with these bytes.
pub(crate) fn until_holds_edit(reader: &Cli, action: &[u8]) {
    eventually("the reader has the signed edit", || {
        // The database is locked, so its bytes are searched for the action's encoding.
        let bytes = std::fs::read(reader.home.join("home.db")).unwrap();
        memchr::memmem::find(&bytes, action).is_some()
    });
    // A kill could still undo that write. This read waits for its commit.
    reader.ok(&["outbox"]);
}

/// A post is retracted after the host's backup, and the device that did it goes away. Gives the
/// group, a witness, and a stopped device of the author's that missed the retraction.
fn before_a_loss() -> (Dev, String, Cli, Cli) {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uri = &a.post(group, TEXT);
    let laptop = dev.add_paired(&a, "laptop");
    dev.back_up_host();
    dev.kill("laptop");
    // This one is no member, and so is no witness.
    let stranger = dev.add_home("stranger");
    assert_eq!(stranger.texts(group), [TEXT]);
    a.ok(&["retract", uri]);
    for reader in [&b, &stranger] {
        assert_eq!(reader.texts(group), ["(retracted)"]);
    }
    until_witnessed(&b);
    dev.until_erased("home-a", TEXT);
    dev.kill("home-a");
    (dev, group.clone(), b, laptop)
}

/// The host loses a retraction, and only a device that missed it returns. Gives the group, a
/// reader who saw the retraction and is away, and that device.
fn with_a_lost_retraction() -> (Dev, String, Cli, Cli) {
    let (mut dev, ref group, b, laptop) = before_a_loss();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("laptop");
    dev.until_noticed("laptop");
    (dev, group.clone(), b, laptop)
}

fn unpair(device: &Cli) {
    for address in device.ok(&["peer", "list"]).column("peers", "address") {
        device.ok(&["peer", "remove", address.as_str().unwrap()]);
    }
}

/// The same, once its member has told that device to stop waiting for the other, and the operator has waived the owner.
fn after_a_lost_retraction() -> (Dev, String, Cli) {
    let (dev, ref group, b, laptop) = with_a_lost_retraction();
    unpair(&laptop);
    dev.waive_seal(group);
    eventually("the laptop has returned", || laptop.texts(group) == [TEXT]);
    (dev, group.clone(), b)
}

#[test]
fn a_witness_that_runs_through_a_loss_brings_the_retraction_back() {
    let (mut dev, ref group, b, laptop) = before_a_loss();
    dev.lose_all_since_the_backup();
    dev.restart("laptop");
    dev.until_noticed("laptop");
    let newcomer = dev.add_home("newcomer");
    eventually("the host has it again", || {
        assert_ne!(b.texts(group), [TEXT]);
        [&newcomer, &laptop].map(|it| it.texts(group)) == [["(retracted)"]; 2]
    });
    dev.until_erased("", TEXT);
}

#[test]
fn a_witness_leaves_an_older_host_and_brings_the_retraction_once_it_is_upgraded() {
    let (mut dev, ref group, _) = after_a_lost_retraction();
    let config = dev.dir().join("restored/node-1/config.toml");
    let host = hearth_server::Config::load(&config).unwrap().listen;
    let old = Tap::changing(host, crate::upgrading::greet_without_rules);
    dev.restart_offline("home-b");
    dev.reroute("home-b", old.address);
    crate::upgrading::until_upgrade_is_asked_for(&dev.members().1);
    let upgraded = Tap::changing(host, |_| {});
    dev.reroute("home-b", upgraded.address);
    let newcomer = dev.add_home("newcomer");
    eventually("it is back", || newcomer.texts(group) == ["(retracted)"]);
    let was_given_grounds = [old, upgraded].map(|it| it.has_sent(b"\x69witnessed"));
    assert_eq!(was_given_grounds, [false, true]);
}

#[test]
fn a_device_gives_no_text_from_before_a_loss_until_it_has_met_its_pair() {
    let (mut dev, ref group, _, laptop) = with_a_lost_retraction();
    let newcomer = dev.add_home("newcomer");
    dev.waive_seal(group);
    laptop.verdict(&laptop.queue(&["post", group, "general", "new"]));
    for reader in [&laptop, &newcomer] {
        assert_eq!(reader.texts(group), ["(unavailable)", "new"]);
    }
    dev.restart("home-a");
    eventually("it is back", || {
        newcomer.texts(group) == ["(retracted)", "new"]
    });
}

#[test]
fn nor_one_that_it_has_recovered_imported_since_or_begun_to_revise() {
    let mut dev = Dev::start();
    let (old, b) = dev.members();
    let group = &b.found_with(&[&old]);
    let first = old.post(group, "recovered");
    let laptop = recovered(&mut dev, &old, "laptop");
    eventually("it is fetched", || laptop.run(&["fetch-records"]).code == 0);
    let laptop = laptop.typing(&old.ok(&["key", "phrase"]).text("phrase"));
    dev.kill("home-a");
    let second = laptop.post(group, "revised");
    let phone = dev.add_paired(&laptop, "phone");
    dev.kill("laptop");
    let (third, export) = (phone.post(group, "imported"), dev.dir().join("export"));
    phone.ok(&["export-records", export.to_str().unwrap()]);
    dev.back_up_host();
    dev.kill("home-b");
    for uri in [&first, &second, &third] {
        phone.ok(&["retract", uri]);
    }
    dev.kill("phone");
    dev.restart_offline("laptop");
    laptop.queue(&["revise", &second, "revised again"]);
    dev.lose_all_since_the_backup();
    dev.go_online("laptop");
    dev.until_noticed("laptop");
    dev.waive_seal(group);
    laptop.verdict(&laptop.queue(&["post", group, "general", "new"]));
    laptop.ok(&["import-records", export.to_str().unwrap()]);
    let shown = dev.add_home("newcomer").texts(group);
    assert_eq!(shown, [["(unavailable)"; 3].as_slice(), &["new"]].concat());
}

#[test]
fn nor_one_that_it_holds_as_pending_and_that_its_pair_has_delivered() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let laptop = dev.add_paired(&a, "laptop");
    assert!(laptop.texts(group).is_empty());
    dev.go_offline("home-a");
    dev.go_offline("laptop");
    let post = laptop.queue(&["post", group, "general", TEXT]);
    eventually("they have synced", || {
        laptop.run(&["peer", "sync"]).code == 0
    });
    dev.kill("laptop");
    dev.go_online("home-a");
    assert_eq!(a.verdict(&post)["status"], "saved");
    dev.back_up_host();
    dev.kill("home-b");
    a.ok(&["retract", &post.text("uri")]);
    dev.kill("home-a");
    dev.restart_offline("laptop");
    dev.lose_all_since_the_backup();
    dev.go_online("laptop");
    dev.until_noticed("laptop");
    dev.waive_seal(group);
    laptop.verdict(&laptop.queue(&["post", group, "general", "new"]));
    let shown = dev.add_home("newcomer").texts(group);
    assert_eq!(shown, ["(unavailable)", "new"]);
}

#[test]
fn retracting_everything_takes_a_recovered_post_that_the_host_has_lost() {
    let mut dev = Dev::start();
    let (old, b) = dev.members();
    let group = &b.found_with(&[&old]);
    dev.back_up_host();
    // These share a run, so they are recovered without their edits.
    old.texts(group);
    dev.go_offline("home-a");
    old.queue_posts(group, 2);
    dev.go_online("home-a");
    old.ok(&["flush"]);
    let new = recovered(&mut dev, &old, "new");
    dev.kill("home-a");
    eventually("it is fetched", || new.run(&["fetch-records"]).code == 0);
    dev.lose_all_since_the_backup();
    eventually("it is lost", || {
        new.ok(&["records", "--group", group])
            .column("records", "status")
            == ["lost"; 2]
    });
    let retracted = new.ok(&["retract-all", group]);
    assert_eq!(retracted.column("edits", "status"), ["saved"; 2]);
    assert!(new.records(group).is_empty());
}

#[test]
fn paired_devices_give_their_texts_once_they_have_met() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.post(group, TEXT);
    dev.add_paired(&a, "laptop");
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    let newcomer = dev.add_home("newcomer");
    eventually("it is back", || newcomer.texts(group) == [TEXT]);
}

#[test]
fn a_newcomer_is_shown_no_text_while_all_who_could_bring_its_retraction_back_are_away() {
    let (mut dev, ref group, _, laptop) = with_a_lost_retraction();
    unpair(&laptop);
    let newcomer = dev.add_home("newcomer");
    for _ in 0..100 {
        for reader in [&laptop, &newcomer] {
            assert_ne!(reader.texts(group), [TEXT]);
        }
    }
    dev.restart("home-b");
    eventually("the owner has brought it back", || {
        let texts = newcomer.texts(group);
        assert_ne!(texts, [TEXT]);
        texts == ["(retracted)"]
    });
}

/// Everyone who knows of the retraction is away, and both the member and the operator have given up on them.
#[test]
fn it_is_shown_once_nobody_waits_for_them_and_until_a_witness_is_back() {
    let (mut dev, ref group, _) = after_a_lost_retraction();
    let newcomer = dev.add_home("newcomer");
    eventually("the host serves it", || newcomer.texts(group) == [TEXT]);
    dev.restart("home-b");
    eventually("it is gone", || newcomer.texts(group) == ["(retracted)"]);
}

#[test]
fn the_host_hides_a_post_whose_witnessed_retraction_could_be_a_thiefs() {
    let (mut dev, ref group) = lose_a_revoked_devices_retraction("stolen", miss_a_replacement);
    let newcomer = dev.add_home("newcomer");
    eventually("it is hidden", || newcomer.texts(group) == ["(hidden)"]);
}

#[test]
fn a_reader_who_saw_a_retraction_shows_no_text_after_a_loss_and_brings_it_back() {
    let (mut dev, ref group, b) = after_a_lost_retraction();
    let newcomer = dev.add_home("newcomer");
    eventually("the host serves it", || newcomer.texts(group) == [TEXT]);
    dev.restart("home-b");
    eventually("the host has it again", || {
        assert_ne!(b.texts(group), [TEXT]);
        newcomer.texts(group) == ["(retracted)"]
    });
    assert!(dev.files_holding("home-b", TEXT).is_empty());
    assert_eq!(b.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_reader_who_saw_a_retraction_and_cannot_bring_it_back_shows_no_text() {
    let (mut dev, ref group, _) = after_a_lost_retraction();
    let reader = Cli::new(&dev.process("stranger").dir);
    let newcomer = dev.add_home("newcomer");
    eventually("the host serves it", || newcomer.texts(group) == [TEXT]);
    for _ in 0..2 {
        assert_eq!(reader.texts(group), ["(unavailable)"]);
        dev.go_online("stranger");
    }
    assert!(dev.files_holding("stranger", TEXT).is_empty());

    // No witness is running, so only the author can do this.
    dev.restart("home-a");
    eventually("it is back", || newcomer.texts(group) == ["(retracted)"]);
}

#[test]
fn a_witness_brings_back_the_retraction_of_a_device_that_was_revoked_since() {
    bring_back_a_revoked_devices_retraction("stolen", |_, _| {});
}

#[test]
fn a_witness_that_missed_a_replacement_brings_back_a_retraction_by_the_old_key() {
    bring_back_a_revoked_devices_retraction("safe", miss_a_replacement);
}

fn miss_a_replacement(dev: &Dev, witness: &Cli) {
    eventually("it has a proof", || {
        !witnessed_serials(dev, witness).is_empty()
    });
    dev.signal("home-b", rustix::process::Signal::STOP);
    replace_key(dev);
}

#[test]
fn a_witness_has_its_retractions_attested_again_under_a_new_signing_key() {
    bring_back_a_revoked_devices_retraction("stolen", |dev, witness| {
        let mut old = Vec::new();
        eventually("it has a proof", || {
            old = witnessed_serials(dev, witness);
            !old.is_empty()
        });
        replace_key(dev);
        eventually("it has a new proof", || {
            witnessed_serials(dev, witness) > old
        });
    });
}

/// The serials of the keys that have attested what `home-b` has witnessed. Its database is locked, so a copy is read.
pub(crate) fn witnessed_serials(dev: &Dev, witness: &Cli) -> Vec<u32> {
    #[derive(serde::Deserialize)]
    struct Testimony {
        attestations: Vec<Signed<Attestation>>,
    }
    let copy = dev.dir().join("witness.db");
    std::fs::copy(witness.home.join("home.db"), &copy).unwrap();
    // A kill could still undo what was copied. This read waits for its commit.
    witness.ok(&["outbox"]);
    let db = rusqlite::Connection::open(copy).unwrap();
    let row: Result<Vec<u8>, _> =
        db.query_row("SELECT testimony FROM witnessed", [], |it| it.get(0));
    let found = cbor::decode::<Testimony>(&row.unwrap_or_default());
    let all = found.into_iter().flat_map(|it| it.attestations);
    all.map(|it| it.serial()).collect()
}

fn bring_back_a_revoked_devices_retraction(fate: &str, meanwhile: fn(&Dev, &Cli)) {
    let (mut dev, ref group) = lose_a_revoked_devices_retraction(fate, meanwhile);
    let newcomer = dev.add_home("newcomer");
    eventually("it is back", || newcomer.texts(group) == ["(retracted)"]);
    assert_eq!(dev.members().1.fresh(&["audit", group])["sound"], true);
}

/// `meanwhile` comes between the witnessing and the loss. `fate` is the operator's word on replaced keys.
fn lose_a_revoked_devices_retraction(fate: &str, meanwhile: fn(&Dev, &Cli)) -> (Dev, String) {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uri = &a.post(group, TEXT);
    let phone = dev.add_paired(&a, "phone");
    let key = &phone.ok(&["whoami"]).text("device");
    assert_eq!([phone.texts(group), b.texts(group)], [[TEXT]; 2]);
    dev.back_up_host();
    dev.kill("home-a");
    phone.ok(&["retract", uri]);
    until_witnessed(&b);
    dev.kill("phone");
    meanwhile(&dev, &b);
    dev.kill("home-b");
    let fate = format!("--replaced-keys={fate}");
    assert_eq!(restore_with(&mut dev, &[&fate]), "");
    dev.restart("home-a");
    dev.until_noticed("home-a");
    a.ok(&["device", "revoke", key]);

    dev.restart("home-b");
    (dev, group.clone())
}

#[test]
fn a_witness_brings_back_a_retraction_that_overtook_its_post() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let phone = dev.add_paired(&a, "phone");
    for member in [&a, &b, &phone] {
        member.texts(group);
    }
    dev.back_up_host();
    dev.kill("phone");
    dev.go_offline("home-a");
    let post = a.queue(&["post", group, "general", TEXT]);
    dev.kill("home-a");
    dev.restart_offline("phone");
    phone.queue(&["retract", &post.text("uri"), "--group", group]);
    dev.go_online("phone");
    until_witnessed(&b);
    dev.kill("phone");
    dev.lose_all_since_the_backup();

    dev.restart("home-a");
    // A rejection is listed as unknown while the phone is away.
    eventually("the host has decided the post", || {
        let edit = a.edit(&post);
        edit["status"] != "pending" || edit["why"] == "unknown"
    });
    let newcomer = dev.add_home("newcomer");
    eventually("the post is rejected or retracted", || {
        newcomer.texts(group).iter().all(|it| it == "(retracted)")
    });
}

#[test]
fn a_witness_holds_back_only_that_part_of_a_run_whose_posts_are_still_lost() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.post(group, "old");
    dev.back_up_host();
    let new = &a.post(group, "new");
    b.texts(group);
    b.ok(&["post", group, "general", "reply", "--reply-to", new]);
    a.ok(&["retract-all", group]);
    until_witnessed(&b);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    let newcomer = dev.add_home("newcomer");
    eventually("the old post is retracted", || {
        newcomer.texts(group) == ["(retracted)"]
    });

    dev.restart("home-a");
    eventually("the reply is back with its parent", || {
        newcomer.texts(group) == ["(retracted)", "(retracted)", "reply"]
    });
    let parents = newcomer.fresh(&["read", group]).column("posts", "parent");
    assert!(!parents[2].is_null());
    assert_eq!(b.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_crash_takes_back_nothing_that_follow_has_printed() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    for _ in 0..3 {
        let uri = &a.post(group, TEXT);
        b.texts(group);
        let mut follow = b.command(&["follow", group, "--json"]).spawn().unwrap();
        let lines = BufReader::new(follow.stdout.take().unwrap()).lines();
        let mut lines = lines.map(|it| serde_json::from_str::<Value>(&it.unwrap()).unwrap());
        lines.next();
        a.ok(&["retract", uri]);
        let printed = lines.find(|it| it["event"] == "entry").unwrap();
        dev.go_offline("home-b");
        follow.kill().unwrap();
        follow.wait().unwrap();
        assert_eq!(b.ok(&["read", group])["seq"], printed["seq"]);
        assert!(!shows(&b, group));
        dev.go_online("home-b");
    }
}

#[test]
fn a_retraction_for_the_wrong_group_finds_its_post_when_a_paired_server_sends_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let [right, wrong] = &[(); 2].map(|()| b.found_with(&[&a]));
    let (phone, third) = (
        dev.add_paired(&a, "phone"),
        recovered(&mut dev, &a, "third"),
    );
    dev.go_offline("home-a");
    dev.go_offline("phone");
    third.texts(right);
    let uri = &third.post(right, TEXT);
    let retraction = a.queue(&["retract", uri, "--group", wrong]);
    a.ok(&["peer", "sync"]);
    dev.kill("home-a");
    dev.go_online("phone");
    eventually("it is told", || {
        phone.edit(&retraction)["why"] == "no_such_post"
    });
    eventually("the post goes", || b.texts(right) == ["(retracted)"]);
}

#[test]
fn a_server_that_imported_before_it_was_paired_gets_its_host_and_sends_its_retraction() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let uri = &a.post(group, TEXT);
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    a.ok(&["export-records", &export]);
    let laptop = dev.add_home_with("laptop", &[]);
    let phrase = a.ok(&["key", "phrase"]).text("phrase");
    laptop
        .typing(&phrase)
        .ok(&["account", "recover", "--no-fetch"]);
    laptop.ok(&["import-records", &export]);
    laptop.ok(&["pair", &a.ok(&["pair"]).text("code")]);
    dev.kill("home-a");
    laptop.ok(&["retract", uri]);
    dev.go_online("laptop");
    assert_eq!(laptop.texts(group), ["(retracted)"]);
}

#[test]
fn an_import_brings_back_no_rejected_post_that_was_retracted_since() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.texts(group);
    b.ok(&["ban", group, &a.did()]);
    let post = |text| ["post", group, "general", text];
    let [_, rejected] = ["kept", TEXT].map(|text| a.expect(REJECTED, &post(text)));
    dev.go_offline("home-a");
    let pending = a.queue(&post(TEXT));
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    a.ok(&["export-records", &export]);
    dev.go_online("home-a");
    for post in [rejected, pending] {
        a.verdict(&post);
        a.ok(&["retract", &post.text("uri")]);
    }
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["import-records", &export]);
    dev.until_erased("new", TEXT);
    assert_eq!(new.records(group), ["kept"]);
}

#[test]
fn an_import_brings_back_no_rejected_post_that_retract_all_erased() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.texts(group);
    b.ok(&["ban", group, &a.did()]);
    a.expect(REJECTED, &["post", group, "general", TEXT]);
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    a.ok(&["export-records", &export]);
    a.ok(&["retract-all", group]);
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["import-records", &export]);
    dev.until_erased("new", TEXT);
    assert!(new.records(group).is_empty());
}

#[test]
fn an_import_brings_back_no_rejected_post_whose_second_sending_was_retracted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    a.texts(group);
    b.ok(&["ban", group, &a.did()]);
    let rejected = a.expect(REJECTED, &["post", group, "general", TEXT]);
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    a.ok(&["export-records", &export]);
    b.ok(&["unban", group, &a.did()]);
    a.ok(&["join", group]);
    let again = a.ok(&["resend", &rejected.text("id")]);
    a.ok(&["retract", &again.text("uri")]);
    a.run(&["flush"]);
    let new = recovered(&mut dev, &a, "new");
    new.ok(&["import-records", &export]);
    eventually("it is erased", || new.records(group).is_empty());
}
