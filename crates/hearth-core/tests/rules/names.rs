//! Names that read the same.

use hearth_core::{Action, Reason};

use crate::stage::*;

fn channel(name: &str) -> Action {
    Action::CreateChannel { name: name.into() }
}

#[test]
fn no_new_channel_role_or_list_has_a_name_that_reads_as_anothers() {
    let mut s = Stage::new();
    let cafe = s.save("mod", channel("café"));
    for name in ["cafe\u{301}", "CAFÉ", "ca\u{200b}fé", "ｃａｆé"] {
        s.reject("mod", channel(name), Reason::NameTaken, s.head());
        assert_eq!(s.core().channel_named(name).unwrap().1.id, cafe);
    }
    s.save("mod", channel("cafe"));
    let rename = |name: &str| Action::RenameChannel {
        channel: cafe,
        replaces: cafe,
        name: name.into(),
    };
    s.reject("mod", rename("General"), Reason::NameTaken, 2);
    s.save("mod", rename("Café"));

    let spec = role("Moderators\u{2060}", 1, &[]);
    s.reject("owner", Action::CreateRole { spec }, Reason::NameTaken, 3);

    let [first, second] = [(); 2].map(|()| s.save("ann", s.post()));
    s.save("mod", pin(first, None));
    s.save(
        "mod",
        Action::Pin {
            list: "BEST".into(),
            post: second,
            below: None,
        },
    );
    s.save(
        "mod",
        Action::Unpin {
            list: "Best".into(),
            post: first,
        },
    );
    assert_eq!((s.core().lists.len(), s.pinned()), (1, vec![second]));
}

#[test]
fn a_dotless_i_and_a_greek_stress_count_only_under_version_2() {
    for (small, capitals, mixed) in [("ılgın", "ILGIN", "Ilgın"), ("οδός", "ΟΔΟΣ", "Οδός")]
    {
        let mut s = Stage::under(2);
        let post = s.save("ann", s.post());
        let list = |name: &str| Action::Pin {
            list: name.into(),
            post,
            below: None,
        };
        let react = |emoji: &str| Action::React {
            post,
            emoji: emoji.into(),
            on: true,
        };
        for name in [small, capitals] {
            s.save("mod", channel(name));
            s.save("mod", list(name));
            s.save("ann", react(name));
        }
        assert_eq!(s.core().lists.len(), 2);

        let mut s = Stage::under(2);
        let first = s.save("mod", channel(capitals));
        let seq = s.head();
        s.rules = 3;
        for name in [small, mixed] {
            s.reject("mod", channel(name), Reason::NameTaken, seq);
            assert_eq!(s.core().channel_named(name).unwrap().1.id, first);
        }
    }
}

#[test]
fn twins_from_version_1_keep_their_names_and_are_each_found_by_their_own() {
    let mut s = Stage::under(1);
    let twin = s.save("mod", channel("General"));
    let spec = |rank| role("Moderators", rank, &[]);
    let role = s.save("owner", Action::CreateRole { spec: spec(1) });
    s.rules = 2;
    s.save(
        "owner",
        Action::ChangeRole {
            role,
            replaces: role,
            spec: spec(2),
        },
    );
    let found = |name| s.core().channel_named(name).unwrap().1.id;
    assert_eq!((found("general"), found("General")), (s.general, twin));
}

#[test]
fn a_name_or_reaction_that_shows_nothing_is_rejected_since_version_4() {
    let mut s = Stage::under(3);
    let (post, blank) = (s.save("ann", s.post()), || String::from("\u{200b}"));
    let react = |on| Action::React {
        post,
        emoji: blank(),
        on,
    };
    s.save("mod", react(true));
    s.rules = 4;
    for action in [
        channel(&blank()),
        Action::CreateRole {
            spec: role(&blank(), 1, &[]),
        },
        Action::Pin {
            list: blank(),
            post,
            below: None,
        },
        Action::SetName { name: blank() },
        react(true),
    ] {
        s.reject("owner", action, Reason::NotPermitted, None);
    }
    s.save("mod", react(false));
}
