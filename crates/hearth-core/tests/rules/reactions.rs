//! Reactions that read the same, and moderating reactions.

use hearth_core::page::Reactor;
use hearth_core::wire::PostView;
use hearth_core::{Action, EditId, Page, PageKey, PostAt, Reason, limits};

use crate::stage::*;

const FIRST: PostAt = PostAt {
    channel: 0,
    index: 0,
};

fn give(post: EditId, emoji: &str, on: bool) -> Action {
    Action::React {
        post,
        emoji: emoji.into(),
        on,
    }
}

fn clear(post: EditId, emoji: &str) -> Action {
    Action::ClearReaction {
        post,
        emoji: emoji.into(),
    }
}

/// The reactions that the first post shows.
fn shown(s: &Stage) -> Vec<String> {
    let pages = &s.ledger.pages;
    let wrapper = pages[&PageKey::timeline(FIRST)].wrapper(FIRST).unwrap();
    let post = PostView::new(
        FIRST,
        wrapper,
        pages[&PageKey::marks(FIRST)].mark(FIRST),
        s.core(),
        |key| pages.get(&key),
    );
    (post
        .reactions
        .iter()
        .map(|it| format!("{} {}", it.emoji, it.count)))
    .collect()
}

fn fill(s: &mut Stage, post: EditId, name: &str) {
    for shop in shown(s).len()..limits::EMOJIS {
        s.save(name, give(post, &format!("{name}{shop}.example"), true));
    }
    s.reject("owner", give(post, "🎉", true), Reason::LimitReached, None);
}

#[test]
fn reactions_that_read_the_same_are_one() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save("ann", give(post, "❤\u{fe0f}", true));
    s.save("bob", give(post, "❤", true));
    s.reject("ann", give(post, "❤", true), Reason::NoChange, None);
    assert_eq!(shown(&s), ["❤\u{fe0f} 2"]);
    s.save("ann", give(post, "❤", false));
    assert_eq!(shown(&s), ["❤\u{fe0f} 1"]);
}

#[test]
fn spellings_that_version_1_kept_apart_are_shown_taken_back_and_cleared_as_one() {
    let mut s = Stage::under(1);
    let post = s.save("ann", s.post());
    for (name, emoji) in [
        ("ann", "é"),
        ("ann", "e\u{301}"),
        ("bob", "e\u{301}"),
        ("mod", "É"),
    ] {
        s.save(name, give(post, emoji, true));
    }
    assert_eq!(s.mark(post).reactions.len(), 3);
    s.reject("mod", clear(post, "é"), Reason::NotPermitted, None);
    s.rules = 2;
    assert_eq!(shown(&s), ["é 3"]);
    s.reject("bob", give(post, "é", true), Reason::NoChange, None);
    s.save("bob", give(post, "é", false));
    assert_eq!(shown(&s), ["é 2"]);
    s.save("mod", clear(post, "é"));
    assert_eq!(s.mark(post).reactions[..], []);
}

#[test]
fn a_hiding_ban_takes_reactions_away_and_frees_their_room_until_it_is_lifted() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    s.save("ann", react(post, true));
    s.save("bob", react(post, true));
    fill(&mut s, post, "bob");
    s.save("mod", Action::BanAndHide { member: did("bob") });
    assert_eq!(shown(&s), ["👍 1"]);
    fill(&mut s, post, "ann");
    s.reject(
        "mod",
        give(post, "bob1.example", true),
        Reason::LimitReached,
        None,
    );
    s.save(
        "mod",
        Action::Ban {
            member: did("bob"),
            on: false,
        },
    );
    assert_eq!(s.mark(post).reactions.len(), 63);
    assert_eq!((shown(&s).len(), &*shown(&s)[0]), (limits::EMOJIS, "👍 2"));
    assert_eq!(shown(&s)[31], "bob31.example 1");
    s.save("mod", give(post, "ann31.example", true));
    assert_eq!(shown(&s)[30..], ["bob30.example 1", "ann31.example 2"]);
}

#[test]
fn a_hiding_ban_of_version_1_can_be_given_again_to_take_reactions_away() {
    let mut s = Stage::under(1);
    let post = s.save("ann", s.post());
    s.save("bob", react(post, true));
    let ban = Action::BanAndHide { member: did("bob") };
    s.save("mod", ban.clone());
    let first = s.head();
    s.reject("mod", ban.clone(), Reason::NoChange, first);
    s.rules = 2;
    s.save("mod", ban.clone());
    assert_eq!(shown(&s), [""; 0]);
    s.reject("mod", ban, Reason::NoChange, first);
}

