//! The outbox loses nothing that it accepted.

use std::{fs, thread};

use hearth_home::api::{AddMember, Change, ListOutbox, Origin, Status, Write};

use crate::harness::{Dev, Fields, NODES, eventually, post};
use crate::keys::add_device;

#[test]
fn a_crash_at_any_moment_loses_no_edit_that_was_accepted() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let mut accepted = Vec::new();
    for round in 0..10 {
        let (api, (progress, written)) = (a.api(), std::sync::mpsc::channel());
        thread::scope(|scope| {
            for writer in 0..3 {
                let (api, progress) = (&api, progress.clone());
                let texts = (0..).map(move |number| format!("{round}.{writer}.{number}"));
                let sent = texts.take_while(move |text| api.call(&post(group, text)).is_ok());
                scope.spawn(move || sent.for_each(|text| progress.send(text).unwrap()));
            }
            drop(progress);
            accepted.extend(written.iter().take(1 + 7 * round));
            dev.kill("home-a");
        });
        accepted.extend(written);
        dev.restart("home-a");
    }

    a.ok(&["flush"]);
    let mut shown = b.texts(group);
    assert!(accepted.iter().all(|text| shown.contains(text)));
    let count = shown.len();
    shown.sort();
    shown.dedup();
    assert_eq!(shown.len(), count);
}

/// A limit on the size of its files stands in for the full disk.
#[cfg(target_os = "linux")]
#[test]
fn a_full_disk_refuses_edits_clearly_and_loses_none() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.kill("home-a");
    let ignoring = ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"].map(String::from);
    dev.run(
        "home-a",
        [&ignoring[..], &dev.process("home-a").command].concat(),
    );
    let limit = |current| {
        let limit = Rlimit {
            current,
            ..getrlimit(Resource::Fsize)
        };
        prlimit(Some(dev.pid("home-a")), Resource::Fsize, limit).unwrap();
    };
    let size = std::fs::metadata(a.home.join("home.db")).unwrap().len();
    limit(Some(size + 500_000));

    let (api, mut accepted, mut refusals) = (a.api(), Vec::new(), Vec::new());
    for number in 0..200 {
        let text = format!("{number} {}", "x".repeat(5000));
        match api.call(&post(group, &text)) {
            Ok(_) => accepted.push(text),
            Err(error) => refusals.push(error.to_string()),
        }
    }
    assert!(!accepted.is_empty() && !refusals.is_empty());
    assert!(
        refusals.iter().all(|it| it.contains("free some space")),
        "{refusals:?}"
    );
    eventually("what was accepted is sent, and can be read", || {
        a.texts(group) == accepted
    });

    limit(getrlimit(Resource::Fsize).current);
    a.post(group, "room again");
    accepted.push("room again".into());
    dev.go_online("home-a");
    a.ok(&["flush"]);
    assert_eq!(b.texts(group), accepted);
    assert_eq!(
        a.ok(&["records", "--group", group])
            .column("records", "text"),
        accepted
    );
}

/// A real file system, which only root can mount.
#[cfg(target_os = "linux")]
#[test]
fn the_outbox_outlasts_a_power_cut_on_a_full_disk_and_is_sent_from_it() {
    use std::fs::{self, File};
    use std::io::Write as _;

    let mut dev = Dev::start();
    if !rustix::process::geteuid().is_root() {
        return crate::harness::skip("only root can mount a disk");
    }
    let volume = hearth_load::cluster::Volume::open(&dev.dir().join("small"), 16 << 20).unwrap();
    let ((_, b), a) = (dev.members(), dev.add_home("small"));
    let group = &b.found_with(&[&a]);
    a.texts(group);
    NODES.iter().for_each(|node| dev.kill(node));

    let (api, text) = (a.api(), |number| format!("{number} {}", "x".repeat(5000)));
    let mut accepted: Vec<_> = (0..20).map(text).collect();
    for text in &accepted {
        api.call(&post(group, text)).unwrap();
    }
    let filler = a.home.join("filler");
    let fill = || {
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(&filler)
            .unwrap();
        while file.write_all(&[0; 1024]).is_ok() {}
    };
    fill();
    let refusal = (20..).map(text).find_map(|text| {
        let refusal = api.call(&post(group, &text)).err();
        accepted.extend(refusal.is_none().then_some(text));
        refusal
    });
    assert!(refusal.unwrap().to_string().contains("free some space"));
    volume.cut_power().unwrap();
    dev.kill("small");
    volume.restore_power().unwrap();
    fill();

    dev.restart("small");
    NODES.iter().for_each(|node| dev.restart(node));
    eventually("all are saved, once", || b.texts(group) == accepted);
    fs::remove_file(&filler).unwrap();
    a.ok(&["flush"]);
    assert_eq!(a.records(group).len(), accepted.len());
    a.post(group, "room again");
}

