//! An edit that returns has its effect, though whoever made room for it is not back yet.

use hearth_core::*;

use crate::losses::Host;
use crate::stage::key;

fn react(post: EditId, number: usize, on: bool) -> Action {
    let emoji = format!("e{number}");
    Action::React { post, emoji, on }
}

/// Fills up one kind of room. Returns an edit that frees a place, and one that takes it.
fn fill(host: &mut Host, kind: &str) -> [Action; 2] {
    let post = host.keep("ann", host.post()).written.id;
    match kind {
        "reaction" => {
            (0..limits::EMOJIS).for_each(|it| _ = host.keep("owner", react(post, it, true)));
            [react(post, 0, false), react(post, limits::EMOJIS, true)]
        }
        "pin" => {
            let list = String::from("best");
            let pin = |post| Action::Pin {
                list: list.clone(),
                post,
                below: None,
            };
            let mut next = post;
            for _ in 0..limits::PINS {
                host.keep("owner", pin(next));
                next = host.keep("ann", host.post()).written.id;
            }
            [
                Action::Unpin {
                    list: list.clone(),
                    post,
                },
                pin(next),
            ]
        }
        _ => {
            let (key, lasts) = (key("secret").public(), Some(3_600_000));
            let create = Action::CreateInvite {
                key,
                uses: 1,
                expires: 0,
                lasts,
            };
            (1..limits::INVITES).for_each(|_| _ = host.keep("owner", create.clone()));
            let invite = host.keep("owner", create.clone()).written.id;
            [Action::RevokeInvite { invite }, create]
        }
    }
}

#[test]
fn an_edit_has_its_effect_before_the_one_that_made_room_for_it_is_back() {
    for (kind, rules) in ["reaction", "pin", "invite"]
        .into_iter()
        .flat_map(|it| [(it, 5), (it, 6)])
    {
        let mut host = Host::under(rules);
        let [frees, takes] = fill(&mut host, kind);
        host.back_up();
        let (mut freeing, mut taking) = (host.keep("owner", frees), host.keep("mod", takes));
        host.restore();
        assert_eq!(host.take_back(&mut taking), rules == 6, "{kind}");
        assert!(host.take_back(&mut freeing));
    }
}

#[test]
fn a_reaction_waits_where_its_page_would_grow_too_large() {
    let mut host = Host::new();
    let post = host.keep("ann", host.post()).written.id;
    host.back_up();
    let both = |number| [true, false].map(|on| host.keep("bob", react(post, number, on)));
    let mut lost = Vec::from_iter((0..=2 * limits::HELD_EMOJIS).map(both));
    host.restore();
    let ([last, _], earlier) = lost.split_last_mut().unwrap();
    assert!(earlier.iter_mut().all(|[given, _]| host.take_back(given)));
    assert_eq!(host.submit(last).verdict(), None);
    assert!(host.take_back(&mut earlier[0][1]) && host.take_back(last));
}

#[test]
fn a_clearing_returns_after_thousands_of_later_reactions_and_spares_them() {
    for (rules, left) in [(5, 2501), (6, 2500)] {
        let mut host = Host::under(rules);
        let names = Vec::from_iter((0..2500).map(|it| format!("fan {it}")));
        names
            .iter()
            .for_each(|it| _ = host.save(it, crate::stage::JOIN));
        let post = host.keep("ann", host.post()).written.id;
        let react = Action::React {
            post,
            emoji: "🔥".into(),
            on: true,
        };
        host.keep("bob", react.clone());
        host.back_up();
        let emoji = "🔥".into();
        let mut clearing = host.keep("mod", Action::ClearReaction { post, emoji });
        let mut later = Vec::from_iter(names.iter().map(|it| host.keep(it, react.clone())));
        host.restore();
        later.iter_mut().for_each(|it| _ = host.take_back(it));
        host.take_back(&mut clearing);
        assert_eq!(host.mark(post).reactions[0].count, left);
    }
}
