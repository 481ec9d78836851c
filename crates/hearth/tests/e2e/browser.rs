//! The web app in Chromium. The stories are in `hearth-home/web/tests`, and each file of them starts
//! a `hearth dev` of its own. They need Node.js; their packages are installed here.

use std::process::Command;
use std::sync::LazyLock;

use crate::harness::HEARTH;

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

stories! { chat moderation own_data promises safety tour }