#[test]
fn an_edit_that_waits_for_a_lost_one_says_so_and_can_be_abandoned() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let laptop = dev.add_home("laptop");
    add_device(&a, &laptop);
    laptop.texts(group);
    dev.go_offline("laptop");
    let lost = laptop.queue(&["post", group, "general", "lost with the laptop"]);
    dev.kill("laptop");

    let reply = a.queue(&[
        "post",
        group,
        "general",
        "a reply",
        "--reply-to",
        &lost.text("uri"),
    ]);
    eventually("it says why", || a.edit(&reply)["why"] == "waiting");
    assert!(a.edit(&reply).text("message").contains(&lost.text("id")));
    a.ok(&["abandon", &reply.text("id")]);
    assert_eq!(a.verdict(&reply)["reason"], "abandoned");
    a.ok(&["resend", &reply.text("id"), "--channel", "general"]);
    assert_eq!(a.texts(group), ["a reply"]);
}

#[test]
fn one_personal_server_hosts_5000_members() {
    const MEMBERS: usize = 5000;
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Town", "--open"]).text("group");
    b.ok(&["join", group]);
    let names: Vec<_> = (0..MEMBERS)
        .map(|number| format!("member-{number}"))
        .collect();
    let each = |act: &(dyn Fn(hearth_home::Client, &str) + Sync)| {
        thread::scope(|scope| {
            for names in names.chunks(MEMBERS / 20) {
                let api = b.api();
                scope.spawn(move || {
                    names
                        .iter()
                        .for_each(|name| act(api.clone().acting_as(Some(name.clone())), name))
                });
            }
        });
    };
    each(&|api, name| {
        api.call(&AddMember {
            name: name.into(),
            origin: Origin::New,
        })
        .unwrap();
        api.call(&Write {
            group: Some(group.clone()),
            change: Change::Join {},
        })
        .unwrap();
    });
    eventually("all have joined", || {
        a.fresh(&["group", "show", group])["members"] == MEMBERS + 2
    });

    dev.go_online("home-b");
    each(&|api, name| eventually("they may post", || api.call(&post(group, name)).is_ok()));
    each(&|api, _| {
        let saved = ListOutbox {
            status: Some(Status::Saved),
            limit: None,
        };
        eventually("both edits are saved", || {
            api.call(&saved).unwrap().edits.len() == 2
        });
    });
    let mut expected = names.clone();
    expected.sort();
    eventually("every post is there once", || {
        let mut texts = a.texts(group);
        texts.sort();
        texts == expected
    });
}

#[test]
fn a_write_whose_sync_fails_is_stored_exactly_if_it_says_so() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &b.found_with(&[&a]);
    let phone = dev.add_paired(&a, "phone");
    dev.kill("phone");
    let countdown = dev.dir().join("countdown");
    let define = format!("-DCOUNTDOWN={countdown:?}");
    dev.preload("home-a", include_str!("failing_sync.c"), &define);
    dev.go_offline("home-a");
    let mut accepted = Vec::new();
    for nth in 1..=6 {
        let text = format!("sync {nth}");
        fs::write(&countdown, vec![0; nth]).unwrap();
        let ran = a.run(&["post", group, "general", &text, "--wait", "0"]);
        fs::remove_file(&countdown).unwrap();
        assert!([1, 4].contains(&ran.code), "{ran:?}");
        accepted.extend((ran.code == 4).then_some(text));
        assert_eq!(a.records(group), accepted);
    }
    dev.restart_offline("phone");
    eventually("the phone has them", || phone.records(group) == accepted);
    dev.go_online("home-a");
    eventually("they are sent", || b.texts(group) == accepted);
}

#[test]
fn a_pairing_outlasts_a_disk_that_is_slower_than_a_greeting() {
    let mut dev = Dev::start();
    let (old, new) = (dev.members().0, dev.add_home_with("new", &[]));
    let group = &old.found_with(&[]);
    old.post(group, "mine");
    dev.preload("new", include_str!("hung_disk.c"), "-DMARK=\"hung\"");
    dev.kill("new");
    dev.restart("new");
    let (code, mark) = (old.ok(&["pair"]).text("code"), dev.dir().join("hung"));
    fs::write(&mark, "").unwrap();
    std::thread::scope(|scope| {
        // It reports that the first sync failed, since the other server does not wait so long.
        scope.spawn(|| new.run(&["pair", &code]));
        // This is the fault's length. A greeting may take 10 seconds.
        std::thread::sleep(std::time::Duration::from_secs(12));
        fs::remove_file(&mark).unwrap();
    });
    eventually("the records have come", || new.records(group) == ["mine"]);
}
