//! Searching a group through its index, and reading one post or one thread.

use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hearth_core::Action;
use hearth_home::api::SearchPosts;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, Writer, eventually, slow_link};

fn texts(found: &Value, rows: &str) -> Vec<String> {
    let texts = found.column(rows, "text");
    Vec::from_iter(
        texts
            .iter()
            .map(|it| it.as_str().unwrap_or_default().into()),
    )
}

/// What a search finds once the group is indexed.
fn found(member: &Cli, group: &str, words: &[&str]) -> Vec<String> {
    texts(
        &member.fresh(&[&["search", group, "--all"], words].concat()),
        "posts",
    )
}

fn is_indexed(dev: &Dev, home: &str, word: &str) -> bool {
    !dev.files_holding(&format!("{home}/search"), word)
        .is_empty()
}

fn index_sizes(member: &Cli) -> Vec<u64> {
    let files = fs::read_dir(member.home.join("search"))
        .into_iter()
        .flatten()
        .flatten();
    let indexes = files.filter(|it| it.path().extension() == Some("db".as_ref()));
    Vec::from_iter(indexes.filter_map(|it| Some(it.metadata().ok()?.len())))
}

/// Pushes earlier posts out of a newcomer's view.
fn chatter(dev: &Dev, reader: &Cli, group: &str, count: usize) {
    let mut writer = Writer::new(dev, reader, group);
    let author = writer.join();
    (0..count).for_each(|number| _ = writer.post(&author, &format!("chatter {number}."), None));
    writer.flush();
}

#[test]
fn a_newcomer_finds_old_posts_by_stems_parts_of_words_authors_and_channels() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    a.ok(&["name", group, "Ada Lee"]);
    a.ok(&["channel", "create", group, "kiln"]);
    let [glazed, cafe, tokyo, russian] = [
        "I glazed the bowls",
        "Crème at the CAFÉ",
        "東京都の窯",
        "Обжиг Ёлки",
    ];
    [glazed, cafe, tokyo, russian]
        .iter()
        .for_each(|it| _ = a.post(group, it));
    a.ok(&["post", group, "kiln", "Glaze firing"]);
    let revised = &a.post(group, "meet on Tuesday");
    a.ok(&["revise", revised, "meet on Friday"]);
    chatter(&dev, &a, group, 3000);
    b.ok(&["join", group]);
    b.post(group, "my glazes");

    let cases: [(&[&str], &[&str]); 13] = [
        (&["glazing"], &["my glazes", "Glaze firing", glazed]),
        (&["laz", "in:#kiln"], &["Glaze firing"]),
        (&["glaze", "from:Ada Lee", "in:general"], &[glazed]),
        (&["glaze from:lee from:me in:kiln"], &["Glaze firing"]),
        (&["from:me"], &["my glazes"]),
        (&["cafe", "creme"], &[cafe]),
        (&["京"], &[tokyo]),
        (&["京都"], &[tokyo]),
        (&["елк"], &[russian]),
        (&["friday"], &["meet on Friday"]),
        (&["tuesday"], &[]),
        (&["\"a\" OR (b* NEAR"], &[]),
        (&["r 2999."], &["chatter 2999."]),
    ];
    for (words, expected) in cases {
        assert_eq!(found(&b, group, words), expected, "{words:?}");
    }
    let coverage = &b.fresh(&["search", group, "bowl"])["coverage"];
    assert!(
        coverage["complete"] == true && coverage["posts"] == 3007,
        "{coverage}"
    );
    assert!(
        b.fails(&["search", group, "from:nobody"])
            .contains("nobody")
    );
    assert!(
        b.fails(&["search", group, "in:nowhere"])
            .contains("nowhere")
    );
    b.fails(&["search", group, " "]);

    let (mut all, mut before) = (Vec::new(), Some(u64::MAX));
    while let Some(seq) = before {
        let page = b.fresh(&[
            "search",
            group,
            "chatter",
            "--limit=700",
            &format!("--before={seq}"),
        ]);
        all.extend(texts(&page, "posts"));
        before = page["before"].as_u64();
    }
    assert_eq!(
        all,
        Vec::from_iter((0..3000).rev().map(|it| format!("chatter {it}.")))
    );
}

