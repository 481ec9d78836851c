//! What a program that mirrors a group needs of its personal server.

use std::io::{BufRead, BufReader};

use hearth_home::api::{Follow, NewEntry, Update};
use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, agent, post};

/// The lines of `follow --after`, until it says that it has caught up.
pub(crate) fn catch_up(bot: &Cli, group: &str, after: &Value) -> Vec<Value> {
    let args = ["follow", group, "--json", "--after", &after.to_string()];
    let mut follower = bot.command(&args).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let lines = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let lines = lines.take_while(|it| it["stale"] != false).collect();
    follower.kill().unwrap();
    follower.wait().unwrap();
    lines
}

#[test]
fn a_bot_that_resumes_gets_each_missed_entry_with_its_post_and_no_withdrawn_text() {
    let mut dev = Dev::start();
    let (ann, _) = dev.members();
    let group = &ann.found_with(&[]);
    let copied = &ann.post(group, "copied");
    let handled = &ann.fresh(&["read", group])["seq"];
    let [regret, spam] = &["regret", "spam"].map(|text| ann.post(group, text));
    for args in [
        &["react", copied, "👍"][..],
        &["pin", copied],
        &["unpin", copied],
        &["hide", spam],
        &["retract", regret],
    ] {
        ann.ok(args);
    }
    let texts = ann.queue_posts(group, 1100);
    ann.ok(&["flush"]);

    let lines = catch_up(&dev.add_home("bot"), group, handled);
    let entries = Vec::from_iter(lines.iter().filter(|it| it["event"] == "entry"));
    let numbers = (handled.as_u64().unwrap() + 1..).take(7 + texts.len());
    assert!(
        entries
            .iter()
            .map(|it| it["seq"].as_u64().unwrap())
            .eq(numbers)
    );
    let subjects = Vec::from_iter(entries.iter().filter_map(|it| it["subject"].as_str()));
    assert_eq!(subjects, [copied, copied, copied, spam]);
    assert_eq!(&entries[6].text("uri"), regret);
    let mut told = Vec::from_iter(lines.iter().filter(|it| it["text"].is_string()));
    told.sort_by_key(|it| it["seq"].as_u64());
    assert_eq!(Vec::from_iter(told.iter().map(|it| it.text("text"))), texts);

    let refusal = ann.fails(&["follow", group, "--after", "5000"]);
    assert!(refusal.contains("of epoch 1"), "{refusal}");
}

/// A stream from the group's start that tells no text late, once it has begun.
fn resume(bot: &Cli, group: &str) -> impl Iterator<Item = Update> + use<> {
    let request: Follow = serde_json::from_value(json!({"group": group, "after": 0})).unwrap();
    let mut updates = bot.api().follow(&request).unwrap();
    updates.next();
    updates.map(|it| it.unwrap().update)
}

fn as_post(update: Update) -> Option<Box<NewEntry>> {
    match update {
        Update::Entry(entry) if entry.uri.is_some() => Some(entry),
        _ => None,
    }
}

#[test]
fn a_slow_bot_that_resumes_in_a_busy_group_gets_more_texts_than_a_view_holds() {
    let mut dev = Dev::start();
    let (ann, _) = dev.members();
    let (group, api) = (&ann.found_with(&[]), ann.api());
    let texts = Vec::from_iter((0..500).map(|n| format!("{n} {}", "x".repeat(60_000))));
    for text in &texts {
        api.call(&post(group, text)).unwrap();
    }
    ann.ok(&["flush"]);

    let updates = resume(&dev.add_home("bot"), group);
    // Each is a frame of its own, and they pile up behind the bot.
    (0..160).for_each(|_| drop(ann.post(group, "live")));
    let told = updates.filter_map(as_post).take(texts.len()).zip(&texts);
    let whole = told.filter(|(told, text)| told.text.as_ref() == Some(text));
    assert_eq!(whole.count(), texts.len());
}

#[test]
fn a_bot_is_told_of_each_text_that_is_left_out_since_nobody_knows_if_it_stands() {
    let mut dev = Dev::start();
    let (ann, _) = dev.members();
    let (group, bot) = (&ann.found_with(&[]), dev.add_home("bot"));
    ann.queue_posts(group, 3);
    ann.ok(&["flush"]);
    assert_eq!(bot.texts(group).len(), 3);
    let mut updates = resume(&bot, group);
    assert!(updates.find_map(as_post).unwrap().text.is_some());

    // The other two have been sent, and the server's list of withdrawals goes with the group.
    bot.ok(&["group", "forget", group]);
    std::thread::sleep(std::time::Duration::from_millis(250));
    let rest = Vec::from_iter(updates);
    let is_skip = |it: &&Update| matches!(it, Update::Skipped { .. });
    assert_eq!(rest.iter().filter(is_skip).count(), 1);
    let posts = rest.into_iter().filter_map(as_post);
    let told = Vec::from_iter(posts.map(|it| (it.text, it.text_missing)));
    assert_eq!(told, [(None, true), (None, true)]);
}

