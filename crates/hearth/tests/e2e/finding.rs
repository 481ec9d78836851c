//! Finding groups and commands.

use std::thread;
use std::time::Duration;

use crate::harness::{Cli, Dev, Fields, Tap, eventually};

#[test]
fn only_groups_that_are_public_now_are_found() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let found = |words: &str| {
        let names = b.fresh(&["group", "find", words]).column("groups", "name");
        let mut names: Vec<_> = names
            .iter()
            .map(|name| name.as_str().unwrap().to_owned())
            .collect();
        names.sort();
        names
    };
    a.ok(&[
        "group",
        "create",
        "Potters",
        "--public",
        "--about",
        "Working with clay",
    ]);
    a.ok(&["group", "create", "Clay pigeons", "--public"]);
    a.ok(&["group", "create", "Secret clay", "--open"]);
    assert_eq!(found("CLAY"), ["Clay pigeons", "Potters"]);

    a.ok(&["group", "create", "İzmir Cafe\u{301}", "--public"]);
    assert_eq!(found("izmir CAFÉ"), ["İzmir Cafe\u{301}"]);
    assert_eq!(found("cafe"), ["İzmir Cafe\u{301}"]);

    let first = b.fresh(&["group", "find", "clay", "--limit", "1"]);
    let rest = b.fresh(&[
        "group",
        "find",
        "clay",
        "--cursor",
        &first["cursor"].to_string(),
    ]);
    assert_eq!(
        [&first, &rest].map(|page| page.column("groups", "members")),
        [[1], [1]]
    );
    assert_ne!(first["groups"], rest["groups"]);
    assert!(rest["cursor"].is_null());

    a.ok(&["group", "set", "Potters", "--public", "false"]);
    assert_eq!(found("clay"), ["Clay pigeons"]);
    assert!(
        b.fails(&["group", "find", &"x".repeat(201)])
            .contains("200")
    );
}

#[test]
fn a_search_waits_for_a_personal_server_that_is_between_two_connections() {
    let mut dev = Dev::start();
    let tap = Tap::to(dev.process("node-1").address.parse().unwrap());
    dev.reroute("home-a", tap.address);
    let (a, _) = dev.members();
    a.found_with(&[]);
    // A crowded machine may take longer to connect again than any read waits.
    eventually("a search outlasts a short cut", || {
        tap.cut();
        thread::sleep(Duration::from_millis(200));
        thread::scope(|scope| {
            let search = scope.spawn(|| a.run(&["group", "find"]));
            thread::sleep(Duration::from_millis(500));
            tap.mend();
            search.join().unwrap().code == 0
        })
    });
}

#[test]
fn bash_completes_commands_and_their_options() {
    let script = Cli::new("nowhere".as_ref())
        .run(&["completions", "bash"])
        .out;
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("script"), script).unwrap();
    let complete = "source ./script; COMP_WORDS=(hearth ban --hi); COMP_CWORD=2; \
                    _hearth hearth --hi ban; echo ${COMPREPLY[*]}";
    let mut bash = std::process::Command::new("bash");
    let output = bash.args(["-c", complete]).current_dir(&folder).output();
    assert_eq!(output.unwrap().stdout, b"--hide-posts\n");
}

#[test]
fn paging_names_each_group_once_though_others_are_founded_meanwhile() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    (0..8).for_each(|_| drop(a.found_with(&[])));
    let public = b.fresh(&["group", "find"]).column("groups", "group");
    let (mut listed, mut cursor) = (Vec::new(), serde_json::json!(0));
    while !cursor.is_null() {
        let page = b.fresh(&[
            "group",
            "find",
            "--limit",
            "2",
            "--cursor",
            &cursor.to_string(),
        ]);
        listed.extend(page.column("groups", "group"));
        cursor = page.get("cursor").expect("it is null at the end").clone();
        (0..3).for_each(|_| drop(a.ok(&["group", "create", "Private"])));
    }
    assert!(public.len() >= 8);
    assert_eq!(listed, public);
}
