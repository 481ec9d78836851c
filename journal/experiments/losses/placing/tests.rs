//! Lost edits that come back with no proof, ahead of those that undid them.

use hearth_core::rules::overtaken::Overtaken;
use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::stage::{JOIN, did, key};

impl Host {
    fn limit(&self, read_only: Option<bool>, slow: Option<u16>) -> Action {
        Action::LimitChannel {
            channel: self.general,
            read_only,
            slow,
        }
    }

    /// Shows the proofs of `edit` and of `earlier` ones. Gives the edit with the attestation that places it.
    fn place(&self, edit: &Kept, earlier: &[&Kept]) -> Option<Kept> {
        let all = earlier.iter().chain([&edit]);
        let proofs = Vec::from_iter(all.flat_map(|it| it.attestations.clone()));
        let run = Run::open(&edit.written.run).unwrap();
        let Ok(placed) = Overtaken::new(run, &proofs, self.trust())
            .unwrap()?
            .placed(self);
        Some(Kept {
            attestations: vec![Signed::new(&placed?, &key("host"))],
            ..edit.clone()
        })
    }

    fn is_read_only(&self) -> bool {
        self.core().channels[0].read_only.is_some()
    }
}

/// A limit and its lifting, both lost.
fn lost_pair() -> (Host, Kept, Kept) {
    let mut host = Host::new();
    let [on, off] = [true, false].map(|on| host.limit(Some(on), None));
    let (limit, lifting) = (host.keep("mod/phone", on), host.keep("mod", off));
    host.restore_sealed();
    (host, limit, lifting)
}

#[test]
fn an_edit_that_is_shown_to_follow_one_that_overtook_it_prevails() {
    for kind in 0..5 {
        let mut host = Host::new();
        let post = host.post();
        let post = host.keep("bob", post).written.id;
        host.back_up();
        let (role, member) = (host.moderators, did("mod"));
        let [first, second] = [true, false].map(|on| match kind {
            0 => host.limit(Some(on), Some(u16::from(on))),
            1 => Action::Hide { post, on },
            2 => Action::AssignRole {
                role,
                member,
                on: !on,
            },
            3 => Action::Timeout {
                member,
                until: u64::from(on) * 60_000,
                lasts: None,
            },
            _ => Action::SetName {
                name: on.to_string(),
            },
        });
        let (first, second) = (host.keep("owner/phone", first), host.keep("owner", second));
        let effect = host.entry(host.head()).effect.clone();
        host.restore();
        assert!(host.place(&second, &[&first]).is_none(), "nothing is back");
        assert!(matches!(host.replay(&first), Answer::Saved(_)));
        assert!(host.place(&second, &[]).is_none(), "no order is proved");
        let mut placed = host.place(&second, &[&first]).unwrap();
        assert!(host.take_back(&mut placed));
        assert_eq!(host.entry(host.head()).effect, effect);
    }
}

#[test]
fn a_placed_lifting_does_not_outrank_a_new_limit_whenever_that_comes() {
    for turn in 0..3 {
        let (mut host, limit, lifting) = lost_pair();
        let limit_anew = |host: &mut Host, now: u8| {
            let action = host.limit(Some(true), None);
            (now == turn).then(|| host.attempt("owner", action));
        };
        limit_anew(&mut host, 0);
        host.replay(&limit);
        limit_anew(&mut host, 1);
        let placed = host.place(&lifting, &[&limit]);
        assert_eq!(placed.is_some(), turn == 2);
        limit_anew(&mut host, 2);
        assert!(!host.take_back(&mut placed.unwrap_or(lifting)));
        assert!(host.is_read_only());
    }
}

#[test]
fn a_lifting_is_not_placed_after_a_later_limit_and_yields_to_one_that_returns() {
    for has_proof in [false, true] {
        let mut host = Host::new();
        let [first, lifting, mut last] = [true, false, true].map(|on| {
            let action = host.limit(Some(on), None);
            host.keep("mod", action)
        });
        host.restore_sealed();
        host.replay(&first);
        if has_proof {
            let mut placed = host.place(&lifting, &[&first, &last]).unwrap();
            assert!(host.take_back(&mut placed) && host.take_back(&mut last));
        } else {
            host.replay(&last);
            assert!(host.place(&lifting, &[&first, &last]).is_none());
        }
        assert!(host.is_read_only());
    }
}

#[test]
fn a_replaced_keys_word_places_nothing() {
    let (mut host, limit, lifting) = lost_pair();
    host.replay(&limit);
    let proofs = [limit.attestations, lifting.attestations].concat();
    let mut trust = host.trust();
    trust.least_serial += 1;
    let run = Run::open(&lifting.written.run).unwrap();
    assert!(Overtaken::new(run, &proofs, trust).unwrap().is_none());
}

#[test]
fn an_unban_does_not_lift_a_ban_that_stands_in_for_a_later_one() {
    let (mut host, member) = (Host::new(), did("bob"));
    let [ban, unban, last] =
        [true, false, true].map(|on| host.keep("mod", Action::Ban { member, on }));
    let recall = host.word_on(&last);
    host.restore_sealed();
    host.replay(&ban);
    // The seal will not wait for the last ban, since Bob is banned already.
    host.keep("ann", recall);
    let placed = host.place(&unban, &[&ban]);
    host.take_back(&mut placed.unwrap_or(unban));
    host.report_moderators();
    let joined = host.attempt("bob", JOIN);
    assert!(matches!(joined, Answer::Rejected(it) if it.reason == Reason::Banned));
}
