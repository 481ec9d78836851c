//! Runs the stories with the other tests.

use std::path::Path;
use std::process::Command;

fn runner(hearth: &Path, cache: &str) -> Command {
    let cache = Path::new(env!("CARGO_TARGET_TMPDIR")).join(cache);
    let mut run = Command::new("python3");
    run.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/run.py"));
    run.arg("--hearth").arg(hearth).arg("--cache").arg(cache);
    run
}

#[test]
fn each_open_bug_is_listed_and_its_story_is_told() {
    // A test is built in `deps`, beside the programs that testing the whole workspace builds.
    let test = std::env::current_exe().unwrap();
    let hearth = test.parent().unwrap().with_file_name("hearth");
    let status = runner(&hearth, "told").status();
    assert!(status.expect("the stories need Python 3").success());
}

#[test]
fn a_story_that_reaches_no_finding_fails_the_run() {
    let ran = runner(Path::new("/bin/false"), "broken").output().unwrap();
    let said = String::from_utf8_lossy(&ran.stdout);
    assert!(
        !ran.status.success() && said.contains("reached no finding"),
        "{said}"
    );
}
