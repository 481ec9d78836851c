//! The operator's purges and suspensions, on the community's own personal server.

use std::fs;

use hearth_home::api::{Export, ListRecords};

use super::{Community, GROUP};
use crate::attachments::save;
use crate::harness::{Cli, Dev, Fields, Tab, eventually};

/// The texts of the posts that a scene begins with.
const TEXTS: [&str; 3] = ["pot ownword", "pot farword", "pot keptword"];
const FILE_TEXT: &str = "the bytes of a picture";

/// A community with a post and a file by a member who lives there, and two posts from a member's own server.
struct Scene {
    community: Community,
    owner: Cli,
    outsider: Cli,
    group: String,
    posts: [String; 3],
    file: String,
}

impl Scene {
    fn new() -> Self {
        let mut community = Community::new();
        community.start();
        let outsider = community.outsider(&community.link("/join").unwrap());
        let (owner, file) = (community.owner(), community.path("picture.txt"));
        fs::write(&file, FILE_TEXT).unwrap();
        let file = file.to_str().unwrap().to_owned();
        let own = owner.ok(&["post", GROUP, "general", TEXTS[0], "--attach", &file]);
        let [far, kept] = [TEXTS[1], TEXTS[2]].map(|it| outsider.post(GROUP, it));
        let scene = Self {
            community,
            owner,
            outsider,
            group: own.text("group"),
            posts: [own.text("uri"), far, kept],
            file,
        };
        scene.until_all_is_shown();
        assert_eq!(scene.outsider.texts(GROUP), TEXTS);
        scene
    }

    fn direct(&self, args: &[&str]) {
        let ran = self.community.operate(args);
        assert_eq!(ran.code, 0, "{}", ran.err);
    }

    fn gives_file(&self) -> bool {
        save(&self.owner, GROUP, &self.posts[0], "1", &self.file).is_ok()
    }

    fn until_all_is_shown(&self) {
        eventually("all is shown", || {
            let found = self.owner.fresh(&["search", GROUP, "pot", "--all"]);
            found["coverage"]["complete"] == true
                && found.column("posts", "text").len() == 3
                && self.owner.texts(GROUP) == TEXTS
                && self.gives_file()
        });
    }

    /// Whether the owner is given a text in any way.
    fn tells(&self, text: &str) -> bool {
        let (api, mut tab, group) = (
            self.owner.api(),
            Tab::open_past_proxy(&self.owner),
            &self.group,
        );
        let commands: [&[&str]; 4] = [
            &["read", GROUP],
            &["search", GROUP, "pot"],
            &["show", &self.posts[0]],
            &["thread", &self.posts[1]],
        ];
        let mut told = Vec::from(commands.map(|it| self.owner.run(it).out));
        let records = api.call(&ListRecords { group: None });
        told.push(serde_json::to_string(&records).unwrap());
        told.push(serde_json::to_string(&api.call(&Export { from: None })).unwrap());
        for place in [
            &format!("group={group}"),
            "page=records",
            "page=records&q=pot",
        ] {
            told.push(tab.look(place).1);
        }
        told.iter().any(|it| it.contains(text))
    }

    fn holds(&self, text: &str) -> bool {
        !self
            .community
            .dev
            .files_holding("community/home", text)
            .is_empty()
    }

    fn back_up(&self, name: &str) -> String {
        let file = self.community.path(name).to_str().unwrap().to_owned();
        self.owner.ok(&["backup", &file]);
        file
    }

    fn restore(&mut self, backup: &str) {
        self.community.stop();
        fs::remove_dir_all(self.community.path("community/home")).unwrap();
        self.owner.ok(&["restore", backup]);
        self.community.start();
    }
}

#[test]
fn a_purged_post_is_erased_wherever_its_author_lives_and_no_restore_brings_it_back() {
    let mut scene = Scene::new();
    let earlier = scene.back_up("earlier");
    let erased = ["ownword", "farword", FILE_TEXT];
    assert!(erased.iter().all(|it| scene.holds(it)));
    for post in &scene.posts[..2] {
        scene.direct(&["purge", &scene.group, post]);
    }
    let check = |scene: &Scene| {
        eventually("they are erased", || {
            !erased.iter().any(|it| scene.holds(it))
        });
        let left = ["(unavailable)", "(unavailable)", TEXTS[2]];
        assert_eq!(scene.owner.texts(GROUP), left);
        assert!(!erased.iter().any(|it| scene.tells(it)) && !scene.gives_file());
    };
    check(&scene);
    let later = fs::read(scene.back_up("later")).unwrap();
    assert!(!String::from_utf8_lossy(&later).contains("ownword"));
    assert_eq!(scene.outsider.records(GROUP).len(), 2);

    scene.restore(&earlier);
    check(&scene);
    // A purge is no retraction, so its owner can still make one.
    scene.owner.ok(&["retract", &scene.posts[0]]);
    assert_eq!(scene.outsider.texts(GROUP)[0], "(retracted)");
}

