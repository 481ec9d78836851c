//! The web app in Chromium. The stories are in `hearth-home/web/tests`, and each file of them starts
//! a `hearth dev` of its own. They need Node.js; their packages are installed here.

use std::process::Command;
use std::sync::LazyLock;
use std::time::Instant;

use crate::harness::{Crowd, Dev, Fields, HEARTH};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../hearth-home/web");

static INSTALLED: LazyLock<()> = LazyLock::new(|| {
    // Tests that run as separate processes take turns.
    let lock = std::fs::File::open(format!("{FOLDER}/package.json")).unwrap();
    lock.lock().unwrap();
    run(Command::new("npm").args(["install", "--no-save", "--no-audit", "--no-fund"]));
    run(Command::new("node").arg("tests/harness/install.js"));
});

fn run(command: &mut Command) {
    let output = command.current_dir(FOLDER).env("HEARTH", HEARTH).output();
    let output = output.expect("the browser tests need Node.js 20 or later, with npm");
    let said = [output.stdout, output.stderr].concat();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&said)
    );
}

macro_rules! stories {
    ($($name:ident)*) => {
        $(#[test]
        fn $name() {
            LazyLock::force(&INSTALLED);
            let file = concat!("tests/", stringify!($name), ".test.js");
            run(Command::new("node").args(["--test-reporter=spec", file]));
        })*
    };
}

stories! { accounts announcing apps buttons chat conflicts details edges expiry forms hosting hostless inviting joining lodging marks moderation nginx notifying offers outage outside own_data pending places private promises reading rejections reporting safety search sessions signing_out silence spelling thin_line tour truth tunnel typing unread ways_on writing }

#[tokio::test]
#[ignore = "a benchmark"]
async fn time_to_show_a_busy_group() {
    LazyLock::force(&INSTALLED);
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = a.found_with(&[]);
    let channel = a.fresh(&["group", "show", &group])["channels"][0].text("id");
    let server = dev.process("node-1").address.clone();
    let (id, channel) = (group.parse().unwrap(), channel.parse().unwrap());
    let mut crowd = Crowd::join(&server, id, channel, 60_000).await;
    crowd.fill(1_000_000).await;

    let mut node = Command::new("node");
    node.args(["tests/speed.js", &group])
        .current_dir(FOLDER)
        .env("HEARTH", HEARTH);
    for name in ["v", "w", "x", "y", "z"] {
        node.arg(dev.add_home(name).home)
            .arg(dev.pid(name).as_raw_nonzero().to_string());
    }
    let (mut node, began, before) = (node.spawn().unwrap(), Instant::now(), crowd.saved);
    crowd
        .chat(4000.0, || node.try_wait().unwrap().is_none())
        .await;
    let rate = (crowd.saved - before) as f64 / began.elapsed().as_secs_f64();
    println!("{before} entries at the start, and then {rate:.0} saved a second");
    assert!(node.wait().unwrap().success());
}
