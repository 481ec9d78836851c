//! Backing up a whole personal server, and restoring it.

use std::fs;

use crate::harness::{Cli, Dev, Fields, agent, eventually};

pub(crate) const HOME: &str = "home-a";
const HELD_BACK: &str = "restored from a backup";

impl Dev {
    fn accounts_file(&self) -> String {
        self.dir().join("accounts").to_str().unwrap().into()
    }

    pub(crate) fn back_up_accounts(&self) {
        self.members().0.ok(&["backup", &self.accounts_file()]);
    }

    /// Destroys the server, and restores its folder. It is not started.
    pub(crate) fn lose_and_restore(&mut self, options: &[&str]) {
        self.kill(HOME);
        fs::remove_dir_all(self.dir().join(HOME)).unwrap();
        let file = self.accounts_file();
        self.members()
            .0
            .ok(&[&["restore", &file], options].concat());
    }
}

/// The texts of a member's records in a group, once they may be read.
fn records(member: &Cli, group: &str) -> Option<Vec<String>> {
    let listed = member.run(&["records", "--json"]);
    let all = (listed.code == 0).then(|| listed.json())?;
    let ours = (all["records"].as_array()?.iter()).filter(|it| it.to_string().contains(group));
    let mut texts = Vec::from_iter(ours.map(|it| it.text("text")));
    texts.sort();
    Some(texts)
}

#[track_caller]
pub(crate) fn until_records(member: &Cli, group: &str, texts: &[&str]) {
    eventually("the records are there", || {
        records(member, group).is_some_and(|it| it == texts)
    });
}

#[test]
fn a_restored_server_has_every_account_and_sends_each_queued_edit_once_with_its_text() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let (guest, late) = (a.housemate("guest"), a.housemate("late"));
    let group = &a.found_with(&[&b, &guest]);
    let (dids, phrase) = ([&a, &guest, &late].map(Cli::did), a.ok(&["key", "phrase"]));
    let first = guest.post(group, "1 saved");
    late.texts(group);
    dev.go_offline(HOME);
    guest.queue(&["revise", &first, "2 revised"]);
    guest.queue(&["post", group, "general", "3 queued"]);
    late.queue(&["join", group]);
    late.queue(&["post", group, "general", "behind a join"]);
    dev.back_up_accounts();

    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    assert_eq!([&a, &guest, &late].map(Cli::did), dids);
    assert_eq!(a.ok(&["key", "phrase"]), phrase);
    eventually("all has arrived", || {
        let mut texts = b.texts(group);
        texts.sort();
        texts == ["2 revised", "3 queued", "behind a join"]
    });
    until_records(&guest, group, &["1 saved", "2 revised", "3 queued"]);

    // The same backup again, after its queued edits were saved and more were written.
    guest.post(group, "4 after the backup");
    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    let all = ["1 saved", "2 revised", "3 queued", "4 after the backup"];
    until_records(&guest, group, &all);
    guest.post(group, "5 after the restore");
    guest.ok(&["flush"]);
    assert_eq!(b.texts(group).len(), 5);
}

#[test]
fn a_post_that_was_retracted_after_the_backup_is_never_shown_and_is_erased_once_the_host_is_heard()
{
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let secrets = [
        "a regret",
        "a queued regret",
        "a file of regrets",
        "another's regret",
    ];
    let file = dev.dir().join("attached.txt");
    fs::write(&file, secrets[2]).unwrap();
    a.post(group, "kept");
    let attach = ["--attach", file.to_str().unwrap()];
    let saved = a.ok(&[&["post", group, "general", secrets[0]], &attach[..]].concat());
    let anothers = b.post(group, secrets[3]);
    assert_eq!(a.texts(group), ["kept", secrets[0], secrets[3]]);
    dev.go_offline(HOME);
    let queued = a.queue(&["post", group, "general", secrets[1]]);
    dev.back_up_accounts();
    assert!(dev.files_holding("accounts", secrets[3]).is_empty());
    dev.go_online(HOME);
    a.verdict(&queued);
    for (author, uri) in [
        (&a, saved.text("uri")),
        (&a, queued.text("uri")),
        (&b, anothers),
    ] {
        author.ok(&["retract", &uri]);
    }

    dev.lose_and_restore(&[]);
    dev.restart_offline(HOME);
    let copy = dev.dir().join("copy");
    let (uri, copy) = (saved.text("uri"), copy.to_str().unwrap());
    for command in [&["records"][..], &["export-records", copy]] {
        assert!(a.fails(command).contains(HELD_BACK), "{command:?}");
    }
    for command in [
        &["read", group, "general"][..],
        &["outbox"],
        &["save", &uri, copy],
    ] {
        let ran = a.run(&[command, &["--json"]].concat());
        assert!(
            !ran.out.contains("regret") && !fs::exists(copy).unwrap(),
            "{ran:?}"
        );
    }

    dev.go_online(HOME);
    until_records(&a, group, &["kept"]);
    a.ok(&["flush"]);
    assert_eq!(
        a.texts(group),
        ["kept", "(retracted)", "(retracted)", "(retracted)"]
    );
    for folder in [HOME, "node-1", "node-2", "node-3"] {
        let is_gone = |text: &&str| dev.files_holding(folder, text).is_empty();
        eventually("no disk has them", || secrets.iter().all(is_gone));
    }
}

