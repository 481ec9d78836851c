//! Runs the stories with the other tests.

use std::path::Path;
use std::process::Command;

#[test]
fn each_open_bug_is_listed_and_its_story_is_told() {
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR"));
    // A test is built in `deps`, beside the programs that testing the whole workspace builds.
    let test = std::env::current_exe().unwrap();
    let hearth = test.parent().unwrap().with_file_name("hearth");
    let mut run = Command::new("python3");
    run.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/run.py"));
    run.arg("--hearth").arg(hearth).arg("--cache").arg(scratch);
    assert!(run.status().expect("the stories need Python 3").success());
}
