//! Texts that go from peer to peer while somebody's view is behind a ban.

use hearth_client::peer::{Batch, Index};
use hearth_core::{Blob, Device, Frame, Receipt, Signed};
use hearth_home::api::{Export, Import, Item};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, MockPeer, Question, REJECTED, eventually};

/// The host's receipt for an edit, from a carrier who is online.
fn receipt(carrier: &Cli, author: &Device, edit: &Value) -> Vec<Signed<Receipt>> {
    let (group, mut receipts) = (edit.text("group").parse().unwrap(), Vec::new());
    eventually("the carrier has the receipt", || {
        let ids = vec![edit.text("id").parse().unwrap()];
        let mut peer = MockPeer::dial(carrier, author, &[group]).unwrap();
        receipts = peer.ask(Question::Verdicts { group, ids });
        !receipts.is_empty()
    });
    receipts
}

/// Gives an edit's author its receipt, and no frames.
fn bring(author: &Cli, carrier: &Device, edit: &Value, receipts: &[Signed<Receipt>]) {
    let (group, mut is_given) = (edit.text("group").parse().unwrap(), false);
    let peer = MockPeer::dial(author, carrier, &[group]).unwrap();
    peer.serve(|peer, question| match question {
        Question::Ranges { ranges, .. } => {
            peer.send(&Blob::from(Index::default().answer(&ranges).unwrap()))
        }
        Question::Verdicts { .. } => {
            is_given = true;
            peer.send(&receipts)
        }
        Question::Items { .. } => peer.send(&Batch::default()),
        _ => peer.send(&Vec::<Frame>::new()),
    });
    assert!(is_given);
}

/// Whether a peer is given an edit's text, if it says that it takes the group for `public`, or does not.
fn is_given_text(peer: &mut MockPeer, edit: &Value, public: bool) -> bool {
    let batch: Batch = peer.ask(Question::Items {
        group: edit.text("group").parse().unwrap(),
        ids: vec![edit.text("id").parse().unwrap()],
        bare: false,
        public,
    });
    batch.items.iter().any(|it| it.body.is_some())
}

#[test]
fn a_carrier_who_takes_a_private_group_for_public_is_given_a_post_only_once_they_know_better() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    b.fresh(&["members", group]);
    dev.go_offline("home-b");
    a.ok(&["group", "set", group, "--public", "false"]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "a secret"]);
    assert_eq!(a.add_peer(&b)["given"], 0);
    assert!(dev.files_holding("home-b", "a secret").is_empty());
    dev.go_online("home-b");
    eventually("it is saved with its text", || {
        a.run(&["peer", "sync"]);
        b.texts(group) == ["a secret"]
    });
}

#[test]
fn a_rejected_ban_whose_cause_is_past_keeps_no_post_from_a_carrier() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, him) = (&a.found_with(&[&b]), &b.did());
    a.ok(&["ban", group, him]);
    assert_eq!(a.run(&["ban", group, him]).code, REJECTED);
    a.ok(&["unban", group, him]);
    b.ok(&["join", group]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "hello"]);
    a.add_peer(&b);
    eventually("it is saved", || {
        a.run(&["peer", "sync"]);
        b.texts(group) == ["hello"]
    });
}

#[test]
fn a_peer_is_given_no_text_by_a_member_whose_ban_of_them_came_second() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (owner, carrier) = (dev.add_home("owner"), dev.add_home("carrier"));
    let group = &owner.found_private_with(&[&a, &b, &carrier]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "mod", &a.did()]);
    let banned = &b.did();
    a.add_peer(&b);
    for member in [&a, &b, &carrier] {
        member.fresh(&["members", group]);
    }
    dev.kill("home-b");
    dev.go_offline("home-a");
    dev.go_offline("carrier");
    owner.ok(&["ban", group, banned]);
    a.queue(&["ban", group, banned]);
    a.add_peer(&carrier);
    // A carrier that is killed before it has stored the receipt must fetch it again.
    eventually("the verdict is back", || {
        dev.kill("home-a");
        dev.go_online("carrier");
        eventually("it is delivered", || carrier.carrying() == 0);
        carrier.fresh(&["read", group]);
        // Without the host, the carrier gives the verdict and no frames.
        dev.go_offline("carrier");
        dev.restart_offline("home-a");
        a.run(&["peer", "sync"]);
        a.ok(&["status"])["pending"] == 0
    });
    dev.kill("carrier");
    a.queue(&["post", group, "general", "a secret"]);
    a.queue(&["name", group, "Ann"]);
    dev.restart_offline("home-b");
    eventually("he carries the name", || {
        a.run(&["peer", "sync"]);
        b.carrying() != 0
    });
    assert!(dev.files_holding("home-b", "a secret").is_empty());
}