#[test]
fn a_retraction_a_revision_a_hiding_a_ban_and_a_purge_take_words_from_the_results_and_the_files() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let spammer = a.housemate("spammer");
    spammer.ok(&["join", group]);
    spammer.post(group, "pot spamword");
    let words = [
        "retractedword",
        "revisedword",
        "hiddenword",
        "purgedword",
        "unheardword",
    ];
    let [retracted, revised, hidden, purged, unheard] =
        &words.map(|it| a.post(group, &format!("pot {it}")));
    let own = &b.post(group, "pot ownword");
    assert_eq!(found(&b, group, &["pot"]).len(), 7);
    assert!(words.iter().all(|it| is_indexed(&dev, "home-b", it)));

    // Nobody searches meanwhile.
    a.ok(&["retract", retracted]);
    a.ok(&["revise", revised, "pot anew"]);
    a.ok(&["hide", hidden]);
    eventually("they are erased", || {
        !words[..3].iter().any(|it| is_indexed(&dev, "home-b", it))
    });
    eventually("no file has the retracted one", || {
        dev.files_holding("home-b", words[0]).is_empty()
    });

    a.ok(&["ban", group, &spammer.did(), "--hide-posts"]);
    dev.order("node-1", &["purge", group, purged]);
    assert_eq!(
        found(&b, group, &["pot"]),
        ["pot ownword", "pot unheardword", "pot anew"]
    );
    assert!(!is_indexed(&dev, "home-b", "purgedword"));
    a.ok(&["unhide", hidden]);
    assert_eq!(found(&b, group, &["hiddenword"]), ["pot hiddenword"]);

    dev.go_offline("home-b");
    a.ok(&["retract", unheard]);
    b.queue(&["retract", own]);
    eventually("one's own needs no host", || {
        dev.files_holding("home-b", "ownword").is_empty()
    });
    // The view jumps over the retraction.
    chatter(&dev, &a, group, 12_000);
    dev.go_online("home-b");
    eventually("it is erased", || {
        dev.files_holding("home-b", "unheardword").is_empty()
    });
    assert_eq!(found(&b, group, &["pot"]), ["pot hiddenword", "pot anew"]);
    assert_eq!(found(&b, group, &["chatter 0."]).len(), 50);
}

#[test]
fn only_those_who_may_read_a_group_search_it_and_its_index_goes_with_the_last_of_them() {
    let dev = Dev::start();
    let (owner, b) = dev.members();
    let group = &owner.ok(&["group", "create", "Closed"]).text("group");
    let code = &owner
        .ok(&["invite", "create", group, "--uses", "2"])
        .text("code");
    let (mate, stranger) = (b.housemate("mate"), b.housemate("stranger"));
    [&b, &mate].iter().for_each(|it| _ = it.ok(&["join", code]));
    let uri = &owner.post(group, "secretword");
    assert_eq!(found(&b, group, &["secret"]), ["secretword"]);
    assert!(is_indexed(&dev, "home-b", "secretword"));

    let is_refused = |member: &Cli| {
        let asked: [&[&str]; 3] = [
            &["search", group, "secret"],
            &["show", uri, "--group", group],
            &["thread", uri, "--group", group],
        ];
        asked
            .iter()
            .all(|args| member.expect(1, args)["error"] == "forbidden")
    };
    assert!(is_refused(&stranger));
    owner.ok(&["ban", group, &b.did()]);
    assert!(is_refused(&b));
    assert_eq!(found(&mate, group, &["secret"]), ["secretword"]);
    owner.ok(&["remove", group, &mate.did()]);
    eventually("it is erased", || {
        index_sizes(&b).is_empty() && dev.files_holding("home-b", "secretword").is_empty()
    });
    assert!(is_refused(&mate));
}

#[test]
fn an_index_outlasts_a_restart_and_a_damaged_one_is_made_again() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "an old celadon bowl");
    chatter(&dev, &a, group, 12_000);
    a.post(group, "a new celadon jug");
    b.ok(&["join", group]);
    b.texts(group);

    // With no index and no host, the view is searched.
    dev.go_offline("home-b");
    let held = b.ok(&["search", group, "celadon"]);
    assert_eq!(texts(&held, "posts"), ["a new celadon jug"]);
    assert!(held["stale"] == true && held["coverage"]["complete"] == false);
    dev.go_online("home-b");
    eventually("it is indexed", || {
        b.fresh(&["search", group, "jug"])["coverage"]["complete"] == true
    });

    dev.go_offline("home-b");
    let held = b.ok(&["search", group, "celadon"]);
    assert!(
        held["coverage"]["posts"] == 12_002 && held["unshown"] == 1,
        "{held}"
    );

    dev.kill("home-b");
    let path = b.home.join(format!("search/{group}.db"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[..8192].fill(7);
    fs::write(&path, bytes).unwrap();
    dev.restart("home-b");
    eventually("it is discarded", || index_sizes(&b).is_empty());
    assert_eq!(
        found(&b, group, &["celadon"]),
        ["a new celadon jug", "an old celadon bowl"]
    );
}

#[test]
fn an_uncached_text_is_left_out_of_the_index_and_is_counted() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let post = |text| a.ok(&["post", group, "general", text, "--no-cache"]);
    post("pot olderword");
    assert_eq!(found(&b, group, &["unrelated"]), [""; 0]);
    post("pot newerword");
    a.post(group, "pot plainword");
    eventually("all are read", || {
        b.texts(group) == ["pot olderword", "pot newerword", "pot plainword"]
    });

    let result = b.fresh(&["search", group, "pot", "--all"]);
    assert_eq!(texts(&result, "posts").len(), 3);
    assert!(is_indexed(&dev, "home-b", "plainword"));
    for word in ["olderword", "newerword"] {
        assert!(dev.files_holding("home-b", word).is_empty(), "{word}");
    }
    let coverage = &result["coverage"];
    assert!(coverage["complete"] == false && coverage["unavailable"] == 2);
}

