//! Posts behind a ban, a removal or a change to private that is then rejected.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, NODES, REJECTED, eventually};

/// The host's reason for a text that would gain a reader.
const EXPOSED: &str = "dependency_rejected";

/// Mo, on `home-a`, is a member of a group of Bob's, and may not ban him.
struct Scene {
    dev: Dev,
    mo: Cli,
    bob: Cli,
    group: String,
    him: String,
}

impl Scene {
    fn new(found: fn(&Cli, &[&Cli]) -> String) -> Self {
        let dev = Dev::start();
        let (mo, bob) = dev.members();
        let (group, him) = (found(&bob, &[&mo]), bob.did());
        let role = ["role", "create", &group, "mod", "--permissions"];
        bob.ok(&[&role[..], &["ban,remove,profile"]].concat());
        bob.ok(&["role", "give", &group, "mod", &mo.did()]);
        mo.fresh(&["members", &group]);
        Self {
            dev,
            mo,
            bob,
            group,
            him,
        }
    }

    /// Pairs a phone with Mo's server, and stops both.
    fn add_phone(&mut self) -> Cli {
        let phone = self.dev.add_paired(&self.mo, "phone");
        phone.fresh(&["members", &self.group]);
        self.dev.kill("phone");
        self.dev.kill("home-a");
        phone
    }

    /// Queues an edit on a server that is stopped, and stays so.
    fn queue_on(&mut self, name: &str, args: &[&str]) -> Value {
        self.dev.restart_offline(name);
        let args = [&args[..1], &[&self.group], &args[1..]].concat();
        let queued = Cli::new(&self.dev.process(name).dir).queue(&args);
        self.dev.kill(name);
        queued
    }

    /// Has a stopped server list a post as it would once an older host could not judge its guards.
    fn give_up_on(&self, name: &str, post: &Value) {
        let db = rusqlite::Connection::open(self.dev.process(name).dir.join("home.db")).unwrap();
        let id: hearth_core::EditId = post.text("id").parse().unwrap();
        let sql = "UPDATE edits SET refusal = ? WHERE id = ?";
        assert_eq!(db.execute(sql, (hearth_client::UNGUARDED, id.0)), Ok(1));
    }

    /// A post of Mo's that is stopped so. His server runs again.
    fn stopped_post(&mut self, text: &str) -> Value {
        self.dev.kill("home-a");
        let post = self.queue_on("home-a", &["post", "general", text]);
        self.give_up_on("home-a", &post);
        self.dev.restart("home-a");
        assert_eq!(self.mo.edit(&post)["reason"], "refused");
        post
    }

    /// Syncs Mo's two servers, which are stopped and stay so.
    fn sync(&mut self) {
        for name in ["home-a", "phone"] {
            self.dev.restart_offline(name);
        }
        eventually("they have synced", || {
            self.mo.run(&["peer", "sync"]).code == 0
        });
        for name in ["home-a", "phone"] {
            self.dev.kill(name);
        }
    }
}

#[test]
fn a_post_behind_a_rejected_ban_or_removal_is_not_sent_and_can_be_sent_again() {
    let Scene {
        dev,
        mo,
        bob,
        group,
        him,
    } = &mut Scene::new(Cli::found_private_with);
    let mut stopped = Vec::new();
    for deed in ["ban", "remove"] {
        dev.go_offline("home-a");
        let closing = mo.queue(&[deed, group, him]);
        let post = mo.queue(&["post", group, "general", deed]);
        let pin = mo.queue(&["pin", &post.text("uri")]);
        let name = mo.queue(&["name", group, deed]);
        dev.go_online("home-a");
        assert_eq!(mo.verdict(&closing)["reason"], "not_permitted");
        assert_eq!(mo.verdict(&name)["status"], "saved");
        for edit in [&post, &pin] {
            assert_eq!(mo.verdict(edit)["reason"], EXPOSED);
        }
        assert!(mo.edit(&post).text("message").contains("meant to shut out"));
        stopped.push(post);
    }
    mo.post(group, "written knowing that");
    let id = &stopped[0].text("id");
    assert!(mo.fails(&["resend", id]).contains("that person may read"));
    mo.ok(&["resend", id, "--yes"]);
    eventually("he reads only those", || {
        bob.texts(group) == ["written knowing that", "ban"]
    });
}

