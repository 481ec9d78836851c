//! What can happen to the members, their servers and the host.

use std::fs;

use rand::prelude::*;

use super::{Device, Features, HOUSE, MODERATOR, Post, Power, ROLE, STAFFED, Story};
use crate::harness::{Cli, Fields, PENDING, REJECTED, Ran, eventually};
use crate::home_disks::fill;
use crate::keys::add_device;

impl Story {
    pub(super) fn draw_event(&mut self) {
        let member = self.rng.random_range(0..self.members.len());
        let has_more = self.features == Features::PrivateChannel;
        match self.rng.random_range(0..if has_more { 34 } else { 30 }) {
            0..5 => self.post(member),
            5..7 => self.revise(member),
            7..9 => self.retract(member),
            9..12 => self.hide_or_unhide(member),
            12..15 => self.come_or_go(member),
            15..19 => {
                let to = [Power::Off, Power::Offline, Power::Online][self.rng.random_range(0..3)];
                let device = self.running_device(member);
                self.switch(&device.server, Power::Off);
                self.switch(&device.server, to);
            }
            19..21 => {
                let device = self.running_device(member);
                if self.run(member, &device, &["flush"]).code == 0 {
                    self.check_flushed(member, &device);
                }
            }
            21..23 => self.pair(member),
            23..25 => self.move_out(member),
            25 => self.recover(member),
            26 => self.back_up(),
            27..29 => self.restore(),
            29..31 if has_more => self.give_or_take_role(member),
            31..33 => self.report(member),
            _ if self.free_disk() => {}
            _ => {
                self.diary.push("the house's disk is full".into());
                fill(&Cli::new(&self.dev.process(HOUSE).dir));
            }
        }
    }

    /// One of a member's devices, which is started if it is off.
    fn running_device(&mut self, member: usize) -> Device {
        let device = self.members[member]
            .devices
            .choose(&mut self.rng)
            .unwrap()
            .clone();
        if self.servers[&device.server] == Power::Off {
            self.switch(&device.server, Power::Online);
        }
        device
    }

    /// One of a member's posts that is still there to act on.
    fn post_of(&mut self, member: usize) -> Option<usize> {
        let is_theirs = |it: &Post| it.owner == member && !it.is_retracted && !it.is_forfeit;
        let theirs = Vec::from_iter((0..self.posts.len()).filter(|it| is_theirs(&self.posts[*it])));
        let lot = usize::from(self.rng.random::<u16>());
        theirs.get(lot % theirs.len().max(1)).copied()
    }

    /// Runs a command with a short wait. Any outcome will do, as long as it proves true.
    fn run(&mut self, member: usize, device: &Device, args: &[&str]) -> Ran {
        let is_online = self.servers[&device.server] == Power::Online;
        let who = format!("member {member} on {}", device.server);
        self.run_as(&who, &device.cli, args, if is_online { "2" } else { "0" })
    }

    fn moderate(&mut self, args: &[&str]) -> i32 {
        self.run_as("the moderator", &self.moderator.clone(), args, "2")
            .code
    }

    fn run_as(&mut self, who: &str, cli: &Cli, args: &[&str], wait: &str) -> Ran {
        let ran = cli.run(&[args, &["--json", "--wait", wait]].concat());
        assert!([0, 1, REJECTED, PENDING].contains(&ran.code), "{ran:?}");
        let why = if ran.code == 1 { ran.out.trim() } else { "" };
        self.diary
            .push(format!("{who}: {} -> {} {why}", args.join(" "), ran.code));
        ran
    }

    pub(super) fn post(&mut self, owner: usize) {
        let (device, text) = (self.running_device(owner), self.word("text"));
        let group = self.groups.choose(&mut self.rng).unwrap().clone();
        let file = self.rng.random_bool(0.5).then(|| {
            let content = self.word("content");
            let path = self.outside.path().join(self.serial.to_string());
            fs::write(&path, &content).unwrap();
            (path.display().to_string(), content)
        });
        let mut args = vec!["post", &group, "general", &text];
        args.extend(file.iter().flat_map(|it| ["--attach", &it.0]));
        let ran = self.run(owner, &device, &args);
        if ran.code != 1 {
            self.posts.push(Post {
                owner,
                group,
                uri: ran.json().text("uri"),
                texts: vec![text],
                saved: (ran.code == 0).then_some(0),
                file,
                ..Post::default()
            });
        }
    }