#[test]
fn an_index_of_the_format_that_took_uncached_texts_is_erased_at_a_start() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_online("home-b");
    a.post(group, "oldword");
    assert_eq!(found(&b, group, &["oldword"]), ["oldword"]);
    dev.terminate("home-b");
    let path = b.home.join(format!("search/{group}.db"));
    let mut bytes = fs::read(&path).unwrap();
    // This is where SQLite keeps `user_version`.
    bytes[60..64].copy_from_slice(&1_u32.to_be_bytes());
    fs::write(&path, bytes).unwrap();
    dev.restart_offline("home-b");
    eventually("it is erased", || !is_indexed(&dev, "home-b", "oldword"));
}

#[test]
fn a_stop_leaves_the_index_level_with_the_view_and_one_that_stays_behind_is_erased() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_online("home-b");
    let post = &a.post(group, "firstword");
    assert_eq!(found(&b, group, &["firstword"]), ["firstword"]);
    // No search follows this one, so it waits for the next batch.
    a.post(group, "laterword");
    assert_eq!(b.texts(group), ["firstword", "laterword"]);
    dev.terminate("home-b");
    assert!(is_indexed(&dev, "home-b", "laterword"));
    let path = b.home.join(format!("search/{group}.db"));
    let earlier = fs::read(&path).unwrap();

    dev.restart("home-b");
    a.ok(&["revise", post, "oops"]);
    assert_eq!(b.texts(group), ["oops", "laterword"]);
    dev.terminate("home-b");
    assert!(dev.files_holding("home-b", "firstword").is_empty());

    // A crash may leave it so.
    fs::write(&path, earlier).unwrap();
    dev.restart_offline("home-b");
    eventually("it is erased", || {
        dev.files_holding("home-b", "firstword").is_empty()
    });
}

#[test]
fn an_index_that_is_far_behind_its_view_is_erased_though_it_gains() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    dev.go_online("home-b");
    let post = &a.post(group, "firstword");
    assert_eq!(found(&b, group, &["firstword"]), ["firstword"]);
    dev.terminate("home-b");
    let path = b.home.join(format!("search/{group}.db"));
    let earlier = fs::read(&path).unwrap();
    fs::remove_dir_all(b.home.join("search")).unwrap();
    chatter(&dev, &a, group, 12_000);
    a.ok(&["revise", post, "oops"]);
    dev.restart("home-b");
    b.fresh(&["read", group]);
    dev.terminate("home-b");

    // A jump leaves it so too. The line is too thin for it to catch up, and wide enough for it to gain.
    fs::create_dir(b.home.join("search")).unwrap();
    fs::write(&path, earlier).unwrap();
    let (address, [_, down]) = dev.thin_link();
    down.bytes_s.store(60_000, Relaxed);
    dev.run_against("home-b", address);
    eventually("it is erased", || index_sizes(&b).is_empty());
    assert!(dev.files_holding("home-b", "firstword").is_empty());
    down.bytes_s.store(0, Relaxed);
    assert_eq!(found(&b, group, &["oops"]), ["oops"]);
}

