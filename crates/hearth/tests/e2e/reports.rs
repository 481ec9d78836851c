//! Reports reach a group's moderators on any server and nobody else, and a member is told why they were dealt with.

use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, Tab, eventually};

pub(crate) fn reasons(moderator: &Cli, group: &str) -> Vec<Value> {
    moderator
        .fresh(&["reports", group])
        .column("reports", "reason")
}

pub(crate) fn assert_reads_no_report(member: &Cli, group: &str) {
    eventually("they are refused", || {
        let ran = member.run(&["reports", group]);
        ran.code == 1 && ran.err.contains("may hide posts")
    });
}

#[test]
fn a_report_reaches_whoever_moderates_now_and_nobody_else() {
    let mut dev = Dev::start();
    let (owner, reporter) = dev.members();
    let (house, author) = (dev.add_home("moderator"), dev.add_home("author"));
    let [moderator, housemate] = ["moderator", "housemate"].map(|it| house.housemate(it));
    let group = &owner.found_with(&[&reporter, &moderator, &author, &housemate]);
    owner.ok(&["role", "create", group, "staff", "--permissions", "hide"]);
    owner.ok(&["role", "give", group, "staff", &moderator.did()]);
    let post = &author.post(group, "cheap watches");
    assert_eq!(reasons(&moderator, group).len(), 0);

    let report = &reporter.ok(&["report", post, "an advert"]).text("uri");
    reporter.ok(&["flush"]);
    dev.kill("home-b");
    let open = moderator.fresh(&["reports", group]);
    assert_eq!(open.column("reports", "post"), [post.as_str()]);
    assert_eq!(open.column("reports", "uri"), [report.as_str()]);
    assert!(!open.to_string().contains("watches"));
    assert_eq!(reasons(&owner, group), ["an advert"]);
    assert_reads_no_report(&author, group);
    assert_reads_no_report(&housemate, group);
    assert_eq!(dev.files_holding("author", "an advert").len(), 0);

    dev.restart("home-b");
    assert_reads_no_report(&reporter, group);
    owner.ok(&["role", "change", group, "staff", "--permissions", "pin"]);
    let second = &reporter.ok(&["report", post, "a swindle"]).text("uri");
    assert_reads_no_report(&moderator, group);
    assert_eq!(dev.files_holding("moderator", "a swindle").len(), 0);
    owner.ok(&["hide", report, "--group", group]);
    assert_eq!(reasons(&owner, group), ["a swindle"]);

    owner.ok(&["ban", group, &reporter.did()]);
    assert_ne!(reporter.run(&["report", post, "and again"]).code, 0);
    reporter.ok(&["retract", second]);
    assert_eq!(reasons(&owner, group).len(), 0);
    dev.until_erased("node-1", "a swindle");
}

#[test]
fn a_first_report_that_is_retracted_offline_leaves_nothing_pending() {
    let mut dev = Dev::start();
    let (owner, reporter) = dev.members();
    let group = &owner.found_with(&[&reporter]);
    let post = &owner.post(group, "cheap watches");
    reporter.texts(group);
    dev.go_offline("home-b");
    let report = &reporter.queue(&["report", post, "an advert"]).text("uri");
    reporter.queue(&["retract", report]);
    dev.go_online("home-b");
    eventually("all has a verdict", || {
        reporter.ok(&["status"])["pending"] == 0
    });
    assert_eq!(reasons(&owner, group).len(), 0);
}