#[test]
fn a_carrier_takes_a_post_that_was_written_before_a_pending_change_to_private() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.fresh(&["members", group]);
    b.fresh(&["members", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "hello"]);
    a.queue(&["group", "set", group, "--public", "false"]);
    a.add_peer(&b);
    eventually("both are saved", || {
        a.run(&["peer", "sync"]);
        a.ok(&["status"])["pending"] == 0
    });
    eventually("it has its text", || b.texts(group) == ["hello"]);
}

#[test]
fn a_post_to_a_private_group_outlasts_a_carriers_word_that_a_change_of_its_about_was_rejected() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_private_with(&[&a]);
    b.ok(&["role", "create", group, "mod", "--permissions", "profile"]);
    b.ok(&["role", "give", group, "mod", &a.did()]);
    a.fresh(&["members", group]);
    dev.go_offline("home-a");
    b.ok(&["group", "set", group, "--about", "Fridays"]);
    b.fresh(&["members", group]);
    dev.go_offline("home-b");
    let about = a.queue(&["group", "set", group, "--about", "Mondays"]);
    let (author, carrier) = (a.root(), b.device());
    assert_eq!(a.add_peer(&b)["given"], 1);
    dev.kill("home-a");
    dev.go_online("home-b");
    let receipts = receipt(&b, &author, &about);
    dev.kill("home-b");
    dev.restart_offline("home-a");
    let post = a.queue(&["post", group, "general", "between us"]);
    bring(&a, &carrier, &about, &receipts);
    // A read stores whatever the server has taken in.
    a.ok(&["read", group]);
    dev.go_online("home-a");
    assert_eq!(a.verdict(&about)["reason"], "conflict");
    assert_eq!(a.verdict(&post)["status"], "saved");
}

#[cfg(target_os = "linux")]
#[test]
fn a_carrier_who_is_behind_is_given_no_text_while_a_full_disk_keeps_the_change_to_private_pending()
{
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let (author, carrier) = (a.root(), b.device());
    a.fresh(&["members", group]);
    b.fresh(&["members", group]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    let private = a.queue(&["group", "set", group, "--public", "false"]);
    let post = a.queue(&["post", group, "general", "a secret"]);
    assert_eq!(a.add_peer(&b)["given"], 1);
    dev.kill("home-a");
    dev.go_online("home-b");
    let receipts = receipt(&b, &author, &private);
    dev.kill("home-b");

    dev.restart_offline("home-a");
    let no_room = Rlimit {
        current: Some(0),
        ..getrlimit(Resource::Fsize)
    };
    prlimit(Some(dev.pid("home-a")), Resource::Fsize, no_room).unwrap();
    bring(&a, &carrier, &private, &receipts);
    assert_eq!(a.edit(&private)["status"], "pending");
    let peer = &mut MockPeer::dial(&a, &carrier, &[group.parse().unwrap()]).unwrap();
    assert!(is_given_text(peer, &post, false));
    assert!(!is_given_text(peer, &post, true));
}

#[test]
fn nor_one_that_reaches_the_giver_while_they_talk() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (group, carrier) = (&a.found_private_with(&[&b]), b.device());
    let phone = dev.add_paired(&a, "phone");
    phone.fresh(&["members", group]);
    phone.add_peer(&b);
    dev.kill("home-b");
    dev.kill("phone");
    dev.go_offline("home-a");
    let post = a.queue(&["post", group, "general", "a secret"]);
    let whole = a.api().call(&Export::default()).unwrap().items;
    dev.kill("home-a");
    let mut bare = whole.clone();
    for item in &mut bare {
        if let Item::Edit { body, .. } = item {
            *body = None;
        }
    }

    dev.restart_offline("phone");
    let import = |items| phone.api().call(&Import { items }).unwrap();
    import(bare);
    let peer = &mut MockPeer::dial(&phone, &carrier, &[group.parse().unwrap()]).unwrap();
    assert!(!is_given_text(peer, &post, false));
    import(whole);
    assert!(is_given_text(peer, &post, false));
    assert!(!is_given_text(peer, &post, true));
}

