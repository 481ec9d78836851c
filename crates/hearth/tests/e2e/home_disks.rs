//! A personal server on a real file system, which only root can mount: what its freed blocks keep,
//! and what it still does when there are none left.

use std::fs::File;
use std::io::Write as _;

use hearth_load::cluster::Volume;

use crate::attachments::file;
use crate::harness::{Cli, Dev, Fields, eventually, post};

const HOME: &str = "small";

fn start() -> Option<(Volume, Dev, Cli)> {
    start_on(32 << 20)
}

fn start_on(disk_bytes: u64) -> Option<(Volume, Dev, Cli)> {
    if !rustix::process::geteuid().is_root() {
        crate::harness::skip("only root can mount a disk");
        return None;
    }
    let mut dev = Dev::start();
    let volume = Volume::open(&dev.dir().join(HOME), disk_bytes).unwrap();
    let member = dev.add_home(HOME);
    Some((volume, dev, member))
}

pub(crate) fn fill(member: &Cli) {
    let mut options = File::options();
    let path = member.home.join("filler");
    let mut file = options.create(true).append(true).open(path).unwrap();
    // A sync gives back blocks that were only set aside.
    for _ in 0..3 {
        while file.write_all(&[1; 1024]).is_ok() {}
        file.sync_all().unwrap();
    }
}