#[test]
fn it_is_sent_if_that_member_is_out_anyway() {
    let Scene {
        dev,
        mo,
        bob,
        group,
        ..
    } = &mut Scene::new(Cli::found_private_with);
    let eve = &dev.add_home("eve").did();
    dev.go_offline("home-a");
    bob.ok(&["ban", group, eve]);
    let closings = ["ban", "remove"].map(|deed| mo.queue(&[deed, group, eve]));
    let post = mo.queue(&["post", group, "general", "she is gone"]);
    dev.go_online("home-a");
    let reasons = closings.map(|it| mo.verdict(&it).text("reason"));
    assert_eq!(reasons, ["no_change", "no_such_member"]);
    assert_eq!(mo.verdict(&post)["status"], "saved");
}

#[test]
fn even_if_the_host_gives_another_reason() {
    let mut scene = Scene::new(Cli::found_private_with);
    let (eve, zed) = (scene.dev.add_home("eve"), scene.dev.add_home("zed"));
    let (eve, zed, group) = (&eve.did(), &zed.did(), &scene.group);
    let (dev, mo, bob) = (&mut scene.dev, &scene.mo, &scene.bob);
    bob.ok(&["ban", group, eve]);
    bob.ok(&["role", "take", group, "mod", &mo.did()]);
    // Someone who is neither in nor banned could still join.
    for (deed, whom, status) in [
        ("ban", eve, "saved"),
        ("remove", zed, "saved"),
        ("ban", zed, "rejected"),
    ] {
        dev.go_offline("home-a");
        let closing = mo.queue(&[deed, group, whom]);
        let post = mo.queue(&["post", group, "general", status]);
        dev.go_online("home-a");
        assert_eq!(mo.verdict(&closing)["reason"], "not_permitted");
        assert_eq!(mo.verdict(&post)["status"], status, "{deed}");
    }
}

/// The phone has the rejection of a ban of someone who is banned already. Mo's other server has not,
/// and has a post behind that ban. Both are stopped.
fn needless_ban_and_post() -> (Scene, Value, Value) {
    let mut scene = Scene::new(Cli::found_private_with);
    let (eve, group) = (&scene.dev.add_home("eve").did(), &scene.group.clone());
    let me = &scene.mo.did();
    let phone = scene.add_phone();
    scene.bob.ok(&["ban", group, eve]);
    scene.bob.ok(&["role", "take", group, "mod", me]);
    let ban = scene.queue_on("home-a", &["ban", eve]);
    scene.sync();
    let post = scene.queue_on("home-a", &["post", "general", "about Eve"]);
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&ban)["reason"], "not_permitted");
    scene.dev.kill("phone");
    (scene, ban, post)
}

#[test]
fn and_if_its_server_hears_of_the_rejection_with_no_host_in_reach() {
    let (Scene { mut dev, mo, .. }, ban, post) = needless_ban_and_post();
    for name in ["home-a", "phone"] {
        dev.restart_offline(name);
    }
    eventually("it has heard", || {
        mo.run(&["peer", "sync"]).code == 0 && mo.edit(&ban)["status"] == "rejected"
    });
    dev.go_online("home-a");
    assert_eq!(mo.verdict(&post)["status"], "saved");
}

#[test]
fn and_in_a_public_group_unless_its_author_is_making_that_private() {
    let Scene {
        dev,
        mo,
        group,
        him,
        ..
    } = &mut Scene::new(Cli::found_with);
    for (public, status) in [("true", "saved"), ("false", "rejected")] {
        dev.go_offline("home-a");
        let ban = mo.queue(&["ban", group, him]);
        let profile = mo.queue(&["group", "set", group, "--public", public, "--about", public]);
        let post = mo.queue(&["post", group, "general", "about Bob"]);
        dev.go_online("home-a");
        assert_eq!(mo.verdict(&ban)["reason"], "not_permitted");
        assert_eq!(mo.verdict(&profile)["status"], "saved");
        assert_eq!(mo.verdict(&post)["status"], status);
        mo.fresh(&["members", group]);
    }
}