    fn revise(&mut self, member: usize) {
        let (device, text) = (self.running_device(member), self.word("text"));
        let Some(at) = self.post_of(member) else {
            return;
        };
        let Post { uri, group, .. } = &self.posts[at].clone();
        let code = self
            .run(member, &device, &["revise", uri, &text, "--group", group])
            .code;
        let post = &mut self.posts[at];
        post.saved = (code == 0).then_some(post.texts.len()).or(post.saved);
        post.texts.extend((code != 1).then_some(text));
    }

    fn retract(&mut self, member: usize) {
        let device = self.running_device(member);
        let Some(at) = self.post_of(member) else {
            return;
        };
        let Post { uri, group, .. } = &self.posts[at].clone();
        let ran = self.run(member, &device, &["retract", uri, "--group", group]);
        self.posts[at].is_retracted = ran.code != 1 || ran.json()["why"] == "no_such_post";
    }

    fn hide_or_unhide(&mut self, member: usize) {
        let is_brief = self.rng.random_bool(0.5);
        let Some(at) = self.post_of(member) else {
            return;
        };
        let Post {
            uri,
            group,
            may_be_hidden,
            ..
        } = &self.posts[at].clone();
        if !may_be_hidden && matches!(self.moderate(&["hide", uri, "--group", group]), 0 | PENDING)
        {
            (self.posts[at].may_be_hidden, self.posts[at].was_hidden) = (true, true);
        }
        if (*may_be_hidden || is_brief) && self.moderate(&["unhide", uri, "--group", group]) == 0 {
            self.posts[at].may_be_hidden = false;
        }
    }

    fn come_or_go(&mut self, member: usize) {
        let group = &self.groups.choose(&mut self.rng).unwrap().clone();
        match *["join", "join", "leave", "remove"]
            .choose(&mut self.rng)
            .unwrap()
        {
            "remove" => {
                let did = self.members[member].did.clone();
                self.moderate(&["remove", group, &did, "--reason", "a rest"]);
            }
            deed => {
                let device = self.running_device(member);
                self.run(member, &device, &[deed, group]);
            }
        }
    }

    /// A member reports a post of the next one's.
    fn report(&mut self, member: usize) {
        let (device, reason) = (self.running_device(member), self.word("reason"));
        let Some(at) = self.post_of((member + 1) % self.members.len()) else {
            return;
        };
        let Post { uri, group, .. } = &self.posts[at].clone();
        if self
            .run(member, &device, &["report", uri, &reason, "--group", group])
            .code
            == 0
        {
            self.reports.push((group.clone(), reason));
        }
    }

    fn give_or_take_role(&mut self, member: usize) {
        let deed = *["give", "take"].choose(&mut self.rng).unwrap();
        let (group, did) = (
            self.groups[STAFFED].clone(),
            self.members[member].did.clone(),
        );
        self.moderate(&["role", deed, &group, ROLE, &did]);
    }

    /// Starts a personal server that is to become a member's.
    fn new_server(&mut self, member: usize, why: &str) -> (String, Cli) {
        let server = self.word("server");
        self.diary.push(format!("member {member} {why} {server}"));
        self.servers.insert(server.clone(), Power::Online);
        let cli = self
            .dev
            .add_home(&server)
            .typing(&self.members[member].phrase);
        (server, cli)
    }

    /// A member's first device, running and with room to note another.
    fn first_device(&mut self, member: usize) -> Cli {
        let Device { server, cli, .. } = self.members[member].devices[0].clone();
        if server == HOUSE {
            self.free_disk();
        }
        if self.servers[&server] == Power::Off {
            self.switch(&server, Power::Offline);
        }
        cli
    }

    fn pair(&mut self, member: usize) {
        if self.members[member].devices.len() > 1 {
            return;
        }
        let (old, (server, new)) = (self.first_device(member), self.new_server(member, "pairs"));
        if self.rng.random_bool(0.5) {
            self.diary.push(format!("{server} only dials"));
            self.dev.drop_option(&server, "--peer-listen");
            self.dev.go_online(&server);
        }
        new.ok(&["pair", &old.ok(&["pair"]).text("code")]);
        self.members[member].devices.push(Device::new(&server, new));
    }

