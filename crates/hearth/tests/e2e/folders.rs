//! Files on real file systems: links, power cuts, and what free blocks keep.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hearth_load::cluster::Volume;

use crate::harness::{Dev, Fields, eventually};

/// An ext4 image, mounted at `path`.
fn volume(path: &Path, size_bytes: u64) -> Option<Volume> {
    if !(cfg!(target_os = "linux") && rustix::process::geteuid().is_root()) {
        crate::harness::skip("only root can mount a disk");
        return None;
    }
    Some(Volume::open(path, size_bytes).unwrap())
}

fn files_of(folder: &Path, kind: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == kind)))
}

#[test]
fn a_shards_log_may_be_a_link_and_one_that_leads_nowhere_costs_nothing() {
    let mut dev = Dev::start();
    let state = dev.process("node-1").dir.join("data/state");
    eventually("a checkpoint", || !files_of(&state, "layer").is_empty());
    dev.kill("node-1");
    let (layers, log) = (files_of(&state, "layer"), &files_of(&state, "blocks")[0]);
    let (away, elsewhere) = (dev.dir().join("unmounted"), dev.dir().join("elsewhere"));
    fs::rename(log, &away).unwrap();
    std::os::unix::fs::symlink(&elsewhere, log).unwrap();

    let start = &dev.process("node-1").command;
    let mut node = Command::new(&start[0]);
    let mut node = node
        .args(&start[1..])
        .stderr(dev.log("refused"))
        .spawn()
        .unwrap();
    eventually("it ends, or starts", || {
        node.try_wait().unwrap().is_some() || dev.look("node-1", "/ready").is_some()
    });
    node.kill().and_then(|()| node.wait()).unwrap();
    assert_eq!(dev.files_holding("logs", "leads nowhere").len(), 1);
    assert_eq!(files_of(&state, "layer"), layers);

    fs::rename(away, &elsewhere).unwrap();
    dev.restart("node-1");
    dev.until_ready("node-1");
    assert!(files_of(&state, "blocks").contains(log) && files_of(&state, "damaged").is_empty());
    assert!(dev.files_holding("logs", "ERROR").is_empty());
}

#[test]
fn every_file_that_is_reported_written_outlasts_a_power_cut() {
    let dev = Dev::start();
    let folder = dev.dir().join("stick");
    let Some(volume) = volume(&folder, 32 << 20) else {
        return;
    };
    let (a, _) = dev.members();
    let picture = dev.dir().join("picture.txt");
    fs::write(&picture, "a picture").unwrap();
    let post = ["post", "Fireside", "general", "look", "--attach"];
    let uri = &a
        .ok(&[&post[..], &[picture.to_str().unwrap()]].concat())
        .text("uri");
    let config = &format!("--config={}", dev.config("node-1").display());
    let authority = &format!("--authority={}/authority", dev.dir().display());
    let node = "--node=127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702";
    let writers: [(&[&str], _); 6] = [
        (&["export", "Fireside", "group"], "group"),
        (&["export-records", "member"], "member"),
        (&["save", uri, "saved", "--group=Fireside"], "saved"),
        (&["cluster", "backup", "backup", config], "backup"),
        (&["relay", "credentials", "--out=relay", authority], "relay"),
        (
            &["cluster", "init", "--dir=a/b", node],
            "a/b/node-1/config.toml",
        ),
    ];
    for (args, name) in writers {
        let ran = a.command(args).current_dir(&folder).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        let written = fs::read(folder.join(name)).unwrap();
        volume.cut_power().unwrap();
        volume.restore_power().unwrap();
        assert!(
            fs::read(folder.join(name)).expect(name) == written,
            "{name}"
        );
    }
}

#[test]
fn a_body_that_the_cache_has_dropped_is_in_no_free_block() {
    const REGRET: &str = "a regret that outlived its file";
    let mut dev = Dev::start();
    dev.kill("node-1");
    let bodies = dev.process("node-1").dir.join("data/bodies");
    let Some(volume) = volume(&bodies, 32 << 20) else {
        return;
    };
    let small = ["--body-cache-mib=1".to_owned()];
    dev.run(
        "node-1",
        [&dev.process("node-1").command[..], &small].concat(),
    );
    dev.until_ready("node-1");
    let (a, _) = dev.members();
    let uri = &a.post("Fireside", REGRET);
    eventually("it is on the disk", || {
        volume.copies_of(REGRET).unwrap() > 0
    });

    // Twenty are more than the cache holds. More follow, since a replica may miss some.
    let text = "x".repeat(60_000);
    (0..20).for_each(|_| drop(a.post("Fireside", &text)));
    eventually("its file is dropped", || {
        a.post("Fireside", &text);
        dev.files_holding("node-1/data/bodies", REGRET).is_empty()
    });
    a.ok(&["retract", uri]);
    eventually("it is off the disk", || {
        volume.copies_of(REGRET).unwrap() == 0
    });
    dev.kill("node-1");
}