#[test]
fn a_suspended_groups_texts_are_withheld_through_a_restart_and_are_back_when_it_is_resumed() {
    let mut scene = Scene::new();
    scene.direct(&["suspend", &scene.group]);
    let is_silent = |scene: &Scene| {
        let words = ["ownword", "farword", "keptword"];
        !words.iter().any(|it| scene.tells(it)) && !scene.gives_file()
    };
    eventually("they are withheld", || is_silent(&scene));
    let waiting = scene.owner.queue(&["post", GROUP, "general", "meanwhile"]);
    let export = scene.owner.api().call(&Export { from: None });
    assert!(matches!(export, Err(hearth_home::Error::Unavailable(_))));

    scene.community.stop();
    scene.community.start();
    assert!(is_silent(&scene));
    let backup = fs::read(scene.back_up("backup")).unwrap();
    assert!(String::from_utf8_lossy(&backup).contains("ownword"));

    scene.direct(&["resume", &scene.group]);
    assert_eq!(scene.owner.verdict(&waiting)["status"], "saved");
    eventually("they are back", || {
        scene.owner.texts(GROUP) == [&TEXTS[..], &["meanwhile"]].concat() && scene.gives_file()
    });
    assert_eq!(scene.outsider.texts(GROUP)[3], "meanwhile");
    assert!(scene.tells("ownword"));
}

#[test]
fn another_device_is_given_no_suspended_text_until_the_resumption_and_keeps_a_purged_one() {
    let mut dev = Dev::start();
    let file = dev.dir().join("node-1/credentials/orders.json");
    dev.add_option("home-a", &format!("--directives={}", file.display()));
    dev.go_online("home-a");
    let (hosted, _) = dev.members();
    let group = &hosted.found_with(&[]);
    let purged = &hosted.post(group, "purgedword");
    let laptop = dev.add_paired(&hosted, "laptop");
    dev.kill("laptop");
    hosted.post(group, "withheldword");
    dev.order("node-1", &["purge", group, purged]);
    dev.order("node-1", &["suspend", group]);
    eventually("both are obeyed", || hosted.run(&["records"]).code != 0);
    dev.until_erased("home-a", "purgedword");

    dev.restart("laptop");
    laptop.ok(&["peer", "sync"]);
    assert_eq!(laptop.records(group), ["purgedword"]);
    dev.order("node-1", &["resume", group]);
    eventually("it is given", || {
        laptop.ok(&["peer", "sync"]);
        laptop.records(group) == ["purgedword", "withheldword"]
    });
    assert_eq!(hosted.records(group), ["withheldword"]);
    assert!(dev.files_holding("home-a", "purgedword").is_empty());
}

#[test]
fn the_personal_server_does_not_start_while_it_cannot_read_the_directives() {
    let community = Community::new();
    let file = community.path("orders.json");
    fs::write(&file, "damaged").unwrap();
    let member = Cli::new(&community.path("home"));
    let refusal = member.fails(&["home", "--directives", file.to_str().unwrap()]);
    assert!(refusal.contains("orders.json"), "{refusal}");
}

#[test]
fn the_personal_server_obeys_them_also_when_it_is_run_by_hand() {
    let mut scene = Scene::new();
    let earlier = scene.back_up("earlier");
    scene.direct(&["purge", &scene.group, &scene.posts[0]]);
    scene.community.lose("community/home");
    scene.owner.ok(&["restore", &earlier, "--without-host"]);
    assert!(scene.holds("ownword"));

    let [node, away] = ["community/node-1", "away"].map(|it| scene.community.path(it));
    let run = |scene: &mut Scene| {
        let mut home = scene.owner.command(&["home"]);
        scene.community.dev.keep_running("home", &mut home);
    };
    run(&mut scene);
    eventually("it answers", || scene.owner.run(&["records"]).code == 0);
    assert!(!scene.owner.run(&["records"]).out.contains("ownword"));
    scene
        .community
        .dev
        .until_erased("community/home", "ownword");

    scene.community.dev.kill("home");
    fs::rename(node, away).unwrap();
    assert!(scene.owner.fails(&["home"]).contains("node-1"));
}