#[test]
fn only_its_member_is_told_a_reason_by_the_host_even_from_outside_a_private_group() {
    let dev = Dev::start();
    let (owner, member) = dev.members();
    let other = owner.housemate("other");
    let (group, did) = (&owner.found_private_with(&[&member, &other]), &member.did());
    let why = |who: &Cli| who.ok(&["why", group])["reason"].clone();
    assert_eq!(why(&member), Value::Null);
    owner.ok(&["timeout", group, did, "1h", "--reason", "cool off"]);
    assert_eq!(
        (why(&member), why(&other)),
        ("cool off".into(), Value::Null)
    );
    owner.ok(&["remove", group, did]);
    assert_eq!(why(&member), Value::Null);
    assert!(
        owner
            .fails(&["ban", group, did, "--reason", &"x".repeat(501)])
            .contains("500")
    );
    owner.ok(&[
        "ban",
        group,
        did,
        "--hide-posts",
        "--reason",
        "adverts, <b>twice</b>",
    ]);
    assert_eq!(why(&member), "adverts, <b>twice</b>");
    assert!(
        owner
            .run(&["audit-log", group])
            .out
            .contains("adverts, <b>twice</b>")
    );
}

#[test]
fn reports_and_reasons_return_after_a_loss_and_both_logs_pass_an_audit() {
    let mut dev = Dev::start();
    let (owner, reporter) = dev.members();
    let author = dev.add_home("author");
    let group = &owner.found_with(&[&reporter, &author]);
    let post = &author.post(group, "cheap watches");
    dev.back_up_host();
    let log = &reporter.ok(&["report", post, "an advert"]).text("group");
    owner.ok(&["ban", group, &author.did(), "--reason", "adverts"]);
    dev.lose_all_since_the_backup();

    eventually("the report is back", || {
        owner.run(&["reports", group]).out.contains("an advert")
    });
    eventually("the reason is back", || {
        author.run(&["why", group]).out.contains("adverts")
    });
    for log in [group, log] {
        let export = &dev.dir().join(log).display().to_string();
        owner.ok(&["export", log, export]);
        owner.ok(&["audit", export]);
    }
}

#[test]
fn a_moderators_pages_finish_loading_before_the_first_report_and_count_it_afterwards() {
    let dev = Dev::start();
    let (owner, reporter) = dev.members();
    let group = &owner.found_with(&[&reporter]);
    let post = &owner.post(group, "cheap watches");
    let (mut tab, place) = (Tab::open(&owner), format!("group={group}&page=members"));
    let mut shows = |count: bool| {
        let page = tab.look(&place).1;
        let link = page.split("<a ").find(|it| it.contains("page=reports"));
        let link = link.and_then(|it| it.split("</a>").next());
        !page.contains("Loading…") && link.is_some_and(|it| it.contains(">1</span>") == count)
    };
    eventually("the page is whole", || shows(false));
    reporter.ok(&["report", post, "an advert"]);
    eventually("it counts the report", || shows(true));
}

#[test]
fn a_device_that_has_not_read_the_group_can_report() {
    let mut dev = Dev::start();
    let ((owner, reporter), phone) = (dev.members(), dev.add_home("phone"));
    let group = &owner.found_with(&[&reporter]);
    let post = &owner.post(group, "cheap watches");
    crate::keys::add_device(&reporter, &phone);
    phone.ok(&["report", post, "an advert", "--group", group]);
    assert_eq!(reasons(&owner, group), ["an advert"]);
}

#[test]
fn a_report_whose_text_a_seal_withholds_is_still_listed() {
    let mut dev = Dev::start();
    let ((owner, reporter), away) = (dev.members(), dev.add_home("away"));
    let group = &owner.found_with(&[&reporter, &away]);
    owner.ok(&[
        "role",
        "create",
        group,
        "staff",
        "--permissions",
        "hide,ban",
    ]);
    owner.ok(&["role", "give", group, "staff", &away.did()]);
    let report = |text| reporter.ok(&["report", &owner.post(group, text), "an advert"]);
    report("watches");
    assert_eq!(reasons(&away, group).len(), 1);
    dev.back_up_host();
    report("pills");
    dev.kill("away");
    dev.lose_all_since_the_backup();
    eventually("both are listed in the new epoch", || {
        let listed = owner.run(&["reports", group, "--json"]);
        listed.code == 0 && {
            let listed = listed.json();
            let reasons = listed.column("reports", "reason");
            listed["stale"] == false && reasons.len() == 2 && reasons[0].is_null()
        }
    });
}