#[test]
fn what_is_later_built_on_a_stopped_post_is_stopped_too_and_can_be_sent_again() {
    let mut scene = Scene::new(Cli::found_private_with);
    let post = scene.stopped_post("first");
    let Scene {
        dev,
        mo,
        bob,
        group,
        ..
    } = &mut scene;
    let uri = &post.text("uri");
    dev.go_offline("home-a");
    let revision = mo.queue(&["revise", uri, "second"]);
    let reply = mo.queue(&["post", group, "general", "reply", "--reply-to", uri]);
    let reaction = mo.queue(&["react", &reply.text("uri"), "+1"]);
    let other = mo.queue(&["post", group, "general", "other"]);
    dev.go_online("home-a");
    assert_eq!(mo.verdict(&other)["status"], "saved");
    for edit in [&revision, &reply, &reaction] {
        assert_eq!(mo.verdict(edit)["reason"], "refused");
    }
    dev.go_online("home-a");
    assert_eq!(mo.rejected(&["react", &reply.text("uri"), "-"]), "refused");
    for edit in [&post, &revision, &reply, &reaction] {
        mo.ok(&["resend", &edit.text("id")]);
    }
    eventually("he reads them", || {
        bob.texts(group) == ["other", "second", "reply"]
    });
    // An older host knows no copies, so only this leaves the first sending no way in.
    let actions = mo.ok(&["outbox"]).column("edits", "action");
    assert!(actions.contains(&"abandon".into()));
}

/// Exports a stopped post, retracts it, and imports it on another server, which only the host can tell.
fn assert_host_knows_of_retraction(retract: fn(&Cli, &str, &str)) {
    let mut scene = Scene::new(Cli::found_private_with);
    let new = scene.dev.add_home("new");
    crate::keys::add_device(&scene.mo, &new);
    let post = scene.stopped_post("about Bob");
    let (dev, mo, group) = (&mut scene.dev, &scene.mo, &scene.group);
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    mo.ok(&["export-records", &export]);
    retract(mo, group, &post.text("uri"));
    new.ok(&["import-records", &export]);
    eventually("it is erased again", || new.records(group).is_empty());
}

#[test]
fn a_stopped_post_that_is_retracted_comes_back_from_no_export() {
    assert_host_knows_of_retraction(|mo, _, uri| drop(mo.ok(&["retract", uri])));
}

#[test]
fn retracting_everything_bars_a_stopped_post_at_the_host() {
    assert_host_knows_of_retraction(|mo, group, _| {
        let retracted = mo.ok(&["retract-all", group]);
        assert_eq!(retracted.column("edits", "status"), ["saved"]);
    });
}

/// Mo's phone queues an edit. His other server hears of that, queues a post, and revokes the phone.
fn post_and_revoke(scene: &mut Scene, args: &[&str], phone_connects: bool) -> [Value; 2] {
    let phone = scene.add_phone();
    scene.dev.restart_offline("phone");
    let key = phone.ok(&["whoami"]).text("device");
    scene.dev.kill("phone");
    let closing = scene.queue_on("phone", args);
    scene.sync();
    if phone_connects {
        scene.dev.restart("phone");
        phone.verdict(&closing);
        scene.dev.kill("phone");
    }
    scene.dev.restart_offline("home-a");
    let post = scene.mo.queue(&["post", &scene.group, "general", "secret"]);
    scene.mo.queue(&["device", "revoke", &key]);
    scene.dev.go_online("home-a");
    [closing, post].map(|it| scene.mo.verdict(&it))
}

#[test]
fn a_post_is_not_sent_behind_a_ban_whose_device_is_revoked() {
    let mut scene = Scene::new(Cli::found_private_with);
    let eve = scene.dev.add_home("eve").did();
    let [ban, post] = post_and_revoke(&mut scene, &["ban", &eve], false);
    assert_eq!(ban["reason"], "key_revoked");
    assert_eq!(post["reason"], EXPOSED);
}

#[test]
fn but_is_if_that_device_had_got_the_ban_saved() {
    let mut scene = Scene::new(Cli::found_private_with);
    let eve = scene.dev.add_home("eve").did();
    for edit in post_and_revoke(&mut scene, &["ban", &eve], true) {
        assert_eq!(edit["status"], "saved");
    }
}

