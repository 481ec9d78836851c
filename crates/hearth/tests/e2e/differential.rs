//! The web app, `read` and `follow` say what a replay of the whole log says, however little a view holds.

use std::collections::HashMap;
use std::thread;

use hearth_core::page::Core;
use hearth_core::wire::{PostStatus, PostView};
use hearth_core::{
    Action, ChannelNo, Device, Did, EditId, Effect, Entry, Page, PageKey, PostAt, Seq,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::harness::{Cli, Dev, Fields, Tab, Writer, eventually};
use crate::lagging::Following;

const MENTION: &str = "a word with @Wren";
/// The members of one page of reactors.
const STRETCH: usize = 1024;

struct Size {
    members: usize,
    channels: usize,
    /// How many of the last channels are long and popular. Each has a tab open.
    tabs: usize,
    view_pages: Option<usize>,
}

/// Every page of a group, by all of its log.
struct Replay {
    entries: Vec<Entry>,
    pages: HashMap<PageKey, Page>,
    texts: HashMap<EditId, String>,
}

impl Replay {
    fn of(entries: Vec<Entry>, texts: HashMap<EditId, String>) -> Self {
        let mut pages = HashMap::new();
        for entry in &entries {
            for key in entry.touches() {
                let page = pages.entry(key).or_insert_with(|| Page::empty(key));
                page.apply(key, entry);
            }
        }
        Self {
            entries,
            pages,
            texts,
        }
    }

    fn core(&self) -> &Core {
        self.pages[&PageKey::Core].core().unwrap()
    }

    fn post(&self, at: PostAt) -> PostView {
        let wrapper = self.pages[&PageKey::timeline(at)].wrapper(at).unwrap();
        let mark = self
            .pages
            .get(&PageKey::marks(at))
            .and_then(|it| it.mark(at));
        let empty = Page::Reactors(Vec::new());
        PostView::new(at, wrapper, mark, self.core(), |key| {
            self.pages.get(&key).or(Some(&empty))
        })
    }

    fn posts(&self, channel: usize) -> Vec<PostView> {
        let channel = channel as ChannelNo;
        let count = self
            .pages
            .get(&PageKey::Count(channel))
            .and_then(Page::count);
        Vec::from_iter((0..count.unwrap_or(0)).map(|index| self.post(PostAt { channel, index })))
    }

    fn text(&self, post: &PostView) -> Option<&str> {
        (post.status == PostStatus::Unavailable).then(|| &*self.texts[&post.uri.post])
    }

    fn name(&self, did: &Did) -> Option<&str> {
        let name = self.pages.get(&PageKey::names(did))?.name(did);
        name.filter(|_| self.core().hides(did).is_none())
    }

    /// What stands beside a channel of which Wren has read nothing.
    fn badge(&self, channel: usize) -> String {
        let posts = self.posts(channel);
        let texts = Vec::from_iter(posts.iter().filter_map(|it| self.text(it)));
        match (
            texts.iter().filter(|it| it.ends_with(MENTION)).count(),
            texts.len(),
        ) {
            (0, 0) => String::new(),
            (0, 100..) => "99+".into(),
            (0, posts) => posts.to_string(),
            (mentions, _) => format!("@{mentions}"),
        }
    }
}

/// Fills a group, and returns the entry after which its posts begin.
fn fill(writer: &mut Writer, owner: &Device, size: &Size) -> (Replay, Seq) {
    let (mut rng, mut members, mut texts) = (StdRng::seed_from_u64(1), Vec::new(), HashMap::new());
    while members.len() < size.members {
        for _ in 0..STRETCH.min(size.members - members.len()) {
            let (member, name) = (writer.join(), format!("Maker {}", members.len()));
            writer.write(&member, Action::SetName { name });
            members.push(member);
        }
        writer.flush();
    }
    let (potter, name) = (writer.join(), "Wren Potter".into());
    writer.write(&potter, Action::SetName { name });
    writer.flush();
    let names = (1..size.channels).map(|it| format!("topic-{it}"));
    let channels =
        Vec::from_iter(names.map(|name| writer.write(owner, Action::CreateChannel { name })));
    writer.flush();
    let begins = writer.seq(*channels.last().unwrap());

    let spammers = Vec::from_iter(members.iter().skip(500).step_by(STRETCH));
    let (mut posts, mut popular) = (Vec::new(), Vec::new());
    for (left, channel) in channels.into_iter().rev().enumerate() {
        writer.channel = channel;
        for index in 0..if left < size.tabs { 200 } else { 3 } {
            let author = match rng.random_ratio(1, 10) {
                true => *spammers.choose(&mut rng).unwrap(),
                false => members.choose(&mut rng).unwrap(),
            };
            let end = match rng.random_range(0..12) {
                0 => MENTION,
                1 => "a word with @Wren Potter",
                _ => "chatter",
            };
            let text = format!("post {}: {end}", texts.len());
            let post = writer.post(author, &text, None);
            texts.insert(post, text);
            match left < size.tabs && index % 8 == 0 {
                true => popular.push(post),
                false => posts.push((author, post)),
            }
        }
        if left % 64 == 0 {
            writer.flush();
        }
    }
    writer.flush();
    for fan in members[..34].iter().chain(spammers.iter().copied()) {
        for &post in &popular {
            writer.write(
                fan,
                Action::React {
                    post,
                    emoji: "👍".into(),
                    on: true,
                },
            );
        }
    }
    for (author, post) in posts {
        match rng.random_range(0..10) {
            0 => _ = writer.write(author, Action::Retract { post }),
            1 => _ = writer.write(owner, Action::Hide { post, on: true }),
            _ => {}
        }
    }
    writer.flush();
    for member in spammers.iter().map(|it| it.author) {
        writer.write(owner, Action::BanAndHide { member });
    }
    writer.flush();
    (Replay::of(writer.log(), texts), begins)
}

/// Waits until a page has said several times in a row that it is whole, and checks it each time.
fn check_settled(mut tab: Tab, place: &str, check: impl Fn(&str)) {
    let mut in_a_row = 0;
    eventually("the page settles", || {
        let html = tab.look(place).1;
        let is_whole = !html.contains("Loading") && !html.contains("Stale");
        if is_whole {
            check(&html);
        }
        in_a_row = if is_whole { in_a_row + 1 } else { 0 };
        in_a_row == 10
    });
}

fn between<'a>(html: &'a str, start: &str, end: &str) -> Option<&'a str> {
    Some(html.split_once(start)?.1.split_once(end)?.0)
}