#[test]
fn a_moderator_clears_a_reaction_however_many_gave_it() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    let fans: Vec<_> = (0..34).map(|fan| format!("fan{fan}")).collect();
    for fan in &fans {
        s.save(fan, JOIN);
        s.save(fan, give(post, "spam", true));
        s.save(fan, react(post, true));
    }
    s.reject("ann", clear(post, "spam"), Reason::NotPermitted, None);
    s.save("mod", clear(post, "SPAM"));
    assert!(s.ledger.entries.last().unwrap().is_audited());
    assert_eq!(shown(&s), ["👍 34"]);
    let reactors: &Page = &s.ledger.pages[&PageKey::reactors(FIRST, 0)];
    assert!(reactors.reactors().iter().map(|it| &it.emoji).eq(["👍"; 2]));
    s.reject("mod", clear(post, "spam"), Reason::NoChange, None);

    s.save("mod", Action::Hide { post, on: true });
    s.reject("mod", clear(post, "👍"), Reason::Hidden, s.head());
}

#[test]
fn a_hiding_ban_reaches_givers_who_are_not_listed_beside_the_count() {
    [2, 3, 4].into_iter().for_each(ban_givers_one_by_one);
}

fn ban_givers_one_by_one(rules: u16) {
    let mut s = Stage::under(rules);
    let post = s.save("ann", s.post());
    let fans: Vec<_> = (0..34).map(|fan| format!("fan{fan}")).collect();
    for fan in &fans {
        s.save(fan, JOIN);
        s.save(fan, give(post, "spam", true));
    }
    fill(&mut s, post, "bob");
    for (left, fan) in fans.iter().enumerate().rev() {
        s.reject("owner", give(post, "🎉", true), Reason::LimitReached, None);
        assert_eq!(shown(&s)[0], format!("spam {}", left + 1));
        s.save("mod", Action::BanAndHide { member: did(fan) });
    }
    assert_eq!(shown(&s).len(), limits::EMOJIS - 1);
    s.save("owner", give(post, "🎉", true));
}

/// A post whose first reaction has 34 givers, of whom all but the last are hidden, as is another
/// member. So only a reactors page tells that it shows. The rest of the post's room is taken.
fn raided(rules: u16) -> (Stage, EditId) {
    let mut s = Stage::under(rules);
    let post = s.save("ann", s.post());
    let fans: Vec<_> = (0..35).map(|fan| format!("fan{fan}")).collect();
    fans.iter().for_each(|fan| _ = s.save(fan, JOIN));
    (fans[..34].iter()).for_each(|fan| _ = s.save(fan, give(post, "spam", true)));
    fill(&mut s, post, "bob");
    for fan in fans.iter().filter(|fan| *fan != "fan33") {
        s.save("mod", Action::BanAndHide { member: did(fan) });
    }
    assert_eq!(shown(&s)[0], "spam 1");
    (s, post)
}

#[test]
fn the_room_for_a_reaction_is_judged_without_the_rows_of_a_raid() {
    let (mut s, post) = raided(3);
    s.reject("ann", give(post, "🎉", true), Reason::LimitReached, None);
    s.rules = 4;
    s.save("ann", give(post, "🎉", true));
    s.reject("ann", give(post, "🔥", true), Reason::LimitReached, None);
    assert_eq!(shown(&s).len(), limits::EMOJIS);
    s.reject("ann", give(post, "spam", true), Reason::LimitReached, None);
    s.rules = 3;
    s.save("ann", give(post, "spam", true));
}

#[test]
fn a_reaction_whose_count_needs_a_missing_page_is_left_out() {
    let (mut s, _) = raided(4);
    s.ledger.pages.remove(&PageKey::reactors(FIRST, 0));
    assert_eq!((shown(&s).len(), &*shown(&s)[0]), (31, "bob1.example 1"));
}

#[test]
fn a_reactors_page_has_a_bounded_number_of_rows() {
    let (mut s, post) = raided(4);
    let Some(Page::Reactors(rows)) = s.ledger.pages.get_mut(&PageKey::reactors(FIRST, 0)) else {
        panic!("two givers are not listed");
    };
    let filler = (rows.len()..limits::PAGE_REACTORS).map(|row| Reactor {
        member: 1000,
        emoji: format!("{row:05}"),
    });
    rows.extend(filler);
    s.reject("ann", give(post, "spam", true), Reason::LimitReached, None);
    s.rules = 3;
    s.save("ann", give(post, "spam", true));
}
