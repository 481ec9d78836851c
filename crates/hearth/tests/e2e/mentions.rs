//! The counts of unread posts and mentions in the web app, where a view holds only part of a channel.

use hearth_core::Action;
use hearth_home::api::ListUnread;

use crate::harness::{Cli, Dev, Fields, Tab, Writer, eventually};

/// A tab at the group's list of members, which reads no post.
fn watching(member: &Cli, group: &str) -> impl FnMut(usize) + use<> {
    let (mut tab, place) = (Tab::open(member), format!("group={group}&page=members"));
    tab.look(&place);
    move |count| {
        let begins = format!("({count}) ");
        eventually(&begins, || tab.look(&place).0.starts_with(&begins));
    }
}

#[test]
fn a_reply_to_a_post_whose_page_is_not_held_is_a_mention() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    let question = a.ok(&["post", group, "general", "a question"]).text("id");
    let mut writer = Writer::new(&dev, &a, group);
    let bob = writer.join();
    (0..1000).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    let phone = dev.add_paired(&a, "phone");
    phone.fresh(&["read", group, "--limit", "1"]);
    Tab::open(&phone).look(&format!("group={group}&from=end"));
    let mut expect = watching(&phone, group);
    writer.post(&bob, "the answer", Some(question.parse().unwrap()));
    writer.flush();
    expect(1);
}

#[test]
fn no_flood_of_posts_makes_an_open_page_miss_or_forget_a_mention() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    a.ok(&["name", group, "Ann"]);
    let mut writer = Writer::new(&dev, &a, group);
    let (bob, mut expect) = (writer.join(), watching(&a, group));
    let mut mention_before = |posts: usize, text: &str| {
        writer.post(&bob, "a word with @Ann", None);
        writer.flush();
        (0..posts).for_each(|_| _ = writer.post(&bob, text, None));
        writer.flush();
        a.fresh(&["group", "show", group]);
    };
    mention_before(0, "");
    expect(1);
    // More come between two renderings than a new page looks at.
    mention_before(2500, "chatter");
    expect(2);
    // The view lets go of all three texts, one of which has not been looked through.
    mention_before(160, &"x ".repeat(30_000));
    expect(3);
}

#[test]
fn a_long_raid_that_is_hidden_is_not_unread() {
    assert_one_is_unread_behind(2100);
}

#[test]
fn nor_is_one_of_more_pages_than_are_asked_for_at_once() {
    assert_one_is_unread_behind(14_000);
}

fn assert_one_is_unread_behind(hidden_posts: usize) {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    let mut writer = Writer::new(&dev, &a, group);
    let (bob, raider) = (writer.join(), writer.join());
    writer.post(&bob, "worth reading", None);
    writer.flush();
    (0..hidden_posts).for_each(|_| _ = writer.post(&raider, "spam", None));
    writer.flush();
    a.ok(&["ban", group, raider.author.as_str(), "--hide-posts"]);
    let (mut tab, place) = (Tab::open(&a), format!("group={group}&page=members"));
    let badge = r#"<bdi>general</bdi></span><span class="count">1<"#;
    eventually("one is unread", || tab.look(&place).1.contains(badge));
}

#[test]
fn a_new_page_finds_a_mention_whose_text_the_view_does_not_hold() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    a.ok(&["name", group, "Ann"]);
    let mut writer = Writer::new(&dev, &a, group);
    let bob = writer.join();
    writer.post(&bob, "a word with @Ann", None);
    (0..300).for_each(|_| _ = writer.post(&bob, "chatter", None));
    writer.flush();
    watching(&dev.add_paired(&a, "phone"), group)(1);
}

#[test]
fn many_posts_of_ones_own_leave_no_later_post_unread() {
    let mut dev = Dev::start();
    let (a, b) = (dev.add_home("ann"), dev.members().1);
    let group = &a.found_with(&[&b]);
    a.queue_posts(group, 30);
    a.ok(&["flush"]);
    b.post(group, "an answer");
    a.texts(group);
    let (mut tab, place) = (Tab::open(&a), format!("group={group}"));
    eventually("it is shown", || tab.look(&place).1.contains("an answer"));
    // The browser reads on from this post, and so needs to show no other.
    assert!(tab.look(&place).1.contains("data-unread=\"30\""));
    let channel = a.fresh(&["group", "show", group])["channels"][0].text("id");
    let (_, page) = tab.look(&format!("{place}&channel={channel}&read=31"));
    assert!(!page.contains("First unread"));
}

#[test]
fn a_late_channel_has_its_marks_and_a_late_members_longer_name_is_no_mention() {
    let mut dev = Dev::start();
    let a = dev.add_home("ann");
    let group = &a.found_with(&[]);
    a.ok(&["name", group, "Wren"]);
    let (mut writer, owner) = (Writer::new(&dev, &a, group), a.root());
    let members = Vec::from_iter((0..200).map(|_| writer.join()));
    writer.flush();
    let (potter, name) = (writer.join(), "Wren Potter".into());
    writer.write(&potter, Action::SetName { name });
    for text in ["@Wren Potter, hello", "@Wren, hello"] {
        writer.post(&members[0], text, None);
    }
    for name in (0..260).map(|it| format!("topic-{it}")) {
        writer.channel = writer.write(&owner, Action::CreateChannel { name });
    }
    writer.flush();
    let mut expect = watching(&dev.add_paired(&a, "phone"), group);
    expect(1);
    writer.post(&members[0], "@Wren, over here", None);
    writer.flush();
    expect(2);
}

#[test]
fn a_fresh_count_of_unread_posts_is_that_of_its_number() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let mut writer = Writer::new(&dev, &a, group);
    let (author, mut changes) = (writer.join(), Vec::new());
    let request = ListUnread {
        group: group.clone(),
    };
    let answers = std::thread::scope(|scope| {
        let asking = scope.spawn(|| {
            let api = b.api();
            let answers = std::iter::repeat_with(|| api.call(&request).unwrap());
            Vec::from_iter(answers.filter(|it| !it.as_of.stale).take(300))
        });
        while !asking.is_finished() {
            let post = writer.post(&author, "hello", None);
            writer.flush();
            changes.extend([
                (post, 1),
                (writer.write(&author, Action::Retract { post }), -1),
            ]);
            writer.flush();
        }
        asking.join().unwrap()
    });
    for answer in answers {
        let made = (changes.iter()).filter(|it| writer.seq(it.0) <= answer.as_of.seq);
        let due: i64 = made.map(|it| it.1).sum();
        assert_eq!(i64::from(answer.channels[0].posts), due, "{answer:?}");
    }
}

#[test]
fn what_comes_while_a_browser_sleeps_stays_unread() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    a.post(group, "a question");
    let (mut tab, place) = (Tab::open(&a), format!("group={group}"));
    eventually("it is shown", || {
        let (_, page) = tab.look(&place);
        page.contains("a question") && !page.contains("Stale.")
    });
    // The sleep is the trigger, and a longer one does as well.
    std::thread::sleep(std::time::Duration::from_secs(5));
    b.post(group, "an answer");
    assert_eq!(a.texts(group), ["a question", "an answer"]);
    assert!(tab.look(&place).1.contains("data-unread=\"1\""));
}