/// A group is private, then public for a spell, and then private again, with Carl banned. Ann, on `home-a`, and
/// Bob are offline, and have seen none of that. Carl's server is stopped, and has seen only the spell.
fn behind_a_public_spell(dev: &mut Dev) -> (Cli, Cli, Cli, String) {
    let (ann, bob) = dev.members();
    let (owner, carl) = (dev.add_home("owner"), dev.add_home("carl"));
    let (group, him) = (owner.found_private_with(&[&ann, &bob, &carl]), carl.did());
    for (member, name) in [(&ann, "home-a"), (&bob, "home-b")] {
        member.fresh(&["members", &group]);
        member.texts(&group);
        dev.go_offline(name);
    }
    owner.ok(&["group", "set", &group, "--public", "true"]);
    carl.fresh(&["members", &group]);
    dev.kill("carl");
    owner.ok(&["group", "set", &group, "--public", "false"]);
    owner.ok(&["ban", &group, &him]);
    (ann, bob, carl, group)
}

/// Carl meets a server until that one takes the group for public, and then once more.
fn meet_carl(dev: &mut Dev, carl: &Cli, server: &Cli, group: &str) {
    dev.restart_offline("carl");
    carl.add_peer(server);
    eventually("the view is in the spell", || {
        carl.run(&["peer", "sync"]);
        server.ok(&["group", "show", group])["public"] == true
    });
    carl.ok(&["peer", "sync"]);
}

#[test]
fn a_view_that_advances_into_a_public_spell_lets_no_private_edit_go_from_its_author_or_a_carrier() {
    let mut dev = Dev::start();
    let (ann, bob, carl, group) = &behind_a_public_spell(&mut dev);
    ann.queue(&["post", group, "general", "a secret"]);
    ann.queue(&["name", group, "a secret name"]);
    assert_eq!(ann.meet_once(bob)["given"], 2);
    for (server, name) in [(ann, "home-a"), (bob, "home-b")] {
        dev.go_offline(name);
        meet_carl(&mut dev, carl, server, group);
        assert_eq!(carl.carrying(), 0);
        dev.kill("carl");
    }
    assert!(dev.files_holding("carl", "a secret").is_empty());
}

#[test]
fn a_carrier_whom_its_author_chose_takes_such_a_text_and_does_not_pass_it_on() {
    let mut dev = Dev::start();
    let (ann, bob, carl, group) = &behind_a_public_spell(&mut dev);
    ann.queue(&["post", group, "general", "a secret"]);
    for server in [ann, bob] {
        meet_carl(&mut dev, carl, server, group);
        dev.kill("carl");
    }
    assert_eq!(ann.meet_once(bob)["given"], 1);
    meet_carl(&mut dev, carl, bob, group);
    assert!(dev.files_holding("carl", "a secret").is_empty());
    dev.go_online("home-b");
    eventually("it is saved", || bob.texts(group) == ["a secret"]);
}

#[test]
fn a_device_that_takes_the_group_for_public_passes_on_no_private_text_that_it_was_handed() {
    let mut dev = Dev::start();
    let (ann, carl) = dev.members();
    let owner = dev.add_home("owner");
    let (group, him) = (&owner.found_with(&[&ann, &carl]), carl.device());
    let phone = dev.add_paired(&ann, "phone");
    phone.fresh(&["members", group]);
    phone.add_peer(&owner);
    dev.kill("phone");
    dev.kill("home-b");
    owner.ok(&["group", "set", group, "--public", "false"]);
    owner.ok(&["ban", group, him.author.as_str()]);
    ann.fresh(&["members", group]);
    let chosen = owner.device();
    dev.kill("owner");
    dev.go_offline("home-a");
    let post = ann.queue(&["post", group, "general", "a secret"]);
    let items = ann.api().call(&Export::default()).unwrap().items;
    dev.kill("home-a");

    dev.restart_offline("phone");
    phone.api().call(&Import { items }).unwrap();
    let dial = |device| MockPeer::dial(&phone, device, &[group.parse().unwrap()]).unwrap();
    for claim in [true, false] {
        assert!(!is_given_text(&mut dial(&him), &post, claim));
    }
    assert!(is_given_text(&mut dial(&chosen), &post, false));
}
