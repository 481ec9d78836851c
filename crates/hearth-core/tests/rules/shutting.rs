//! An edit that only makes a group private loses to no other change of its profile, and undoes none.

use hearth_core::*;

use crate::losses::Host;
use crate::stage::*;

/// A change to the present profile, by someone who has seen that.
fn change(s: &Stage, shuts: bool, alter: impl FnOnce(&mut Profile)) -> Action {
    let (core, mut profile) = (s.core(), s.core().profile.clone());
    alter(&mut profile);
    let moves = (profile.public, profile.open) != (core.profile.public, core.profile.open);
    Action::SetProfile {
        replaces: core.profile_version.unwrap().id,
        profile,
        saw: moves.then(|| core.entrance()),
        shuts,
    }
}

fn shut(s: &Stage, open: bool) -> Action {
    change(s, true, |it| (it.public, it.open) = (false, open))
}

fn about(s: &Stage, words: &str) -> Action {
    change(s, false, |it| it.about = words.into())
}

fn publish(s: &Stage) -> Action {
    change(s, false, |it| (it.public, it.open) = (true, true))
}

fn state(s: &Stage) -> (bool, bool, &str) {
    let profile = &s.core().profile;
    (profile.public, profile.open, &profile.about)
}

/// The change that its author makes next, while they take the group for shut.
fn behind_shut(s: &Stage, words: &str) -> Action {
    let mut action = about(s, words);
    if let Action::SetProfile { profile, .. } = &mut action {
        (profile.public, profile.open) = (false, false);
    }
    action
}

#[test]
fn it_keeps_what_another_has_changed_and_so_does_its_authors_next_change() {
    let mut s = Stage::new();
    s.save("owner", publish(&s));
    let (shutting, next) = (shut(&s, false), behind_shut(&s, "mine"));
    s.save("owner", about(&s, "theirs"));
    s.save("mod", shutting);
    assert_eq!(state(&s), (false, false, "theirs"));
    s.reject("mod", next, Reason::Conflict, s.head());
}

#[test]
fn a_change_to_the_version_before_it_is_saved_unless_it_would_open_the_group_unseen() {
    let mut s = Stage::new();
    s.save("owner", publish(&s));
    let (unaware, next) = (about(&s, "theirs"), behind_shut(&s, "mine"));
    s.save("mod", shut(&s, false));
    s.reject("owner", unaware, Reason::Conflict, s.head());
    s.save("mod", next);
    assert_eq!(state(&s), (false, false, "mine"));
}

#[test]
fn taking_it_back_undoes_nobody_elses() {
    let orders: [&[&str]; 5] = [
        &["mod"],
        &["mod", "mod"],
        &["owner", "mod"],
        &["mod", "owner", "mod"],
        &["mod/phone", "mod"],
    ];
    for shutters in orders {
        let mut s = Stage::new();
        s.save("owner", publish(&s));
        let (shutting, mut undoing) = (shut(&s, false), publish(&s));
        for name in shutters {
            s.save(name, shutting.clone());
        }
        if let Action::SetProfile { saw, .. } = &mut undoing {
            *saw = Some(s.core().entrance());
        }
        if shutters.iter().all(|it| *it == "mod") {
            s.save("mod", undoing);
        } else {
            s.reject("mod", undoing, Reason::Conflict, s.head());
            s.save("mod", publish(&s));
        }
    }
}

#[test]
fn it_opens_nothing_and_is_rejected_only_where_anyone_could_walk_in_unforeseen() {
    let mut s = Stage::new();
    let door = |s: &Stage, on| Action::SetDoor {
        approval: Some(on),
        joins_per_minute: None,
        saw: Some(s.core().entrance()),
    };
    s.save("owner", publish(&s));
    s.save("owner", door(&s, true));
    let [first, second] = [(); 2].map(|()| shut(&s, true));
    s.save("owner", door(&s, false));
    s.reject("mod", first, Reason::Conflict, s.head());
    s.save("owner", change(&s, false, |it| it.open = false));
    s.save("mod", second);
    assert_eq!(state(&s), (false, false, ""));
}

#[test]
fn after_a_loss_it_undoes_no_other_change_in_any_order() {
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        for is_published_again in [false, true] {
            let mut host = Host::new();
            host.keep("owner", publish(&host));
            host.back_up();
            let shutting = shut(&host, false);
            let mut lost = vec![host.keep("owner", about(&host, "theirs"))];
            lost.push(host.keep("mod", shutting));
            lost.extend(is_published_again.then(|| host.keep("owner", publish(&host))));
            host.restore_sealed();
            for at in order {
                lost.get_mut(at).map(|it| host.take_back(it));
            }
            let is_open = is_published_again;
            assert_eq!(state(&host), (is_open, is_open, "theirs"), "{order:?}");
            host.audit();
        }
    }
}