/// Mo queues an opening, and his phone the closing that undoes it. He posts, and revokes the phone.
fn assert_stopped_behind(mut scene: Scene, opening: &[&str], closing: &[&str]) {
    let group = &scene.group.clone();
    let phone = scene.add_phone();
    scene.dev.restart_offline("home-a");
    // The opening waits for these, and the revocation does not.
    scene.mo.queue_posts(group, 300);
    let opening = scene.mo.queue(opening);
    scene.dev.kill("home-a");
    scene.sync();
    scene.dev.restart_offline("phone");
    let (key, closing) = (phone.ok(&["whoami"]).text("device"), phone.queue(closing));
    scene.dev.kill("phone");
    scene.sync();
    scene.dev.restart_offline("home-a");
    let post = scene.mo.queue(&["post", group, "general", "secret"]);
    scene.mo.queue(&["device", "revoke", &key]);
    let (address, [up, _]) = scene.dev.thin_link();
    up.bytes_s.store(32_000, Relaxed);
    scene.dev.reroute("home-a", address);
    assert_eq!(scene.mo.verdict(&closing)["reason"], "key_revoked");
    up.bytes_s.store(0, Relaxed);
    assert_eq!(scene.mo.verdict(&opening)["status"], "saved");
    assert_eq!(scene.mo.verdict(&post)["reason"], EXPOSED);
}

#[test]
fn a_revoked_ban_is_not_needless_while_an_earlier_unban_is_pending() {
    let mut scene = Scene::new(Cli::found_private_with);
    let (eve, group) = (&scene.dev.add_home("eve").did(), &scene.group.clone());
    scene.bob.ok(&["ban", group, eve]);
    assert_stopped_behind(scene, &["unban", group, eve], &["ban", group, eve]);
}

#[test]
fn a_revoked_change_to_private_is_not_needless_while_an_earlier_one_to_public_is_pending() {
    let scene = Scene::new(Cli::found_private_with);
    let group = &scene.group.clone();
    let set = |public| ["group", "set", group, "--public", public];
    assert_stopped_behind(scene, &set("true"), &set("false"));
}

/// The phone has a ban's rejection. Mo's other server has not, and has a post behind that ban.
fn rejected_on_the_phone() -> (Scene, Cli, Value) {
    let mut scene = Scene::new(Cli::found_private_with);
    let (phone, him) = (scene.add_phone(), scene.him.clone());
    let ban = scene.queue_on("home-a", &["ban", &him]);
    scene.sync();
    let post = scene.queue_on("home-a", &["post", "general", "about Bob"]);
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&ban)["reason"], "not_permitted");
    scene.dev.kill("phone");
    (scene, phone, post)
}

#[test]
fn whichever_device_sends_the_post_once_they_have_synced_guards_it() {
    for (phone_dials, phone_sends) in [(false, true), (true, true), (true, false)] {
        let (Scene { mut dev, mo, .. }, phone, post) = rejected_on_the_phone();
        let order = match phone_dials {
            true => ["home-a", "phone"],
            false => ["phone", "home-a"],
        };
        order.into_iter().for_each(|it| dev.restart_offline(it));
        eventually("they have synced", || {
            [&mo, &phone][usize::from(phone_dials)]
                .run(&["peer", "sync"])
                .code
                == 0
        });
        order.into_iter().for_each(|it| dev.kill(it));
        let (name, device) = [("home-a", &mo), ("phone", &phone)][usize::from(phone_sends)];
        dev.restart(name);
        assert_eq!(device.verdict(&post)["reason"], EXPOSED);
    }
}

#[test]
fn so_does_one_that_imports_it() {
    let (Scene { mut dev, mo, .. }, phone, post) = rejected_on_the_phone();
    let export = dev.dir().join("export").to_str().unwrap().to_owned();
    dev.restart_offline("home-a");
    mo.ok(&["export-records", &export]);
    dev.kill("home-a");
    dev.restart_offline("phone");
    phone.ok(&["import-records", &export]);
    dev.go_online("phone");
    assert_eq!(phone.verdict(&post)["reason"], EXPOSED);
}

#[test]
fn an_export_has_a_guarded_post_as_refused_for_a_release_that_knows_no_guards() {
    let (mut scene, _, post) = rejected_on_the_phone();
    scene.sync();
    let (dev, mo) = (&mut scene.dev, &scene.mo);
    let (new, export) = (dev.add_home("new"), dev.dir().join("export"));
    dev.restart_offline("home-a");
    crate::keys::add_device(mo, &new);
    assert_eq!(mo.edit(&post)["status"], "pending");
    mo.ok(&["export-records", export.to_str().unwrap()]);
    dev.kill("home-a");
    let lines = std::fs::read_to_string(&export).unwrap();
    let line = lines.lines().find(|it| it.contains("about Bob")).unwrap();
    let item: Value = serde_json::from_str(line).unwrap();
    assert!(item.text("refusal").contains("was not sent"));
    new.ok(&["import-records", export.to_str().unwrap()]);
    assert_eq!(new.verdict(&post)["reason"], EXPOSED);
}