#[test]
fn a_search_that_lacks_a_post_which_is_being_revised_or_is_withheld_says_so() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let far = slow_link(
        dev.process("node-1").address.parse().unwrap(),
        Duration::from_millis(200),
    );
    dev.reroute("home-b", far);
    let post = &a.post(group, "score");
    eventually("it is found", || found(&b, group, &["score"]) == ["score"]);
    let is_honest = || {
        let result = b.ok(&["search", group, "score"]);
        texts(&result, "posts").len() == 1
            || result["stale"] == true
            || result["unshown"] == 1
            || result["coverage"]["complete"] == false
    };
    std::thread::scope(|scope| {
        let searches = scope.spawn(|| (0..10).all(|_| is_honest()));
        for number in (0..).take_while(|_| !searches.is_finished()) {
            a.ok(&["revise", post, &format!("score {number}")]);
        }
        assert!(searches.join().unwrap());
    });

    eventually("the index is whole", || {
        b.fresh(&["search", group, "score"])["coverage"]["complete"] == true
    });
    dev.order("node-1", &["suspend", group]);
    assert!(is_honest());
}

#[test]
fn a_fresh_and_complete_search_has_every_match_up_to_its_number() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let node = dev.process("node-1").address.parse().unwrap();
    dev.reroute("home-b", slow_link(node, Duration::from_millis(200)));
    let post = || a.ok(&["post", group, "general", "an answer"])["seq"].as_u64();
    let mut saved = vec![post()];
    let search = || {
        let mut result = Value::Null;
        eventually("it is complete", || {
            result = b.fresh(&["search", group, "answer", "--limit=5"]);
            result["coverage"]["complete"] == true
        });
        result
    };
    let results = std::thread::scope(|scope| {
        let searches = scope.spawn(|| [(); 8].map(|()| search()));
        while !searches.is_finished() {
            saved.push(post());
        }
        searches.join().unwrap()
    });
    for result in results {
        let due = saved
            .iter()
            .rev()
            .filter(|it| **it <= result["seq"].as_u64());
        let shown = result.column("posts", "seq");
        assert!(
            shown.iter().map(Value::as_u64).eq(due.copied().take(5)),
            "{result}"
        );
    }
}

#[test]
fn a_new_epoch_discards_the_index_of_the_log_that_was_lost() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "pot keptword");
    dev.back_up_host();
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    writer.post(&author, "pot lostword", None);
    writer.flush();
    drop(writer);
    assert_eq!(found(&b, group, &["pot"]), ["pot lostword", "pot keptword"]);

    dev.lose_all_since_the_backup();
    eventually("it is erased", || !is_indexed(&dev, "home-b", "lostword"));
    a.fresh(&["group", "show", group]);
    dev.waive_seal(group);
    a.post(group, "pot newword");
    eventually("the new log is searched", || {
        found(&b, group, &["pot"]) == ["pot newword", "pot keptword"]
    });
}

#[test]
fn a_group_that_is_too_large_for_its_index_says_since_when_it_was_searched() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let server = format!("--server={}", dev.process("node-1").address);
    let c = dev.add_home_with("home-c", &[server, "--search-quota=1".into()]);
    let group = &a.found_with(&[]);
    a.post(group, "an old celadon bowl");
    chatter(&dev, &a, group, 8000);
    c.ok(&["join", group]);
    // The second round outgrows the index.
    for more in [0, 4000] {
        chatter(&dev, &a, group, more);
        let mut result = Value::Null;
        eventually("it is full", || {
            result = c.fresh(&["search", group, "celadon", "--all"]);
            index_sizes(&c).iter().sum::<u64>() <= 1 << 20
        });
        let coverage = &result["coverage"];
        assert!(
            texts(&result, "posts").is_empty() && coverage["complete"] == false,
            "{result}"
        );
        let (since, posts) = (
            coverage["since"].as_u64().unwrap(),
            coverage["posts"].as_u64().unwrap(),
        );
        assert!(posts > 1000, "{coverage}");
        let oldest = (8001 + more as u64 - posts).to_string();
        let oldest = &c.fresh(&["read", group, "--limit=2", "--before", &oldest])["posts"][0];
        assert!(oldest["time"].as_u64().unwrap() <= since);
        assert!(
            c.run(&["search", group, "celadon"])
                .out
                .contains("posts since")
        );
    }
}