    /// A member moves as the manual says, by pairing or by an export.
    fn move_out(&mut self, member: usize) {
        if let [first, _] = &self.members[member].devices.clone()[..] {
            self.flush_together(member, first);
        }
        let (old, exports) = (self.first_device(member), self.rng.random_bool(0.5));
        let why = if exports { "exports to" } else { "moves to" };
        let (server, new) = self.new_server(member, why);
        if exports {
            let path = &self.outside.path().join(&server).display().to_string();
            add_device(&old, &new);
            old.ok(&["export-records", path]);
            eventually("it is connected", || {
                new.ok(&["status"])["connected"] == true
            });
            new.ok(&["import-records", path]);
        } else {
            new.ok(&["pair", &old.ok(&["pair"]).text("code")]);
        }
        let new = Device::new(&server, new);
        self.flush(member, &new);
        self.destroy_servers(member);
        self.replace_devices(member, new);
    }

    /// A member loses every device just after a `flush`, and has only their phrase.
    fn recover(&mut self, member: usize) {
        let device = self.running_device(member);
        self.flush_together(member, &device);
        self.destroy_servers(member);
        for post in self.posts.iter_mut().filter(|it| it.owner == member) {
            post.is_forfeit |= post.saved.is_none();
        }
        // Nobody could send their edits again.
        self.back_up();
        let (server, new) = self.new_server(member, "recovers on");
        eventually("it is recovered", || {
            new.run(&["account", "recover", "--no-fetch"]).code == 0
        });
        let new = Device::new(&server, new);
        eventually("it is connected", || {
            new.cli.ok(&["status"])["connected"] == true
        });
        // A seal withholds texts until the others are back.
        if self.is_restored && self.run(member, &new, &["fetch-records"]).code != 0 {
            self.start_all();
        }
        eventually("the records are fetched", || {
            self.run(member, &new, &["fetch-records"]).code == 0
        });
        self.flush(member, &new);
        self.replace_devices(member, new);
    }

    fn destroy_servers(&mut self, member: usize) {
        for Device { server, .. } in self.members[member].devices.clone() {
            if server != HOUSE {
                self.switch(&server, Power::Off);
                self.servers.remove(&server);
            }
        }
    }

    fn replace_devices(&mut self, member: usize, new: Device) {
        for old in std::mem::replace(&mut self.members[member].devices, vec![new.clone()]) {
            let ran = self.run(member, &new, &["device", "revoke", &old.key]);
            assert_ne!(ran.code, 1, "{ran:?}");
            if old.server == HOUSE && self.rng.random_bool(0.5) {
                self.evict(member);
            }
        }
    }

    /// The house's operator removes someone who has moved out. That takes a member who signed up, so
    /// they are first given the row that a browser's sign-up would have left.
    fn evict(&mut self, member: usize) {
        let (did, folder) = (
            self.members[member].did.clone(),
            self.dev.process(HOUSE).dir.clone(),
        );
        self.free_disk();
        self.switch(HOUSE, Power::Off);
        let sql = "INSERT INTO sign_ups VALUES (?, zeroblob(20), zeroblob(28), 0, 0, 0, 0)";
        let added = rusqlite::Connection::open(folder.join("home.db"))
            .and_then(|db| db.execute(sql, [&did]));
        assert_eq!(added, Ok(1));
        self.switch(HOUSE, Power::Online);
        self.diary
            .push(format!("member {member} is removed from the house"));
        Cli::new(&folder).ok(&["sign-up", "remove", &did, "--erase-records"]);
        self.switch(HOUSE, Power::Off);
        self.switch(HOUSE, Power::Online);
        self.members[member].is_evicted = true;
    }

    fn back_up(&mut self) {
        if !self.is_restored {
            self.diary.push("the host is backed up".into());
            fs::remove_file(self.dev.dir().join("backup")).unwrap();
            self.dev.back_up_host();
        }
    }

    fn restore(&mut self) {
        if !std::mem::replace(&mut self.is_restored, true) {
            self.diary.push("the host is restored".into());
            self.dev.lose_all_since_the_backup();
            self.dev.until_noticed(MODERATOR);
            // A lost hiding returns with its post, and may do so ahead of its lifting.
            self.posts
                .iter_mut()
                .for_each(|it| it.may_be_hidden |= it.was_hidden);
        }
    }

    /// Returns whether the house's disk was full.
    pub(super) fn free_disk(&mut self) -> bool {
        let was_full = fs::remove_file(self.dev.process(HOUSE).dir.join("filler")).is_ok();
        self.diary
            .extend(was_full.then(|| "the house's disk has room".into()));
        was_full
    }
}