#[test]
fn so_does_one_whose_old_view_says_that_the_group_is_public() {
    let mut scene = Scene::new(Cli::found_with);
    let (phone, group, him) = (scene.add_phone(), scene.group.clone(), scene.him.clone());
    (scene.bob).ok(&["group", "set", &group, "--public", "false"]);
    scene.dev.restart("home-a");
    eventually("Mo's server has seen that", || {
        scene.mo.ok(&["group", "show", &group])["public"] == false
    });
    scene.dev.go_offline("home-a");
    let ban = scene.mo.queue(&["ban", &group, &him]);
    let post = scene.mo.queue(&["post", &group, "general", "about Bob"]);
    let export = scene.dev.dir().join("export").to_str().unwrap().to_owned();
    scene.mo.ok(&["export-records", &export]);
    scene.dev.go_online("home-a");
    assert_eq!(scene.mo.verdict(&ban)["reason"], "not_permitted");
    scene.dev.kill("home-a");

    scene.dev.restart_offline("phone");
    phone.ok(&["import-records", &export]);
    assert_eq!(phone.edit(&post)["status"], "pending");
    scene.dev.restart_offline("home-a");
    eventually("the phone has the ban's verdict", || {
        phone.run(&["peer", "sync"]);
        phone.edit(&ban)["status"] == "rejected"
    });
    scene.dev.go_online("phone");
    assert_eq!(phone.verdict(&post)["reason"], EXPOSED);
}

#[test]
fn a_device_sends_a_post_that_the_other_wrote_knowing_of_the_rejection() {
    let (mut scene, phone, _) = rejected_on_the_phone();
    scene.sync();
    let post = scene.queue_on("home-a", &["post", "general", "Bob stays"]);
    scene.sync();
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&post)["status"], "saved");
}

#[test]
fn a_post_to_a_private_group_outlasts_another_devices_word_that_a_change_of_its_about_was_rejected()
{
    let mut scene = Scene::new(Cli::found_private_with);
    let (phone, group) = (scene.add_phone(), scene.group.clone());
    scene.dev.restart_offline("home-a");
    let about = (scene.mo).queue(&["group", "set", &group, "--about", "Mondays"]);
    scene.dev.kill("home-a");
    scene.sync();
    let post = scene.queue_on("home-a", &["post", "general", "between us"]);
    (scene.bob).ok(&["group", "set", &group, "--about", "Fridays"]);
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&about)["reason"], "conflict");
    phone.fresh(&["members", &group]);
    scene.dev.kill("phone");

    scene.sync();
    scene.dev.restart("home-a");
    assert_eq!(scene.mo.verdict(&post)["status"], "saved");
    assert_eq!(scene.mo.verdict(&about)["reason"], "conflict");
}

/// The phone has queued a post, and Bob's server has taken it as a carrier. Neither is running.
fn carried() -> (Scene, Cli, Value) {
    let mut scene = Scene::new(Cli::found_private_with);
    let (phone, him) = (scene.add_phone(), scene.him.clone());
    scene.queue_on("home-a", &["ban", &him]);
    let post = scene.queue_on("phone", &["post", "general", "written apart"]);
    scene.dev.go_offline("home-b");
    scene.dev.restart_offline("phone");
    assert_eq!(phone.meet_once(&scene.bob)["given"], 1);
    scene.dev.kill("phone");
    scene.dev.kill("home-b");
    (scene, phone, post)
}

/// The phone has then stopped that post, and runs again.
fn stopped_and_carried() -> (Scene, Cli, Value) {
    let (mut scene, phone, post) = carried();
    scene.give_up_on("phone", &post);
    scene.dev.restart("phone");
    assert_eq!(phone.edit(&post)["reason"], "refused");
    (scene, phone, post)
}

/// Starts Bob's server, and gives what he reads once it has delivered all that it carries.
fn read_once_delivered(scene: &mut Scene) -> Vec<String> {
    scene.dev.restart("home-b");
    eventually("the carrier has its verdict", || {
        scene.bob.ok(&["peer", "list"])["carrying"] == 0
    });
    scene.bob.texts(&scene.group)
}