#[test]
fn a_thread_has_the_replies_to_replies_however_far_apart_they_are() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    let root = &a.post(group, "the root");
    let mut writer = Writer::new(&dev, &a, group);
    let author = writer.join();
    let mut parent = root.parse::<hearth_core::PostUri>().unwrap().post;
    let mut replies = Vec::new();
    for text in ["first", "second", "third"] {
        let other = writer.post(&author, "elsewhere", None);
        (0..1500).for_each(|_| _ = writer.post(&author, "off the thread", Some(other)));
        parent = writer.post(&author, text, Some(parent));
        replies.push(parent);
    }
    writer.flush();
    writer.write(&author, Action::Retract { post: replies[1] });
    writer.flush();
    b.ok(&["join", group]);

    let shown = b.fresh(&["show", root]);
    assert!(
        shown["post"]["text"] == "the root" && shown["post"]["channel"] == "general",
        "{shown}"
    );
    let whole = b.fresh(&["thread", root]);
    assert_eq!(texts(&whole, "replies"), ["first", "", "third"]);
    assert!(whole["after"].is_null() && whole["replies"][1]["status"] == "retracted");
    let page = b.fresh(&["thread", root, "--limit=2"]);
    let rest = b.fresh(&["thread", root, &format!("--after={}", page["after"])]);
    assert_eq!(texts(&rest, "replies"), ["third"]);
    let misnamed = root.replace(&a.did(), &b.did());
    assert_eq!(
        b.expect(1, &["show", &misnamed, "--group", group])["error"],
        "not_found"
    );
}

/// Prints how long a newcomer takes to index and to search a group of `POSTS` posts (50,000 by default). They
/// have 3 to 30 words each, drawn by Zipf's law from 50,000.
#[test]
#[ignore = "a benchmark"]
fn speed() {
    let posts = std::env::var("POSTS").map_or(50_000, |it| it.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(1);
    let letters = b"eeeeeeettttaaaaooooiiiinnnnsssshhhrrrddllccuummwwffggyyppbvk";
    let mut word = |rank: u32| {
        String::from_iter(
            (0..2 + rank.ilog10() + rank % 4).map(|_| *letters.choose(&mut rng).unwrap() as char),
        )
    };
    let words = Vec::from_iter((1..=50_000).map(&mut word));
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[]);
    a.post(group, "the oldest celadon bowl 窯");
    let mut writer = Writer::new(&dev, &a, group);
    let authors = Vec::from_iter((0..50).map(|_| writer.join()));
    let mut text_bytes = 0;
    for number in 1..posts {
        let text = (0..rng.random_range(3..=30))
            .map(|_| &*words[50_000_f64.powf(rng.random()) as usize - 1]);
        let text = Vec::from_iter(text).join(" ");
        text_bytes += text.len();
        writer.post(authors.choose(&mut rng).unwrap(), &text, None);
        if number % 5000 == 0 {
            writer.flush();
        }
    }
    writer.flush();
    b.ok(&["join", group]);
    let api = b.api();
    let search = |query: &str| {
        let (group, query, began) = (group.clone(), query.into(), Instant::now());
        let found = api
            .call(&SearchPosts {
                group,
                query,
                before: None,
                limit: 50,
            })
            .unwrap();
        (began.elapsed(), found)
    };
    let began = Instant::now();
    while search("celadon").1.coverage.indexing {
        std::thread::sleep(Duration::from_secs(1));
    }
    let coverage = search("celadon").1.coverage;
    println!(
        "{text_bytes} bytes of text, indexed in {:?}: {:?} bytes, {coverage:?}",
        began.elapsed(),
        index_sizes(&b)
    );
    assert!(coverage.complete && coverage.posts == posts);
    let from_owner = format!("e from:{}", a.did());
    let kinds = [
        (
            "a common word",
            Vec::from_iter((0..20).map(|it| words[it + 10].clone())),
        ),
        (
            "a rare word",
            Vec::from_iter((0..20).map(|it| words[it + 40_000].clone())),
        ),
        (
            "two words",
            Vec::from_iter((0..20).map(|it| format!("{} {}", words[it + 100], words[it + 300]))),
        ),
        ("the oldest post", vec!["celadon".into(); 20]),
        ("one letter, in the oldest post", vec!["窯".into(); 20]),
        ("two letters that no post has", vec!["zq".into(); 20]),
        ("a word whose root is common", vec!["eeeing".into(); 20]),
        ("a common letter from a rare author", vec![from_owner; 20]),
    ];
    for (kind, queries) in kinds {
        let results = Vec::from_iter(queries.iter().map(|it| search(it)));
        assert!(
            results
                .iter()
                .all(|it| !it.1.as_of.stale && it.1.unshown == 0)
        );
        let mut times = Vec::from_iter(results.iter().map(|it| it.0));
        times.sort();
        let shown = results.iter().map(|it| it.1.posts.len()).sum::<usize>() / 20;
        println!(
            "{kind}: median {:.1?}, slowest {:.1?}, {shown} posts",
            times[10], times[19]
        );
    }
    let erased = &a.post(group, "a regretted tenmoku jar");
    assert_eq!(search("tenmoku").1.posts.len(), 1);
    a.ok(&["retract", erased]);
    println!(
        "a search that must first erase a post: {:.1?}",
        search("tenmoku").0
    );
}