#[test]
fn a_key_that_was_revoked_after_the_backup_stays_so_and_holds_up_no_other_member() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let mover = a.housemate("mover");
    let group = &a.found_with(&[&b, &mover]);
    a.post(group, "stays");
    mover.post(group, "held back");
    let regret = mover.post(group, "a regret");
    dev.back_up_accounts();
    let phrase = mover.ok(&["key", "phrase"]).text("phrase");
    let old_key = mover.ok(&["whoami"]).text("device");
    let moved = dev.add_home("elsewhere").typing(&phrase);
    moved.ok(&["account", "recover"]);
    moved.ok(&["retract", &regret]);
    moved.ok(&["device", "revoke", &old_key]);

    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    until_records(&a, group, &["stays"]);
    let log = dev.dir().join(format!("logs/{HOME}.log"));
    eventually("the host has been asked", || {
        fs::read_to_string(&log)
            .unwrap()
            .contains("refuses this server's key")
    });
    assert!(mover.fails(&["records"]).contains(HELD_BACK));
    assert_eq!(
        mover.rejected(&["post", group, "general", "revived"]),
        "key_revoked"
    );
    a.post(group, "goes on");
    a.ok(&["flush"]);
    a.ok(&["backup", &format!("{}.next", dev.accounts_file())]);
}

#[test]
fn a_paired_device_that_was_revoked_after_the_backup_gets_nothing() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let stolen = dev.add_home("stolen");
    stolen.ok(&["pair", &a.ok(&["pair"]).text("code")]);
    stolen.post(group, "before the theft");
    let key = stolen.ok(&["whoami"]).text("device");
    a.ok(&["flush"]);
    dev.back_up_accounts();
    dev.kill("stolen");
    a.ok(&["device", "revoke", &key]);

    dev.lose_and_restore(&[]);
    dev.restart_offline(HOME);
    dev.restart_offline("stolen");
    let trouble = stolen.run(&["peer", "sync", "--json"]).json();
    assert!(trouble.to_string().contains(HELD_BACK), "{trouble}");
    dev.kill("stolen");
    dev.go_online(HOME);
    eventually("the revocation is known", || {
        let listed = a.ok(&["device", "list"]);
        let mut devices = listed["devices"].as_array().unwrap().iter();
        devices.any(|it| it["key"] == key && it["revoked"] == true)
    });
}

#[test]
fn with_its_host_gone_for_good_a_backup_still_gives_the_texts() {
    let mut dev = Dev::start();
    let a = dev.members().0;
    let group = &a.found_with(&[]);
    a.post(group, "the only copy");
    dev.back_up_accounts();
    dev.lose_and_restore(&["--without-host"]);
    dev.restart_offline(HOME);
    assert_eq!(records(&a, group).unwrap(), ["the only copy"]);
}