fn check_badges(html: &str, replay: &Replay) {
    let items = Vec::from_iter(html.split("class=\"item channel").skip(1));
    assert_eq!(items.len(), replay.core().channels.len());
    for (channel, item) in items.into_iter().enumerate() {
        let badge = between(item.split_once("</a>").unwrap().0, "class=\"count", "<");
        let badge = badge.map_or("", |it| it.split_once('>').unwrap().1);
        assert_eq!(badge, replay.badge(channel), "channel {channel}");
    }
}

fn check_timeline(html: &str, replay: &Replay, channel: usize) {
    let articles = Vec::from_iter(html.split("id=\"main-").skip(1));
    assert!(!articles.is_empty());
    for (article, post) in articles
        .iter()
        .rev()
        .zip(replay.posts(channel).iter().rev())
    {
        let article = article.split_once("</article>").unwrap().0;
        assert!(article.starts_with(&post.uri.post.to_string()));
        let text = &replay.texts[&post.uri.post];
        let stands = replay.text(post).is_some();
        assert_eq!(
            article.contains(text.split_once(':').unwrap().0),
            stands,
            "{article}"
        );
        let count = post
            .reactions
            .first()
            .filter(|_| stands)
            .map(|it| it.count.to_string());
        assert_eq!(
            between(article, "👍</bdi> ", "<"),
            count.as_deref(),
            "{article}"
        );
        if let Some((header, name)) =
            between(article, "<header", "</header>").zip(replay.name(&post.uri.owner))
        {
            assert!(header.contains(&format!(">{name}<")), "{header}");
        }
    }
}