#[test]
fn a_carrier_that_took_the_post_before_its_device_had_the_ban_cannot_get_it_saved() {
    let (mut scene, phone, post) = carried();
    scene.sync();
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&post)["reason"], EXPOSED);
    scene.dev.kill("phone");
    assert!(read_once_delivered(&mut scene).is_empty());
}

#[test]
fn nor_can_one_that_reaches_the_host_after_the_failure_though_its_device_has_heard_of_nothing() {
    let (mut scene, phone, post) = carried();
    scene.dev.restart("home-a");
    eventually("the ban has failed", || {
        scene.mo.ok(&["status"])["pending"] == 0
    });
    scene.dev.kill("home-a");
    assert!(read_once_delivered(&mut scene).is_empty());
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&post)["reason"], EXPOSED);
    let id = &post.text("id");
    assert!(
        phone
            .fails(&["resend", id])
            .contains("another of your devices")
    );
    phone.ok(&["resend", id, "--yes"]);
}

#[test]
fn nor_is_a_post_saved_that_is_written_after_the_failure_on_a_device_that_has_not_heard() {
    let mut scene = Scene::new(Cli::found_private_with);
    let (phone, him) = (scene.add_phone(), scene.him.clone());
    let ban = scene.queue_on("home-a", &["ban", &him]);
    scene.dev.restart("home-a");
    assert_eq!(scene.mo.verdict(&ban)["reason"], "not_permitted");
    scene.dev.kill("home-a");
    let post = scene.queue_on("phone", &["post", "general", "about Bob"]);
    scene.dev.restart("phone");
    assert_eq!(phone.verdict(&post)["reason"], EXPOSED);
    assert!(phone.edit(&post).text("message").contains("another device"));
    phone.post(&scene.group, "written knowing that");
}

#[test]
fn a_device_that_has_heard_of_a_failure_can_queue_a_post_behind_another_edit() {
    let mut scene = Scene::new(Cli::found_private_with);
    let (phone, group) = (scene.add_phone(), &scene.group.clone());
    scene.dev.restart("home-a");
    let ban = scene.mo.expect(REJECTED, &["ban", group, &scene.him]);
    scene.dev.restart_offline("phone");
    eventually("the phone has heard", || {
        phone.run(&["peer", "sync"]).code == 0 && phone.edit(&ban)["status"] == "rejected"
    });
    let first = phone.queue(&["name", group, "Mo"]);
    let post = phone.queue(&["post", group, "general", "Bob stays"]);
    scene.dev.go_online("phone");
    let [first, post] = [first, post].map(|it| phone.verdict(&it)["seq"].as_u64().unwrap());
    assert!(first < post);
}

#[test]
fn but_one_is_saved_that_is_written_on_a_device_that_has() {
    for restarts in [false, true] {
        let mut scene = Scene::new(Cli::found_private_with);
        let (phone, him) = (scene.add_phone(), scene.him.clone());
        scene.dev.restart("home-a");
        let ban = scene.mo.expect(REJECTED, &["ban", &scene.group, &him]);
        scene.dev.restart("phone");
        eventually("the phone has heard", || {
            phone.run(&["peer", "sync"]).code == 0 && phone.edit(&ban)["status"] == "rejected"
        });
        if restarts {
            scene.dev.go_online("phone");
        }
        for text in ["Bob stays", "for now"] {
            phone.post(&scene.group, text);
        }
    }
}

/// Neither the host nor the carrier can know of the ban.
#[test]
fn a_post_that_reaches_the_host_before_another_devices_failing_ban_is_saved() {
    let (mut scene, ..) = carried();
    scene.sync();
    assert_eq!(read_once_delivered(&mut scene).len(), 1);
}

#[test]
fn a_stopped_post_that_a_carrier_delivers_is_not_sent_again_as_well() {
    let (mut scene, phone, post) = stopped_and_carried();
    let resend = ["resend", &post.text("id")];
    scene.dev.go_offline("phone");
    assert!(phone.fails(&resend).contains("only the host"));
    scene.dev.kill("phone");
    scene.dev.restart("home-b");
    eventually("it is delivered", || {
        scene.bob.texts(&scene.group) == ["written apart"]
    });
    scene.dev.restart("phone");
    eventually("the phone knows", || {
        phone.fails(&resend).contains("is saved")
    });
    phone.post(&scene.group, "later");
    eventually("he reads it once", || {
        scene.bob.texts(&scene.group) == ["written apart", "later"]
    });
}