#[test]
fn the_local_api_refuses_a_field_that_it_does_not_know() {
    let mut dev = Dev::empty();
    let ann = dev.add_home("ann");
    let contact = std::fs::read(ann.home.join("api.json")).unwrap();
    let contact: Value = serde_json::from_slice(&contact).unwrap();
    let call = |method: &str, input: Value| {
        let call = agent().post(format!("http://{}/api/{method}", contact.text("address")));
        let call = call.header("authorization", format!("Bearer {}", contact.text("token")));
        let call = call.config().http_status_as_error(false).build();
        let reply = call.send(input.to_string()).unwrap();
        (
            reply.status().as_u16(),
            reply.into_body().read_to_string().unwrap(),
        )
    };
    assert_eq!(call("whoami", json!({})).0, 200);
    let me = ann.ok(&["whoami"]);
    let member = json!({"kind": "member", "v": 1, "did": me["did"]});
    let device =
        json!({"kind": "device", "key": me["device"], "name": "", "revoked": false, "as": "bob"});
    let profile = json!({"name": "Cats", "about": "", "public": false, "open": false, "as": "bob"});
    let found = json!({"change": {"found": {"profile": profile}}});
    for (method, input) in [
        ("whoami", json!({"as": "bob"})),
        ("weigh", json!({"requests": [found]})),
        ("import", json!({"items": [member, device]})),
        ("import", json!({"items": [{"kind": "end", "as": "bob"}]})),
    ] {
        let (status, refusal) = call(method, input);
        assert!(
            status == 400 && refusal.contains("field `") && refusal.contains("as`"),
            "{method}: {refusal}"
        );
    }
}

#[test]
fn a_bots_token_is_told_an_unknown_method_from_one_that_it_may_not_call() {
    let mut dev = Dev::empty();
    let ann = dev.add_home("ann");
    let request = hearth_home::api::CreateToken {
        name: "bot".into(),
        ..Default::default()
    };
    let token = ann.api().call(&request).unwrap().token;
    let contact = std::fs::read(ann.home.join("api.json")).unwrap();
    let address = serde_json::from_slice::<Value>(&contact)
        .unwrap()
        .text("address");
    let status = |method: &str| {
        let call = agent().post(format!("http://{address}/api/{method}"));
        let call = call.header("authorization", format!("Bearer {token}"));
        let call = call.config().http_status_as_error(false).build();
        call.send("{}").unwrap().status().as_u16()
    };
    assert_eq!(
        ["whoami", "create-token", "who-am-i"].map(status),
        [200, 403, 404]
    );
}

#[test]
fn an_entry_names_its_kind_author_channel_and_parent_in_plain_fields() {
    let mut dev = Dev::start();
    let (ann, bob) = dev.members();
    let group = &ann.found_with(&[]);
    let question = &ann.post(group, "question");
    let handled = &ann.fresh(&["read", group])["seq"];
    bob.ok(&["join", group]);
    let answer = bob
        .ok(&["post", group, "general", "answer", "--reply-to", question])
        .text("uri");
    bob.ok(&["react", question, "👍"]);
    bob.ok(&["retract", &answer]);
    bob.ok(&["leave", group]);

    let lines = catch_up(&dev.add_home("bot"), group, handled);
    let fields = ["kind", "channel", "parent", "subject", "emoji", "member"];
    let entries = Vec::from_iter(lines.iter().filter(|it| it["event"] == "entry"));
    let told = entries
        .iter()
        .map(|it| fields.map(|field| it[field].as_str().unwrap_or("")));
    let did = &*bob.did();
    let expected = [
        ["join", "", "", "", "", did],
        ["post", "general", question, "", "", ""],
        ["react", "general", "", question, "👍", ""],
        ["retract", "general", "", "", "", ""],
        ["leave", "", "", "", "", did],
    ];
    assert_eq!(Vec::from_iter(told), expected);
    assert!(entries.iter().all(|it| it["author"] == did));
    let channels = &ann.ok(&["group", "show", group])["channels"];
    assert_eq!(entries[1]["channel_id"], channels[0]["id"]);
}
