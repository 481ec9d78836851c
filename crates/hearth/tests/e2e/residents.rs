//! One resident's coming and going costs the others nothing, and drops none of the server's duties.

use hearth_home::api::ReportPost;

use crate::harness::{Cli, Crowd, Dev, Fields, eventually};
use crate::keys::add_device;
use crate::reports::{assert_reads_no_report, reasons};
use crate::retracted::until_witnessed;

/// Two residents of one server, in the order of their DIDs.
fn housemates(server: &Cli) -> [Cli; 2] {
    let mut both = ["one", "other"].map(|name| server.housemate(name));
    both.sort_by_key(Cli::did);
    both
}

/// Has a member move to a server of their own, and revoke the old one's key.
fn move_out(dev: &mut Dev, member: &Cli) -> Cli {
    let own = dev.add_home("own");
    add_device(member, &own);
    member.ok(&["device", "revoke", &member.ok(&["whoami"]).text("device")]);
    own
}

fn report(member: &Cli, group: &str, post: &serde_json::Value) -> Result<(), String> {
    member.texts(group);
    let (group, post) = (group.parse().unwrap(), post.text("id").parse().unwrap());
    let reported = member.api().call(&ReportPost {
        group,
        post,
        reason: "rude".into(),
    });
    reported.map(drop).map_err(|error| error.to_string())
}

#[test]
fn an_owners_server_witnesses_the_retraction_of_a_resident_who_has_moved_out() {
    let mut dev = Dev::start();
    let [mover, owner] = housemates(&dev.members().0);
    let group = &owner.found_private_with(&[&mover]);
    let post = &mover.post(group, "regretted");
    let own = move_out(&mut dev, &mover);
    assert_eq!(own.texts(group), ["regretted"]);
    dev.back_up_host();
    own.ok(&["retract", post]);
    assert_eq!(owner.texts(group), ["(retracted)"]);
    until_witnessed(&owner);
    dev.kill("own");
    dev.lose_all_since_the_backup();
    eventually("the retraction is back", || {
        let read = owner.run(&["read", group, "--json"]).json();
        read["epoch"].as_u64() > Some(1) && read["posts"][0]["status"] == "retracted"
    });
}

#[test]
fn a_report_follows_the_only_moderator_here_who_has_moved_out() {
    let mut dev = Dev::start();
    let [owner, bo] = housemates(&dev.members().0);
    let group = &owner.found_with(&[&bo]);
    let posts = ["rude", "ruder"].map(|it| bo.ok(&["post", group, "general", it]));
    assert_eq!(report(&bo, group, &posts[0]), Ok(()));
    bo.ok(&["flush"]);
    assert_eq!(reasons(&owner, group), ["rude"]);
    let own = move_out(&mut dev, &owner);
    assert_eq!(report(&bo, group, &posts[1]), Ok(()));
    bo.ok(&["flush"]);
    assert_eq!(
        own.fresh(&["reports", group]).column("reports", "post"),
        [posts[1].text("uri").as_str(), posts[0].text("uri").as_str()]
    );
    assert_reads_no_report(&bo, group);
}

#[tokio::test]
async fn an_owner_whose_row_no_view_holds_gets_reports_and_witnesses() {
    let mut dev = Dev::start();
    let (founder, bob) = dev.members();
    let group = &founder.found_with(&[&bob]);
    let channel = founder.fresh(&["group", "show", group])["channels"][0].text("id");
    let (id, channel) = (group.parse().unwrap(), channel.parse().unwrap());
    Crowd::join(&dev.process("node-1").address, id, channel, 2400).await;
    let server = dev.add_home("late");
    let [olive, bo] = housemates(&server);
    olive.ok(&["join", group]);
    bo.ok(&["join", group]);
    founder.ok(&["group", "hand-over", group, &olive.did()]);
    let post = &bob.ok(&["post", group, "general", "regretted"]);
    assert_eq!(report(&bo, group, post), Ok(()));
    bob.ok(&["retract", &post.text("uri")]);
    until_witnessed(&olive);
}

#[test]
fn a_banned_resident_takes_no_texts_from_housemates_and_learns_no_later_channel() {
    let mut dev = Dev::start();
    let (server, owner) = dev.members();
    // At a start, the pass of the last by DID is used.
    let [first, last] = housemates(&server);
    let [his, hers] = &[(); 2].map(|()| owner.found_private_with(&[&first, &last]));
    owner.post(his, "read long ago");
    assert_eq!(first.texts(his), ["read long ago"]);
    first.texts(hers);
    let dids = [&first, &last].map(Cli::did);
    dev.kill("home-a");
    owner.ok(&["ban", his, &dids[1]]);
    owner.ok(&["ban", hers, &dids[0]]);
    owner.ok(&["channel", "create", hers, "about-him"]);

    dev.restart("home-a");
    first.fresh(&["group", "show", his]);
    last.fresh(&["group", "show", hers]);
    first.fails(&["post", hers, "about-him", "I know"]);
    dev.go_offline("home-a");
    assert_eq!(first.stale_texts(his), ["read long ago"]);
}

#[test]
fn a_group_that_was_forgotten_and_joined_again_is_listed_after_a_ban() {
    let mut dev = Dev::start();
    let (owner, bob) = dev.members();
    let group = &owner.found_with(&[&bob]);
    bob.ok(&["leave", group]);
    bob.ok(&["group", "forget", group]);
    let join = hearth_home::api::Write {
        group: Some(group.clone()),
        change: hearth_home::api::Change::Join {},
    };
    bob.api().call(&join).unwrap();
    eventually("he is in again", || {
        bob.ok(&["outbox", "--status", "pending"])["edits"][0].is_null()
    });
    owner.ok(&["ban", group, &bob.did()]);
    for _ in 0..2 {
        eventually("he is told", || {
            bob.run(&["group", "list"]).out.contains("banned")
        });
        dev.go_online("home-b");
    }
}

#[test]
fn a_leaving_does_not_overtake_its_authors_needless_join() {
    let mut dev = Dev::start();
    let (owner, ann) = dev.members();
    let group = &owner.found_private_with(&[&ann]);
    dev.go_offline("home-a");
    let code = owner.queue(&["invite", "create", group]).text("code");
    let join = ann.queue(&["join", &code]);
    eventually("it waits for the invite", || {
        ann.edit(&join)["why"] == "waiting"
    });
    let leave = ann.queue(&["leave", group]);
    // This goes out behind the leaving, if that is sent at all.
    ann.found_with(&[]);
    dev.go_online("home-a");
    assert_eq!(ann.verdict(&join)["reason"], "no_change");
    assert_eq!(ann.verdict(&leave)["status"], "saved");
}

#[test]
fn a_shared_server_hears_that_its_member_has_joined_again_elsewhere() {
    let mut dev = Dev::start();
    let (a, owner) = (dev.add_home("house"), dev.members().1);
    let group = &owner.found_private_with(&[&a]);
    a.housemate("mate");
    let laptop = dev.add_paired(&a, "laptop");
    a.ok(&["leave", group]);
    let stands = |it: &crate::harness::Cli, so| {
        it.ok(&["group", "list"]).column("groups", "standing") == [so]
    };
    eventually("the laptop hears", || stands(&laptop, "left"));
    a.fails(&["read", group]);
    dev.signal("house", rustix::process::Signal::STOP);
    laptop.ok(&["join", &owner.ok(&["invite", "create", group]).text("code")]);
    dev.signal("house", rustix::process::Signal::CONT);
    eventually("the house hears", || stands(&a, "active"));
}
