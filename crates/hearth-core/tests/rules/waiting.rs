//! Retries, duplicates, and edits that arrive before those that they name.

use hearth_core::{Action, Answer, EditId, Reason, Retry, Wait};
use proptest::prelude::*;

use crate::stage::*;

pub(crate) fn waits_for(answer: Answer) -> Option<EditId> {
    match answer {
        Answer::Retry(Retry {
            why: Wait::Waiting,
            edit,
            ..
        }) => edit,
        _ => None,
    }
}

#[test]
fn a_join_a_post_and_its_revision_cannot_be_reordered() {
    let mut s = Stage::new();
    let join = s.write("eve", JOIN);
    let post = s.write_at("eve", 50, Some(join.id), s.post());
    let revision = s.write("eve", revise(post.id, post.id));
    assert_eq!(waits_for(s.send(&revision)), Some(post.id));
    assert_eq!(waits_for(s.send(&post)), Some(join.id));
    for edit in [join, post, revision] {
        s.admit(&edit);
    }
}

#[test]
fn a_rejected_after_holds_up_nothing() {
    let mut s = Stage::new();
    let refused = s.write("ann", Action::CloseChannel { channel: s.general });
    let post = s.write_at("ann", 50, Some(refused.id), s.post());
    assert_eq!(s.send(&refused), rejected(Reason::NotPermitted, None));
    s.admit(&post);
}

#[test]
fn a_retraction_does_not_wait_for_its_after() {
    let mut s = Stage::new();
    let post = s.save("ann", s.post());
    let retraction = s.write_at("ann", 50, Some(EditId([9; 28])), Action::Retract { post });
    s.admit(&retraction);
}

#[test]
fn a_rejection_stands_after_its_cause_is_gone() {
    let mut s = Stage::new();
    s.save(
        "mod",
        Action::Ban {
            member: did("ann"),
            on: true,
        },
    );
    let post = s.write("ann", s.post());
    let verdict = s.send(&post);
    s.save(
        "mod",
        Action::Ban {
            member: did("ann"),
            on: false,
        },
    );
    s.save("ann", JOIN);
    assert_eq!(s.send(&post), verdict);
    s.save("ann", s.post());
}

#[test]
fn only_its_author_can_abandon_a_waiting_edit() {
    let mut s = Stage::new();
    let lost = EditId([9; 28]);
    let post = s.write_at("ann", 50, Some(lost), s.post());
    s.save("bob", Action::Abandon { edit: post.id });
    assert_eq!(waits_for(s.send(&post)), Some(lost));
    s.save("ann", Action::Abandon { edit: post.id });
    assert_eq!(s.send(&post), rejected(Reason::Abandoned, s.head()));
}

#[test]
fn a_key_revoked_before_joining_stays_revoked() {
    let mut s = Stage::new();
    s.reject(
        "eve/root",
        Action::RevokeKey {
            key: device("eve").key.public(),
            sig: None,
        },
        Reason::NotMember,
        None,
    );
    s.reject("eve", JOIN, Reason::KeyRevoked, None);
    s.save("eve/laptop", JOIN);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_duplicate_gets_its_first_verdict_whatever_the_clocks(
        times in prop::collection::vec(0..40u64, 1..30),
        order in prop::collection::vec(any::<prop::sample::Index>(), 80),
    ) {
        let mut s = Stage::new();
        let posts: Vec<_> = times.iter().map(|&time| s.write_at("ann", time, None, s.post())).collect();
        let mut numbers = std::collections::HashMap::new();
        for pick in order {
            let (post, next) = (pick.get(&posts), s.head() + 1);
            prop_assert_eq!(s.send(post), Answer::Saved(*numbers.entry(post.id).or_insert(next)));
        }
    }
}