#[test]
fn a_post_is_not_abandoned_by_a_try_at_sending_it_again_that_fails() {
    let (mut scene, phone, post) = stopped_and_carried();
    scene.dev.kill("phone");
    NODES.iter().for_each(|node| scene.dev.kill(node));
    scene.dev.restart("node-1");
    scene.dev.restart("phone");
    let later = phone.queue(&["post", &scene.group, "general", "later"]);
    eventually("a node answers", || {
        phone.edit(&later)["why"] == "no_majority"
    });
    let resend = ["resend", &post.text("id")];
    assert!(phone.fails(&resend).contains("only the host"));

    NODES[1..].iter().for_each(|node| scene.dev.restart(node));
    assert_eq!(phone.verdict(&later)["status"], "saved");
    let outbox = phone.ok(&["outbox"]);
    assert!(!outbox.column("edits", "action").contains(&"abandon".into()));
    scene.dev.restart("home-b");
    eventually("it is delivered", || {
        scene.bob.texts(&scene.group) == ["later", "written apart"]
    });
}

#[test]
fn a_removed_member_who_sends_a_stopped_post_again_is_not_told_to_wait_for_the_host() {
    let mut scene = Scene::new(Cli::found_private_with);
    let post = scene.stopped_post("between us");
    scene.bob.ok(&["remove", &scene.group, &scene.mo.did()]);
    let resend = ["resend", &post.text("id")];
    let mut failure = Value::Null;
    eventually("the host answers", || {
        failure = scene.mo.expect(1, &resend);
        failure["error"] != "unavailable"
    });
    let message = failure.text("message");
    assert!(message.contains("the host refuses"), "{message}");
}

#[test]
fn a_stopped_post_that_a_carrier_had_already_is_listed_as_saved_once_it_is() {
    let (mut scene, phone, post) = stopped_and_carried();
    scene.dev.go_online("phone");
    phone.fresh(&["members", &scene.group]);
    scene.dev.restart("home-b");
    eventually("it is saved", || phone.edit(&post)["status"] == "saved");
}

#[test]
fn a_post_is_not_sent_on_the_word_of_a_view_that_is_fresh_but_lacks_the_change_to_public() {
    // On a slow machine the view can turn stale first. The post must be stopped then too.
    if !(0..3).any(|_| is_stopped_with_a_fresh_view()) {
        eprintln!("the view was stale in every round, so the case of a fresh one was not tried");
    }
}

/// Asserts that a post is stopped. Says whether the view was still fresh when the link was mended.
fn is_stopped_with_a_fresh_view() -> bool {
    /// A view is fresh for ten seconds, and connecting takes some. An offline read is always called stale.
    const STILL_FRESH: Duration = Duration::from_secs(8);
    let Scene {
        dev,
        mo,
        bob,
        group,
        ..
    } = &mut Scene::new(Cli::found_private_with);
    let me = &mo.did();
    let (address, [up, down]) = dev.thin_link();
    dev.reroute("home-a", address);
    mo.fresh(&["members", group]);
    let confirmed = Instant::now();
    up.is_broken.store(true, Relaxed);
    down.is_broken.store(true, Relaxed);
    let about = mo.queue(&["group", "set", group, "--about", "Mondays"]);
    let post = mo.queue(&["post", group, "general", "between us"]);
    // Once the link is back, the verdict overtakes the frames of these.
    let api = bob.api();
    for _ in 0..150 {
        let noise = String::from_iter((0..7_000).map(|_| rand::random_range('a'..='z')));
        api.call(&crate::harness::post(group, &noise)).unwrap();
    }
    bob.ok(&["role", "take", group, "mod", me]);
    bob.ok(&["group", "set", group, "--public", "true"]);
    let is_fresh = confirmed.elapsed() < STILL_FRESH;
    down.bytes_s.store(500_000, Relaxed);
    down.is_broken.store(false, Relaxed);
    up.is_broken.store(false, Relaxed);
    assert_eq!(mo.verdict(&about)["reason"], "not_permitted");
    assert_eq!(mo.verdict(&post)["reason"], EXPOSED);
    is_fresh
}