#[test]
fn no_block_of_the_disk_keeps_a_retracted_text() {
    let Some((volume, mut dev, a)) = start() else {
        return;
    };
    let (_, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let (own, theirs) = ("a regret of one's own", "a regret of someone else's");
    let uris = [a.post(group, own), b.post(group, theirs)];
    for number in 0..10 {
        a.post(group, &format!("a neighbour, number {number}"));
        a.texts(group);
    }
    dev.go_online(HOME);
    assert!([own, theirs].map(|it| volume.copies_of(it).unwrap() > 0) == [true; 2]);

    a.ok(&["retract", &uris[0]]);
    b.ok(&["retract", &uris[1]]);
    assert_eq!(a.texts(group)[..2], ["(retracted)"; 2]);
    assert_eq!(volume.copies_of("a regret of").unwrap(), 0);
}

#[test]
fn on_a_full_disk_it_starts_retracts_and_erases() {
    let Some((volume, mut dev, a)) = start() else {
        return;
    };
    let (_, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let own: Vec<_> = (0..40)
        .map(|it| a.post(group, &format!("regret {it}")))
        .collect();
    let theirs = b.post(group, "regret of another");
    a.texts(group);
    dev.kill(HOME);
    fill(&a);

    // A new address of its host is one more thing to write.
    dev.restart_offline(HOME);
    let (api, large) = (a.api(), post(group, &"x".repeat(60_000)));
    let refusal = (0..100).find_map(|_| api.call(&large).err());
    assert!(refusal.unwrap().to_string().contains("free some space"));
    fill(&a);
    let queued = a.queue(&["retract", &own[0]]);
    dev.go_online(HOME);
    assert_eq!(a.verdict(&queued).text("status"), "saved");

    // The view outgrows its place, and posts may not take the room that retractions need.
    b.post(group, &"y".repeat(60_000));
    for uri in &own[1..] {
        fill(&a);
        drop(a.api().call(&large));
        a.ok(&["retract", uri]);
    }
    b.ok(&["retract", &theirs]);
    eventually("they are in no block", || {
        volume.copies_of("regret ").unwrap() == 0
    });
    assert_eq!(a.texts(group)[..41], ["(retracted)"; 41]);

    std::fs::remove_file(a.home.join("filler")).unwrap();
    a.post(group, "room again");
}

#[test]
fn on_a_full_disk_it_retracts_all_of_thousands_of_posts() {
    let Some((_volume, _dev, a)) = start_on(96 << 20) else {
        return;
    };
    let group = &a.found_with(&[]);
    a.queue_posts(group, 2500);
    a.ok(&["flush"]);
    fill(&a);
    a.ok(&["retract-all", group]);
    assert!(a.records(group).is_empty());
    assert_eq!(a.texts(group), ["(retracted)"; 2500]);
}

#[test]
fn on_a_full_disk_it_takes_and_sends_the_retractions_of_a_paired_server() {
    let Some((volume, mut dev, phone)) = start() else {
        return;
    };
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let uris = Vec::from_iter((0..50).map(|it| a.post(group, &format!("regret {it}"))));
    phone.ok(&["pair", &a.ok(&["pair"]).text("code")]);
    phone.texts(group);
    dev.go_offline("home-a");
    fill(&phone);
    let (api, more) = (phone.api(), post(group, "a few words"));
    assert!((0..10_000).any(|_| api.call(&more).is_err()));
    dev.kill(HOME);
    for uri in &uris {
        a.queue(&["retract", uri]);
    }
    dev.restart(HOME);
    eventually("all are retracted", || {
        b.texts(group)[..50] == ["(retracted)"; 50]
    });
    eventually("they are in no block", || {
        volume.copies_of("regret ").unwrap() == 0
    });
}

#[test]
fn on_a_full_disk_it_retracts_more_files_than_its_journal_has_room_for() {
    let Some((volume, _dev, a)) = start_on(128 << 20) else {
        return;
    };
    let (group, folder) = (&a.found_with(&[]), tempfile::tempdir().unwrap());
    for number in 0..5 {
        let photo = file(&folder, &format!("regret-{number}"), 4_700_000);
        a.ok(&["post", group, "general", "look", "--attach", &photo]);
    }
    fill(&a);
    a.ok(&["retract-all", group]);
    assert_eq!(a.texts(group), ["(retracted)"; 5]);
    assert_eq!(volume.copies_of("regret-").unwrap(), 0);
}

#[test]
fn on_a_full_disk_a_post_that_it_cannot_carry_stops_no_retraction() {
    let Some((_volume, mut dev, a)) = start() else {
        return;
    };
    let (cut_off, b) = dev.members();
    let group = &b.found_with(&[&a, &cut_off]);
    a.post(group, "regret");
    cut_off.texts(group);
    dev.go_offline("home-a");
    fill(&a);
    for _ in 0..3 {
        let large = post(group, &"x".repeat(60_000));
        cut_off.api().call(&large).unwrap();
    }
    cut_off.run(&["peer", "add", &a.peer_address()]);
    eventually("it has passed them on", || b.texts(group).len() == 4);
    a.ok(&["retract-all", group]);
    assert_eq!(b.texts(group)[0], "(retracted)");
}

#[test]
fn on_a_full_disk_it_gives_its_retraction_to_a_server_whose_news_it_cannot_take() {
    for is_paired in [true, false] {
        let Some((_volume, mut dev, phone)) = start() else {
            return;
        };
        let (desk, b) = dev.members();
        let group = &b.found_with(&[&desk]);
        match is_paired {
            true => phone.ok(&["pair", &desk.ok(&["pair"]).text("code")]),
            false => phone.ok(&["join", group]),
        };
        let uri = phone.post(group, "regret");
        phone.texts(group);
        phone.add_peer(&desk);
        // Only the phone dials, and so it takes first.
        desk.run(&["peer", "remove", &phone.peer_address()]);
        dev.kill(HOME);
        for _ in 0..3 {
            desk.post(group, &"x".repeat(60_000));
        }
        fill(&phone);
        dev.restart_offline(HOME);
        phone.queue(&["retract", &uri]);
        eventually("it is retracted", || b.texts(group)[0] == "(retracted)");
    }
}

#[test]
fn on_a_full_disk_a_member_can_sign_in_again_and_again() {
    let Some((_volume, _dev, a)) = start() else {
        return;
    };
    let post = a.post(&a.found_with(&[]), "a regret");
    fill(&a);
    for _ in 0..100 {
        crate::harness::Tab::open(&a);
    }
    a.ok(&["retract", &post]);
}

#[test]
fn on_a_full_disk_no_restart_shows_less_than_was_shown() {
    let Some((_volume, mut dev, a)) = start() else {
        return;
    };
    let (_, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let own = a.post(group, "to regret");
    let mut writer = crate::harness::Writer::new(&dev, &b, group);
    let author = writer.join();
    fill(&a);
    let posts = Vec::from_iter((0..30).map(|_| writer.post(&author, &"x".repeat(2000), None)));
    for post in [None, Some(posts[0])] {
        post.map(|post| writer.write(&author, hearth_core::Action::Retract { post }));
        writer.flush();
        let shown = a.fresh(&["read", group]);
        dev.go_offline(HOME);
        let kept = a.ok(&["read", group]);
        assert_eq!(kept["seq"], shown["seq"]);
        assert!(kept["posts"] == shown["posts"]);
        dev.go_online(HOME);
    }

    // These are more than the reserve for views holds, so the older view must go.
    (0..60).for_each(|_| _ = writer.post(&author, &"y".repeat(60_000), None));
    writer.flush();
    assert_eq!(a.fresh(&["read", group]).column("posts", "text").len(), 50);
    dev.go_offline(HOME);
    assert!(a.fails(&["read", group]).contains("has no copy"));
    fill(&a);
    a.queue(&["retract", &own]);
}
