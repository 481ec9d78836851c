//! Tokens that are limited to reading or to one group, and the example bot that uses one.

use std::process::Command;

use serde_json::{Value, json};

use crate::harness::{Cli, Dev, Fields, agent, eventually};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A program with a token of a member's.
struct Program {
    server: String,
    token: String,
}

impl Program {
    fn of(member: &Cli, limits: &[&str]) -> Self {
        let contact = std::fs::read(member.home.join("api.json")).unwrap();
        let contact: Value = serde_json::from_slice(&contact).unwrap();
        let made = member.ok(&[&["token", "create", "bot"], limits].concat());
        Self {
            server: format!("http://{}", contact.text("address")),
            token: made.text("token"),
        }
    }

    fn call(&self, method: &str, input: impl ToString) -> (u16, Value) {
        let call = agent().post(format!("{}/api/{method}", self.server));
        let call = call.header("authorization", format!("Bearer {}", self.token));
        let call = call.config().http_status_as_error(false).build();
        let reply = call.send(input.to_string()).unwrap();
        let status = reply.status().as_u16();
        let body = reply.into_body().into_reader();
        // Of a stream, this is the first line.
        let mut values = serde_json::Deserializer::from_reader(body).into_iter();
        (status, values.next().unwrap().unwrap())
    }

    #[track_caller]
    fn ok(&self, method: &str, input: Value) -> Value {
        let (status, reply) = self.call(method, input);
        assert_eq!(status, 200, "{method}: {reply}");
        reply
    }
}

/// The names of all methods, so that a new one is tried too.
fn methods() -> Vec<String> {
    let file = std::fs::read(format!("{ROOT}/docs/openapi.json")).unwrap();
    let document: Value = serde_json::from_slice(&file).unwrap();
    let paths = document["paths"].as_object().unwrap().keys();
    paths.map(|it| it.replace("/api/", "")).collect()
}

fn say(text: &str) -> Value {
    json!({"post": {"channel": "general", "text": text}})
}

#[test]
fn a_token_that_only_reads_is_refused_every_method_that_changes_anything() {
    let dev = Dev::start();
    let (ann, _) = dev.members();
    let group = &ann.found_with(&[]);
    ann.post(group, "hello");
    let reader = Program::of(&ann, &["--read-only"]);
    let mut allowed = methods();
    allowed.retain(|method| reader.call(method, "{}").0 != 403);
    let reads = |it: &String| {
        ["find-", "get-", "list-"]
            .iter()
            .any(|verb| it.starts_with(verb))
    };
    allowed.retain(|it| !reads(it));
    assert_eq!(
        allowed,
        ["follow", "read", "search", "settle", "show-group", "whoami"]
    );
    let page = json!({"group": group, "channel": "general", "limit": 9});
    assert_eq!(reader.ok("read", page)["posts"][0]["text"], "hello");
    let limits = json!({"bot": {"read_only": true, "group": null}});
    assert_eq!(ann.ok(&["token", "list"])["limits"], limits);
}