fn check_read(reader: &Cli, group: &str, replay: &Replay, channel: usize) {
    let name = &replay.core().channels[channel].name;
    let (mut expected, mut before) = (replay.posts(channel), json!(u32::MAX));
    while !before.is_null() {
        let read = reader.fresh(&[
            "read",
            group,
            name,
            "--limit",
            "150",
            "--before",
            &before.to_string(),
        ]);
        for shown in read["posts"].as_array().unwrap().iter().rev() {
            let post = expected.pop().unwrap();
            assert_eq!(
                json!(["uri", "text", "name", "reactions"].map(|key| &shown[key])),
                json!([
                    post.uri,
                    replay.text(&post),
                    replay.name(&post.uri.owner),
                    post.reactions
                ])
            );
        }
        before = read["before"].clone();
    }
    assert!(expected.is_empty());
}

fn check_follow(reader: &Cli, group: &str, replay: &Replay, after: Seq) {
    let epoch = reader.fresh(&["channel", "list", group])["epoch"].to_string();
    let following = Following::begin(
        reader,
        &[group, "--after", &after.to_string(), "--epoch", &epoch],
    );
    for entry in replay.entries[after as usize..].rchunks(1000).rev() {
        following.until_told(entry.last().unwrap().seq);
    }
    let lines = following.lines();
    let lines = Vec::from_iter(lines.iter().filter(|it| it["event"] == "entry"));
    assert_eq!(lines.len(), replay.entries.len() - after as usize);
    let late = following
        .lines()
        .into_iter()
        .filter(|it| it["event"] == "text");
    let late =
        HashMap::<_, _>::from_iter(late.map(|it| (it["seq"].as_u64().unwrap(), it.text("text"))));
    for (line, entry) in lines.into_iter().zip(&replay.entries[after as usize..]) {
        assert_eq!(line["seq"], entry.seq);
        match &entry.effect {
            Effect::Post(posted)
                if line["text_missing"] != true || late.contains_key(&entry.seq) =>
            {
                let text = line["text"]
                    .as_str()
                    .or(late.get(&entry.seq).map(|it| &**it));
                assert_eq!(text, replay.text(&replay.post(posted.at)), "{line}");
            }
            Effect::React(it) => assert_eq!(line["subject"], json!(replay.post(it.at).uri)),
            Effect::Hide { at, .. } => assert_eq!(line["subject"], json!(replay.post(*at).uri)),
            _ => {}
        }
    }
}

fn compare(size: Size) {
    let mut dev = Dev::start();
    dev.kill("home-b");
    let (owner, _) = dev.members();
    let mut options = vec![format!("--server={}", dev.process("node-1").address)];
    options.extend(size.view_pages.map(|it| format!("--view-pages={it}")));
    let wren = dev.add_home_with("wren", &options);
    let group = &owner.found_with(&[]);
    let (mut writer, key) = (Writer::new(&dev, &owner, group), owner.root());
    dev.kill("home-a");
    let (replay, begins) = &fill(&mut writer, &key, &size);
    wren.fresh(&["group", "show", group]);
    check_follow(&wren, group, replay, *begins);
    wren.ok(&["join", group]);
    wren.ok(&["name", group, "Wren"]);
    wren.fresh(&["group", "show", group]);

    let place = format!("group={group}&page=members");
    check_settled(Tab::open(&wren), &place, |html| check_badges(html, replay));
    let busy = size.channels - size.tabs..size.channels;
    let tabs = Vec::from_iter(busy.clone().map(|channel| (channel, Tab::open(&wren))));
    thread::scope(|scope| {
        for (channel, tab) in tabs {
            let place = format!(
                "group={group}&channel={}",
                replay.core().channels[channel].id
            );
            scope.spawn(move || {
                check_settled(tab, &place, |html| check_timeline(html, replay, channel))
            });
        }
        for channel in (0..busy.start).step_by(size.channels / 20).chain(busy) {
            check_read(&wren, group, replay, channel);
        }
    });
}

#[test]
fn a_view_of_very_few_pages_says_what_a_replay_says() {
    compare(Size {
        members: 3000,
        channels: 300,
        tabs: 4,
        view_pages: Some(64),
    });
}

#[test]
#[ignore = "it takes minutes"]
fn a_view_of_the_largest_group_says_what_a_replay_says() {
    compare(Size {
        members: 60_000,
        channels: 4000,
        tabs: 10,
        view_pages: None,
    });
}
