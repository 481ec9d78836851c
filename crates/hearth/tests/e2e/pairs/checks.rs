//! What an exit code of 0 promises, and what must hold at the end.

use std::fs;
use std::time::Instant;

use super::{Device, HOUSE, MODERATOR, Post, Power, Story};
use crate::attachments::save;
use crate::harness::{Fields, NODES, PATIENCE, REJECTED, eventually};

impl Post {
    fn is_live(&self) -> bool {
        self.saved.is_some() && !self.is_retracted && !self.is_forfeit
    }
}

impl Story {
    pub(super) fn start_all(&mut self) {
        self.free_disk();
        for server in Vec::from_iter(self.servers.keys().cloned()) {
            self.switch(&server, Power::Online);
        }
    }

    /// Like [`Story::flush`], with all of the member's devices online.
    pub(super) fn flush_together(&mut self, member: usize, device: &Device) {
        self.free_disk();
        for Device { server, .. } in self.members[member].devices.clone() {
            self.switch(&server, Power::Online);
        }
        self.flush(member, device);
    }

    /// Repeats `flush` until it exits with 0, and checks that.
    pub(super) fn flush(&mut self, member: usize, device: &Device) {
        let began = Instant::now();
        self.diary
            .push(format!("member {member} flushes {}", device.server));
        loop {
            let ran = device.cli.run(&["flush"]);
            match ran.code {
                0 => return self.check_flushed(member, device),
                REJECTED => {}
                // A seal may wait for anyone's lost leaving.
                _ if self.is_restored => {
                    self.start_all();
                    for it in self.members[member].devices.clone().iter().chain([device]) {
                        self.give_phrase_if_asked(member, it);
                    }
                }
                _ => {}
            }
            let outbox = || device.cli.run(&["outbox"]).out;
            assert!(began.elapsed() < PATIENCE, "{ran:?}\n{}", outbox());
        }
    }

    /// Does as a device says, once, but only if the house cannot vouch for it. That has the root key until its member leaves,
    /// and vouches unless it was away at the restore.
    fn give_phrase_if_asked(&mut self, member: usize, device: &Device) {
        let has_root_key = (self.members[member].devices.iter()).any(|it| it.server == HOUSE);
        let log = fs::read_to_string(self.dev.dir().join(format!("logs/{HOUSE}.log"))).unwrap();
        let was_away = log.contains("was away when the host lost data");
        if has_root_key && !was_away || self.confirmed.contains(&device.server) {
            return;
        }
        let outbox = device.cli.ok(&["outbox"]);
        let mut edits = outbox["edits"].as_array().unwrap().iter();
        let Some(asking) = edits.find(|it| it["why"] == "unvouched") else {
            return;
        };
        let args = ["group", "confirm", &asking.text("group")];
        let ran = device.cli.run(&args);
        (self.diary).push(format!("{} is given the phrase: {ran:?}", device.server));
        if ran.code != 1 {
            self.confirmed.push(device.server.clone());
        }
    }

    fn node_folders(&self) -> [String; 3] {
        let parent = if self.is_restored { "restored" } else { "." };
        NODES.map(|node| format!("{parent}/{node}"))
    }

