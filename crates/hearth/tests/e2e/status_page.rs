//! The operator's status page, in Chromium.

use std::process::Command;

use crate::harness::{Dev, Fields, eventually};

/// The document, once its script has had time to run.
fn browse(url: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium
        .args([
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-sync",
        ])
        .args([
            "--disable-background-networking",
            "--disable-component-update",
        ])
        .args(["--virtual-time-budget=1000", "--dump-dom", url])
        .args(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        )
        .arg(format!("--user-data-dir={}", profile.path().display()));
    let output = chromium.output().expect("chromium must be installed");
    String::from_utf8(output.stdout).unwrap()
}

/// The part of a page from `start` up to `end`.
fn part<'a>(page: &'a str, start: &str, end: &str) -> &'a str {
    let (_, rest) = page.split_once(start).unwrap_or_default();
    rest.split_once(end).unwrap_or_default().0
}

#[test]
fn the_page_shows_the_busiest_groups_and_a_node_that_has_died() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let link = dev.operate("node-1", &["page"]).out;
    let name = "<img src=x> & co";
    let busy = &a.ok(&["group", "create", name, "--public"]).text("group");
    let quiet = &a.ok(&["group", "create", "Back room"]).text("group");
    let mut page = String::new();
    eventually("both are listed, the busier first", || {
        a.queue_posts(busy, 30);
        a.post(quiet, "hello");
        page = browse(link.trim());
        page.contains("Every node answers") && part(&page, busy, "</table>").contains(&quiet[..12])
    });
    assert!(page.contains("&lt;img src=x&gt; &amp; co") && !page.contains("<img"));
    assert!(!page.contains("Back room") && !page.contains(quiet));
    dev.order("node-1", &["suspend", &quiet[..12]]);
    let status = dev.look("node-1", "/status").unwrap();
    assert!(status.contains(&format!(r#""suspended":["{}"]"#, &quiet[..12])));
    assert_eq!(dev.look("node-1", &format!("/ids/{}", &quiet[..12])), None);
    assert_eq!(
        page.matches("replica leader").count(),
        page.matches("<li ").count()
    );
    assert!(part(&page, "<path class=\"line-1\" d=\"", "\"").starts_with('M'));

    dev.kill("node-3");
    eventually("others lead in its place", || {
        page = browse(link.trim());
        page.contains("Nodes that do not answer: 1")
    });
    assert!(part(&page, "<td>3</td>", "</td>").contains("away"));
    assert!(page.contains("title=\"away\">3</s>"));
}

#[test]
fn the_page_takes_a_token_that_can_change_nothing() {
    let dev = Dev::start();
    let link = dev.operate("node-2", &["page"]).out;
    let (root, token) = link.trim().split_once('#').unwrap();
    let page = browse(&format!("{root}#{}", &token[1..]));
    assert!(
        page.contains("To sign in") && page.contains("<main></main>"),
        "{page}"
    );

    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false);
    let agent: ureq::Agent = config.build().into();
    let get = |path: &str, token: &str| {
        let request = agent.get(format!("{root}{path}"));
        request
            .header("authorization", format!("Bearer {token}"))
            .call()
            .unwrap()
    };
    let asked = [("page", token), ("page", ""), ("backup", token)];
    assert_eq!(
        asked.map(|(path, token)| get(path, token).status().as_u16()),
        [200, 401, 401]
    );
    let index = get("", "");
    let policy = index.headers()["content-security-policy"].to_str().unwrap();
    assert!(policy.starts_with("default-src 'none'") && !policy.contains("unsafe"));
}