#[test]
fn a_token_for_one_group_reaches_nothing_of_another() {
    let dev = Dev::start();
    let (ann, _) = dev.members();
    let own = &ann.found_with(&[]);
    let other = &ann.ok(&["group", "create", "Secrets"]).text("group");
    let invite = ann.ok(&["invite", "create", other]).text("code");
    let file = json!({"name": "a.txt", "type": "text/plain", "bytes": {"$bytes": "aGk"}});
    let change = json!({"post": {"channel": "general", "text": "secret", "files": [file]}});
    let made = Program::of(&ann, &[]).ok(
        "write",
        json!({"group": other, "change": change, "once": "key"}),
    );
    let (post, edit) = (&made["edits"][0]["uri"], &made["edits"][0]["id"]);
    ann.ok(&["flush"]);

    let bot = Program::of(&ann, &["--group", "Saltmarsh Makers"]);
    let refused = |method: &str, input: String| {
        let (status, reply) = bot.call(method, &input);
        let is_told = reply.to_string().contains(other);
        assert!(status == 403 && !is_told, "{method} {input}: {reply}");
    };
    for method in methods() {
        for group in [other, "Secrets"] {
            refused(&method, json!({"group": group}).to_string());
        }
    }
    let profile = json!({"name": "More", "about": "", "public": false, "open": false});
    for (method, input) in [
        ("list-groups", json!({})),
        ("list-outbox", json!({})),
        ("get-post", json!({"post": post})),
        ("get-thread", json!({"post": post, "group": own})),
        (
            "get-attachment",
            json!({"post": post, "group": own, "file": 0}),
        ),
        ("settle", json!({"edits": [edit], "wait_ms": 0})),
        ("resend", json!({"edit": edit})),
        ("write", json!({"change": {"retract": {"post": post}}})),
        (
            "write",
            json!({"group": own, "change": {"retract": {"post": post}}}),
        ),
        (
            "write",
            json!({"group": own, "change": {"abandon": {"edit": edit}}}),
        ),
        (
            "write",
            json!({"group": own, "change": {"found": {"profile": profile}}}),
        ),
        ("write", json!({"group": invite, "change": {"join": {}}})),
    ] {
        refused(method, input.to_string());
    }
    refused(
        "show-group",
        format!(r#"{{"group": "{own}", "group": "{other}"}}"#),
    );
    assert_eq!(bot.call("show-group", json!([other])).0, 400);
    assert_eq!(ann.texts(other), ["secret"]);

    let write =
        || bot.ok("write", json!({"change": say("mine"), "once": "key"}))["edits"][0].take();
    let (first, again) = (write(), write());
    assert_eq!((&first["group"], &first["id"]), (&json!(own), &again["id"]));
    let settled = bot.ok(
        "settle",
        json!({"edits": [first["id"]], "wait_ms": 600_000}),
    );
    assert_eq!(settled["edits"][0]["status"], "saved");
    assert_eq!(
        bot.ok("get-post", json!({"post": first["uri"]}))["post"]["text"],
        "mine"
    );
    assert_eq!(&bot.ok("follow", json!({})).text("group"), own);
    bot.ok(
        "write",
        json!({"change": {"retract": {"post": first["uri"]}}}),
    );
}

#[test]
fn a_token_for_one_group_covers_its_private_channels_and_none_is_made_for_a_channel() {
    let dev = Dev::start();
    let (ann, _) = dev.members();
    let group = &ann.found_with(&[]);
    let bot = Program::of(&ann, &["--group", group]);
    let save = |change: Value| {
        let edit = bot.ok("write", json!({"change": change}))["edits"][0].take();
        let settle = json!({"edits": [edit["id"]], "wait_ms": 600_000});
        assert_eq!(bot.ok("settle", settle)["edits"][0]["status"], "saved");
        edit
    };
    save(json!({"create_role": {"spec": {"name": "staff", "rank": 1, "permissions": []}}}));
    save(json!({"create_channel": {"name": "office", "role": "staff"}}));
    let post = save(json!({"post": {"channel": "office", "text": "hello"}}));
    save(json!({"retract": {"post": post["uri"]}}));
    let refusal = ann.fails(&["token", "create", "other", "--group", &post.text("group")]);
    assert!(refusal.contains("one channel"), "{refusal}");
}

#[test]
fn the_example_bot_replies_and_welcomes() {
    let mut dev = Dev::start();
    let (ann, bob) = dev.members();
    let group = &ann.found_with(&[]);
    let greeter = ann.housemate("greeter");
    greeter.ok(&["join", group]);
    let bot = Program::of(&greeter, &["--group", group]);
    let mut python = Command::new("python3");
    python.arg(format!("{ROOT}/examples/python/bot.py"));
    python
        .args([&bot.server, group])
        .env("HEARTH_TOKEN", &bot.token);
    dev.keep_running("bot", &mut python);

    // It hears only what is posted once it has begun to follow.
    let has = |text: &str| ann.texts(group).iter().any(|it| it == text);
    eventually("it replies", || {
        ann.post(group, "!ping");
        has("pong")
    });
    bob.ok(&["join", group]);
    eventually("it welcomes", || has("Welcome!"));
}

#[test]
fn what_a_token_posts_is_marked_as_a_bots_for_every_reader_and_stays_so() {
    let dev = Dev::start();
    let (ann, bob) = dev.members();
    let group = &ann.found_with(&[&bob]);
    let program = Program::of(&ann, &["--group", group]);
    let post = json!({"channel": "general", "text": "beep", "bot": false});
    let written = program.ok("write", json!({"change": {"post": post}}));
    ann.ok(&["revise", &written["edits"][0].text("uri"), "boop"]);
    ann.ok(&["post", group, "general", "by a script", "--bot"]);
    ann.post(group, "by hand, about a bot");

    let read = bob.fresh(&["read", group]);
    assert_eq!(read.column("posts", "text")[0], "boop");
    let posts = read["posts"].as_array().unwrap().iter();
    assert!(posts.map(|it| it["bot"] == true).eq([true, true, false]));
    assert_eq!(
        bob.run(&["read", group]).out.matches(", by a bot").count(),
        2
    );
    let after = (read["posts"][1]["seq"].as_u64().unwrap() - 1).into();
    let lines = crate::bots::catch_up(&bob, group, &after);
    let entries = lines.iter().filter(|it| it["event"] == "entry");
    assert!(entries.map(|it| it["bot"] == true).eq([true, false]));
}

#[test]
fn a_token_for_one_group_repeats_its_reply_while_the_host_is_away() {
    let mut dev = Dev::start();
    let (owner, bot) = dev.members();
    let group = &owner.found_with(&[]);
    let question = owner.post(group, "a question");
    // So that the question is not among the posts that a new view holds.
    owner.queue_posts(group, 300);
    eventually("all are saved", || owner.run(&["flush"]).code == 0);
    bot.ok(&["join", group]);
    let program = Program::of(&bot, &["--group", group]);
    let reply = json!({"post": {"channel": "general", "text": "an answer", "parent": question}});
    let write = |once: &str| program.call("write", json!({"change": reply, "once": once}));
    eventually("it is written", || write("first").0 == 200);
    let first = write("first").1;
    crate::harness::NODES.iter().for_each(|it| dev.kill(it));
    assert_eq!(write("first").1["edits"][0]["id"], first["edits"][0]["id"]);
    assert_ne!(write("second").0, 403);
}

#[test]
fn no_once_of_another_program_meets_that_of_a_token_for_one_group() {
    let dev = Dev::start();
    let (ann, _) = dev.members();
    let group = &ann.found_with(&[]);
    let write = |program: &Program, once: &str, text| {
        let input = json!({"group": group, "once": once, "change": say(text)});
        program.ok("write", input)["edits"][0].text("id")
    };
    write(&Program::of(&ann, &[]), &format!("{group} today"), "rain");
    ann.ok(&["token", "revoke", "bot"]);
    let rota = Program::of(&ann, &["--group", group]);
    let first = write(&rota, "today", "Bob cooks");
    assert_eq!(write(&rota, "today", "Bob cooks"), first);
    ann.ok(&["flush"]);
    assert_eq!(ann.texts(group), ["rain", "Bob cooks"]);
}