#[test]
fn no_file_or_server_is_written_over_and_a_damaged_backup_restores_nothing() {
    let dev = Dev::start();
    let (a, file) = (dev.members().0, &dev.accounts_file());
    dev.back_up_accounts();
    let whole = fs::read(file).unwrap();
    assert!(a.fails(&["backup", file]).contains("never replaces"));
    assert!(
        a.fails(&["restore", file])
            .contains("holds a personal server")
    );
    assert_eq!(fs::read(file).unwrap(), whole);
    assert!(!dev.dir().join(HOME).join("draft.db").exists());

    let new = Cli::new(&dev.dir().join("new"));
    let mut damaged = whole.clone();
    damaged[whole.len() / 2] ^= 1;
    for (bytes, why) in [
        (&damaged[..], "damaged"),
        (&whole[..9000], "cut short"),
        (b"", "no backup"),
    ] {
        fs::write(file, bytes).unwrap();
        assert!(new.fails(&["restore", file]).contains(why));
        assert!(dev.files_holding("new", "").is_empty());
    }
    fs::write(file, whole).unwrap();
    let journal = dev.dir().join("new/home.db-journal");
    fs::write(&journal, "of a database that was moved away").unwrap();
    new.fails(&["restore", file]);
    fs::remove_file(journal).unwrap();
    assert_eq!(new.ok(&["restore", file])["members"], 1);
}

#[test]
fn a_backup_that_is_taken_among_writes_has_all_that_was_accepted_before_it() {
    let mut dev = Dev::start();
    let a = dev.members().0;
    let group = &a.found_with(&[]);
    a.texts(group);
    dev.go_offline(HOME);
    let before = a.queue_posts(group, 200).len();
    let written = std::thread::scope(|scope| {
        let backup = scope.spawn(|| a.ok(&["backup", &dev.accounts_file()]));
        let write = || (!backup.is_finished()).then(|| a.queue_posts(group, 5).len());
        std::iter::from_fn(write).sum::<usize>()
    });
    dev.lose_and_restore(&[]);
    dev.restart(HOME);
    a.ok(&["flush"]);
    let texts = dev.members().1.texts(group);
    assert!((before..=before + written).contains(&texts.len()));
    assert!(texts.iter().all(|it| it.starts_with("post ")));
}

#[test]
fn the_metrics_tell_of_the_host_the_outbox_and_the_last_backup() {
    let mut dev = Dev::start();
    let (a, address) = (dev.members().0, dev.process(HOME).address.clone());
    let get = |path: &str| {
        let reply = agent().get(format!("http://{address}{path}")).call();
        reply.unwrap().into_body().read_to_string().unwrap()
    };
    assert!(get("/metrics").contains("\nhearth_home_connected 1\n"));
    // This backup reaches its reader whole, and is never stored.
    a.api().back_up(std::io::sink()).unwrap();
    assert!(!get("/metrics").contains("backup_age"));
    dev.go_offline(HOME);
    a.queue(&["post", "Fireside", "general", "queued"]);
    dev.back_up_accounts();
    assert_eq!(get("/health"), "ok\n");
    for line in [
        "connected 0\n",
        "members 1\n",
        "pending_edits 1\n",
        "backup_age_seconds ",
    ] {
        assert!(
            get("/metrics").contains(&format!("\nhearth_home_{line}")),
            "{line}"
        );
    }
}

#[test]
fn a_backup_of_a_server_that_is_catching_up_has_the_posts_that_only_the_host_had_or_fails() {
    let mut dev = Dev::start();
    let a = dev.members().0;
    let guests = Vec::from_iter((0..8).map(|it| a.housemate(&format!("guest-{it}"))));
    let group = &a.found_with(&Vec::from_iter(&guests));
    dev.back_up_accounts();
    let text = |guest| format!("since the backup, by guest {guest}");
    for (number, guest) in guests.iter().enumerate() {
        guest.post(group, &text(number));
    }
    dev.lose_and_restore(&[]);
    dev.restart_offline(HOME);
    let [early, next] = ["early", "next"].map(|it| format!("{}/{it}", dev.dir().display()));
    assert!(a.fails(&["backup", &early]).contains("9 account(s)"));
    let copy = Cli::new(&dev.dir().join("copy"));
    assert_eq!(copy.ok(&["restore", &early])["members"], 9);

    dev.go_online(HOME);
    a.ok(&["backup", &next]);
    for number in 0..guests.len() {
        assert!(!dev.files_holding("next", &text(number)).is_empty());
    }
}