    /// `flush` has just exited with 0. This waits for nothing and reads nothing through the host, which
    /// would fetch what it lacks.
    pub(super) fn check_flushed(&mut self, member: usize, device: &Device) {
        let (records, nodes) = (device.cli.ok(&["records"]), self.node_folders());
        let holds = |folder: &str, text: &str| !self.dev.files_holding(folder, text).is_empty();
        for post in self.posts.iter_mut().filter(|it| it.owner == member) {
            let all = records["records"].as_array().unwrap().iter();
            let versions = Vec::from_iter(all.filter(|it| it["uri"] == post.uri));
            if post.is_retracted || post.is_forfeit {
                assert!(!post.is_retracted || versions.is_empty(), "kept: {post:?}");
                continue;
            }
            assert!(!versions.is_empty(), "the device lacks {post:?}");
            let is_decided =
                |it: &&serde_json::Value| it["status"] == "saved" || it["status"] == "rejected";
            assert!(versions.iter().all(is_decided), "{versions:?}");
            let file = post.file.as_ref().map(|it| &it.1);
            assert!(
                file.is_none_or(|it| holds(&device.server, it)),
                "the device lacks the file of {post:?}"
            );

            let saved = versions.iter().filter(|it| it["status"] == "saved");
            let current = saved.max_by_key(|it| it["seq"].as_u64());
            let current = current.map(|it| {
                post.texts
                    .iter()
                    .position(|text| it["text"] == *text)
                    .unwrap()
            });
            assert!(
                current >= post.saved,
                "{post:?} has gone back to {versions:?}"
            );
            post.saved = current;
            if let Some(current) = current {
                for text in file.into_iter().chain([&post.texts[current]]) {
                    let copies = nodes.iter().filter(|node| holds(node, text)).count();
                    assert!(copies >= 2, "{copies} nodes have {text} of {post:?}");
                }
            }
        }
    }

    /// Ends every trouble, checks all, and says how much that was.
    pub(super) fn end(&mut self) -> String {
        self.diary.push("the end".into());
        self.start_all();
        self.flush_all();
        eventually("the moderator is done", || {
            self.moderator.run(&["flush"]).code == 0
        });
        for post in self
            .posts
            .iter_mut()
            .filter(|it| it.may_be_hidden && it.is_live())
        {
            let wait = &PATIENCE.as_secs().to_string();
            let ran =
                self.moderator
                    .run(&["unhide", &post.uri, "--group", &post.group, "--wait", wait]);
            assert!(ran.code == 0 || ran.out.contains("no_change"), "{ran:?}");
        }
        self.flush_all();
        self.check_erased();
        for server in Vec::from_iter(self.servers.keys().cloned()) {
            self.switch(&server, Power::Off);
        }
        self.check_shown();
        let live = self.posts.iter().filter(|it| it.is_live()).count();
        let retracted = self.posts.iter().filter(|it| it.is_retracted).count();
        format!("passed, with {live} live posts and {retracted} retracted")
    }

    fn flush_all(&mut self) {
        for member in 0..self.members.len() {
            for device in self.members[member].devices.clone() {
                self.flush(member, &device);
            }
        }
    }

    fn check_erased(&mut self) {
        for post in self.posts.iter().filter(|it| it.is_retracted) {
            // The host tells a revoked device nothing.
            let owner = &self.members[post.owner];
            let has_moved = owner.devices[0].server != HOUSE && !owner.is_evicted;
            let servers = self
                .servers
                .keys()
                .filter(|it| !(has_moved && *it == HOUSE));
            for folder in servers
                .cloned()
                .chain(self.node_folders())
                .chain([MODERATOR.into()])
            {
                for text in post.texts.iter().chain(post.file.iter().map(|it| &it.1)) {
                    self.diary
                        .push(format!("{folder} is to lose {text} of {post:?}"));
                    self.dev.until_erased(&folder, text);
                    self.diary.pop();
                }
            }
        }
    }

    /// With all their owners away, the host gives each live post, and no other.
    fn check_shown(&self) {
        for (group, reason) in &self.reports {
            let open = self.moderator.fresh(&["reports", group]).to_string();
            assert!(open.contains(reason), "{open} lacks {reason}");
        }
        for group in &self.groups {
            let mut shown = self.moderator.texts(group);
            for post in self.posts.iter().filter(|it| it.group == *group) {
                if post.is_live() {
                    let text = &post.texts[post.saved.unwrap()];
                    let at = shown.iter().position(|it| it == text);
                    shown.remove(at.unwrap_or_else(|| panic!("{shown:?} lacks {post:?}")));
                    if let Some((path, _)) = &post.file {
                        assert_eq!(
                            save(&self.moderator, group, &post.uri, "1", path),
                            Ok(()),
                            "{post:?}"
                        );
                    }
                } else if post.is_forfeit && !post.is_retracted {
                    shown.retain(|it| !post.texts.contains(it));
                }
            }
            assert!(shown.iter().all(|it| it.starts_with('(')), "{shown:?}");
        }
    }
}
