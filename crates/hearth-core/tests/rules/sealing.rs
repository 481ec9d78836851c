//! The seal: what it holds back, whom and what it waits for, and how it ends.

use hearth_core::page::{Awaited, Seal, Waiver};
use hearth_core::rules::Ledger;
use hearth_core::*;

use crate::losses::{Host, Kept};
use crate::stage::{JOIN, did, key, profile, role};

pub(crate) fn ban(name: &str, on: bool) -> Action {
    let member = did(name);
    Action::Ban { member, on }
}

pub(crate) fn is_sealed(answer: Answer) -> bool {
    matches!(answer, Answer::Retry(it) if it.why == Wait::Sealed)
}

pub(crate) fn is_rejected(answer: Answer, reason: Reason) -> bool {
    matches!(answer, Answer::Rejected(it) if it.reason == reason)
}

impl Host {
    pub(crate) fn seal(&self) -> Option<&Seal> {
        self.core().seal.as_deref()
    }

    /// The member of each device that is awaited.
    pub(crate) fn awaited(&self) -> Vec<Did> {
        let all = self.seal().into_iter().flat_map(|it| &it.awaited);
        all.filter(|it| !it.is_root()).map(|it| it.did).collect()
    }

    /// A member's first device has their root key, and reports with that too.
    pub(crate) fn report(&mut self, name: &str) -> Answer {
        if !name.contains('/') && self.rules >= 6 {
            self.confirm(name);
        }
        let (epoch, devices) = (self.trust().epoch, Vec::new());
        self.attempt(name, Action::Report { epoch, devices })
    }

    /// Reports with a member's root key, and leaves the seal waiting for their first device.
    pub(crate) fn confirm(&mut self, name: &str) {
        let first = crate::stage::device(name).key.public();
        let (epoch, devices) = (self.trust().epoch, vec![first]);
        self.attempt(&format!("{name}/root"), Action::Report { epoch, devices });
    }

    /// Leaves the seal waiting only for the moderator's first device, so that it doubts nobody's power.
    pub(crate) fn trust_moderator(&mut self) {
        self.report("owner");
        self.confirm("mod");
    }

    pub(crate) fn report_moderators(&mut self) {
        self.report("owner");
        self.report("mod");
    }

    pub(crate) fn end_seal(&mut self, name: &str, waive: &[Waiver]) -> Answer {
        let (epoch, waive) = (self.trust().epoch, waive.iter().copied().collect());
        let (waive, by) = (Box::new(waive), None);
        self.attempt(name, Action::EndSeal { epoch, waive, by })
    }

    /// The recall of a closing that was just saved.
    pub(crate) fn word_on(&self, closing: &Kept) -> Action {
        let (id, closes) = (closing.written.id, self.entry(self.head()).closes());
        let closes = closes.expect("it is a closing");
        let word = Closings {
            v: FORMAT_VERSION,
            group: self.group.unwrap(),
            epoch: self.trust().epoch,
            closings: vec![NamedClosing { id, closes }],
        };
        let closings = Signed::new(&word, &key("host")).into();
        Action::Recall { closings }
    }

    /// Has the operator end the seal.
    pub(crate) fn reopen(&mut self, waive: &[Waiver]) {
        let signer = SigningKey::issue(&key("host"), 1, crate::stage::device("node").key);
        let end = Action::EndSeal {
            epoch: self.trust().epoch,
            waive: Box::new(waive.iter().copied().collect()),
            by: Some(signer.warrant().into()),
        };
        self.keep("node", end);
    }

    pub(crate) fn claim(&mut self, name: &str, closing: &Kept, closes: Closes) -> Answer {
        let (epoch, edit, closes) = (self.trust().epoch, closing.written.id, closes.into());
        self.attempt(
            name,
            Action::Claim {
                epoch,
                edit,
                closes,
            },
        )
    }

    /// Whether the body of a post is withheld, once it is back.
    fn withholds(&mut self, post: &mut Kept) -> bool {
        let Ok(decided) = self.ledger.decided(&post.written.id);
        let answer = decided.map_or_else(|| self.submit(post), |it| it.verdict().into());
        let Answer::Saved(seq) = answer else {
            panic!("it is not saved: {answer:?}")
        };
        self.core().withholds(seq)
    }

    fn posts(&mut self, name: &str) -> Kept {
        let post = self.post();
        self.keep(name, post)
    }
}

#[test]
fn a_seal_takes_only_what_returns_or_tightens_until_the_moderators_have_reported() {
    let mut host = Host::new();
    let mut survivor = host.posts("ann");
    host.keep("mod", ban("cy", true));
    host.back_up();
    let mut lost = host.posts("bob");
    host.restore_sealed();

    let (post, channel, member) = (host.post(), host.general, did("bob"));
    let timeout = |lasts| Action::Timeout {
        member,
        until: 0,
        lasts: Some(lasts),
        saw: None,
    };
    let limit = |on| Action::LimitChannel {
        channel,
        read_only: Some(on),
        slow: None,
        saw: None,
    };
    let mut new = host.draft("ann", post);
    assert!(is_sealed(host.submit(&mut new)));
    assert!(is_sealed(host.attempt("eve", JOIN)));
    assert_eq!(host.awaited(), [did("owner"), did("mod")]);
    host.trust_moderator();
    for tighter in [timeout(60_000), limit(true), ban("eve", true)] {
        host.keep("mod", tighter);
    }
    for looser in [timeout(1000), timeout(0), limit(false), ban("cy", false)] {
        assert!(is_sealed(host.attempt("mod", looser)));
    }
    assert!(
        is_sealed(host.attempt("ann", ban("bob", true))),
        "her role may be lost"
    );
    assert!(host.withholds(&mut lost) && !host.withholds(&mut survivor));

    assert!(is_rejected(host.report("stranger"), Reason::NoChange));
    host.report("ann");
    host.report("owner");
    assert!(host.withholds(&mut lost));
    host.report("mod");
    assert_eq!(host.seal(), None);
    assert!(!host.withholds(&mut lost));
    assert!(is_rejected(host.submit(&mut new), Reason::ReadOnly));
}

#[test]
fn a_seal_waits_for_a_moderator_whose_role_and_joining_are_both_lost() {
    let mut host = Host::new();
    host.keep("cy", JOIN);
    let (role, member, on) = (host.moderators, did("cy"), true);
    let mut promotion = host.keep("owner", Action::AssignRole { role, member, on });
    host.restore_sealed();
    assert_eq!(host.submit(&mut promotion).verdict(), None);
    host.report_moderators();
    assert_eq!(host.awaited(), [did("cy")]);
    host.report("cy");
    assert_eq!(host.seal(), None);
}

#[test]
fn a_seal_waits_for_a_moderator_whose_promotion_has_no_proof() {
    let mut host = Host::new();
    let (role, member, on) = (host.moderators, did("ann"), true);
    let promotion = host.keep("owner", Action::AssignRole { role, member, on });
    host.restore_sealed();
    assert!(is_sealed(host.replay(&promotion)));
    assert!(is_sealed(
        host.attempt("bob", Action::HandOver { member: did("bob") })
    ));
    host.report_moderators();
    assert_eq!(host.awaited(), [did("ann")]);
}

#[test]
fn someone_who_is_out_reports_before_their_role_is_back_and_cannot_hold_the_seal() {
    let mut host = Host::new();
    let (role, member, on) = (host.moderators, did("bob"), true);
    let mut promotion = host.keep("owner", Action::AssignRole { role, member, on });
    let mut banned = host.keep("owner", ban("bob", true));
    host.restore_sealed();
    host.take_back(&mut banned);
    host.confirm("bob");
    let (epoch, devices) = (host.trust().epoch, vec![key("made up").public()]);
    host.keep("bob", Action::Report { epoch, devices });
    host.take_back(&mut promotion);
    host.report_moderators();
    assert_eq!(host.seal(), None);
}

#[test]
fn a_seal_waits_for_the_holder_of_a_lost_role_only_until_that_proves_to_have_no_power() {
    let (none, bans) = (&[][..], &[Permission::Ban][..]);
    for powers in [[none, none], [none, bans], [bans, none]] {
        let (mut host, mut roles, mut givings) = (Host::new(), Vec::new(), Vec::new());
        for (name, permissions) in ["altos", "tenors"].into_iter().zip(powers) {
            let spec = role(name, 1, permissions);
            roles.push(host.keep("owner", Action::CreateRole { spec }));
            let (role, member, on) = (roles.last().unwrap().written.id, did("bob"), true);
            givings.push(host.keep("mod", Action::AssignRole { role, member, on }));
        }
        host.restore_sealed();
        for giving in &mut givings {
            assert!(host.submit(giving).verdict().is_none());
        }
        for (role, giving) in roles.iter_mut().zip(&mut givings) {
            host.take_back(role);
            assert!(host.awaited().contains(&did("bob")));
            host.take_back(giving);
        }
        host.report_moderators();
        let awaited = (powers != [none, none]).then(|| did("bob"));
        assert_eq!(host.awaited(), Vec::from_iter(awaited));
    }
}

#[test]
fn a_seal_waits_for_the_holders_of_a_role_that_could_ban_for_a_while() {
    let mut host = Host::new();
    let spec = role("regulars", 1, &[]);
    let regulars = host.keep("owner", Action::CreateRole { spec }).written.id;
    let (member, on) = (did("ann"), true);
    host.keep(
        "owner",
        Action::AssignRole {
            role: regulars,
            member,
            on,
        },
    );
    host.back_up();
    let change = |replaces, permissions| Action::ChangeRole {
        role: regulars,
        replaces,
        spec: role("regulars", 1, permissions),
    };
    let mut given = host.keep("owner", change(regulars, &[Permission::Ban]));
    let mut taken = host.keep("owner", change(given.written.id, &[]));
    host.restore_sealed();
    assert!(host.take_back(&mut taken) && !host.take_back(&mut given));
    assert!(host.awaited().contains(&did("ann")));
}

#[test]
fn a_report_has_the_seal_wait_for_its_members_other_devices_until_they_are_revoked() {
    let mut host = Host::new();
    host.restore_sealed();
    let (epoch, laptop) = (host.trust().epoch, key("laptop").public());
    let devices = vec![laptop];
    host.keep("owner", Action::Report { epoch, devices });
    host.report("owner/root");
    host.report("mod");
    let (did, key) = (did("owner"), Some(laptop));
    assert_eq!(host.seal().unwrap().awaited, [Awaited { did, key }]);
    let sig = Some(Device::revocation(&crate::stage::key("owner"), laptop).into());
    host.keep("owner", Action::RevokeKey { key: laptop, sig });
    assert_eq!(host.seal(), None);
}

#[test]
fn a_missing_closing_is_met_by_itself_or_by_a_new_edit_that_is_as_strict() {
    for is_back in [true, false] {
        let mut host = Host::new();
        let mut banned = host.keep("mod", ban("bob", true));
        let recall = host.word_on(&banned);
        let mut post = host.posts("ann");
        host.restore_sealed();
        host.keep("ann", recall.clone());
        host.report_moderators();
        host.keep("owner", Action::Remove { member: did("bob") });
        assert!(host.withholds(&mut post), "a removal is less than a ban");
        match is_back {
            true => _ = host.take_back(&mut banned),
            false => _ = host.keep("owner", ban("bob", true)),
        }
        assert_eq!(host.seal(), None);
        host.keep("owner", ban("bob", false));
        assert!(is_rejected(host.attempt("ann", recall), Reason::NoChange));
    }
}

#[test]
fn an_earlier_removal_that_returns_does_not_meet_a_later_one() {
    let mut host = Host::new();
    let remove = Action::Remove { member: did("bob") };
    let mut first = host.keep("owner", remove.clone());
    host.keep("bob", JOIN);
    let second = host.keep("mod", remove);
    let recall = host.word_on(&second);
    host.restore_sealed();
    host.take_back(&mut first);
    host.keep("ann", recall);
    assert_eq!(host.seal().unwrap().missing[0].id, second.written.id);
}

#[test]
fn a_closing_that_is_learned_of_later_seals_the_group_again() {
    let mut host = Host::new();
    let left = host.keep("bob", Action::Leave {});
    let recall = host.word_on(&left);
    host.restore_sealed();
    host.report_moderators();
    let mut new = host.posts("owner");
    assert!(!host.withholds(&mut new));
    host.keep("ann", recall);
    let post = host.post();
    assert!(host.withholds(&mut new) && is_sealed(host.attempt("ann", post)));
}

#[test]
fn ending_a_seal_releases_nothing_until_all_is_waived_by_name() {
    let mut host = Host::new();
    let banned = host.keep("mod", ban("bob", true));
    let recall = host.word_on(&banned);
    let (mut early, mut late) = (host.posts("ann"), host.posts("ann"));
    host.restore_sealed();
    host.take_back(&mut early);
    host.keep("ann", recall.clone());
    host.report("owner");
    assert!(is_rejected(host.end_seal("mod", &[]), Reason::NotPermitted));
    host.reopen(&[]);
    let mut new = host.posts("owner");
    assert!(host.withholds(&mut early) && host.withholds(&mut new));

    host.reopen(&[Waiver::Closing(banned.written.id)]);
    assert!(is_rejected(host.attempt("ann", recall), Reason::NoChange));
    assert!(host.withholds(&mut early) && !host.withholds(&mut new));
    assert!(is_sealed(host.submit(&mut late)));
    host.reopen(&[Waiver::Member(did("mod"))]);
    assert!(!host.withholds(&mut early) && !host.withholds(&mut late));
}

#[test]
fn an_owner_cannot_waive_their_own_ban_but_the_operator_can() {
    let mut host = Host::new();
    host.keep("owner", Action::HandOver { member: did("ann") });
    let banned = host.keep("ann", ban("owner", true));
    let (recall, name) = (host.word_on(&banned), Waiver::Closing(banned.written.id));
    host.restore_sealed();
    host.keep("bob", recall);
    assert!(is_rejected(
        host.end_seal("owner", &[name]),
        Reason::NotPermitted
    ));

    let epoch = host.trust().epoch;
    let signer = crate::stage::device("node").key;
    let end = |by: &str, signer: &SecretKey| Action::EndSeal {
        epoch,
        waive: Box::new([name].into_iter().collect()),
        by: Some(
            SigningKey::issue(&key(by), 1, signer.clone())
                .warrant()
                .into(),
        ),
    };
    for false_one in [end("node", &signer), end("host", &key("another"))] {
        assert!(is_rejected(
            host.attempt("node", false_one),
            Reason::NotPermitted
        ));
    }
    host.keep("node", end("host", &signer));
    assert_eq!(host.seal().unwrap().missing, []);
}

#[test]
fn a_backup_that_was_taken_under_a_seal_still_withholds_what_that_did() {
    let mut host = Host::new();
    let mut post = host.posts("ann");
    host.restore_sealed();
    host.take_back(&mut post);
    host.report("owner");
    host.back_up();
    host.restore_sealed();
    host.report("mod");
    assert!(host.withholds(&mut post));
    assert_eq!(host.awaited(), [did("owner")]);
}

#[test]
fn a_seal_waits_for_more_moderators_than_it_can_list() {
    let mut host = Host::new();
    let names = Vec::from_iter((0..limits::AWAITED).map(|number| format!("mod {number}")));
    for name in &names {
        host.save(name, JOIN);
        let (role, member, on) = (host.moderators, did(name), true);
        host.save("owner", Action::AssignRole { role, member, on });
    }
    host.back_up();
    host.restore_sealed();
    host.report_moderators();
    let (last, others) = names.split_last().unwrap();
    others.iter().for_each(|name| _ = host.report(name));
    assert_eq!(host.awaited(), [did(last)]);
    host.report(last);
    assert_eq!(host.seal(), None);
}

#[test]
fn a_later_time_in_another_log_does_not_make_a_group_public() {
    let mut host = Host::new();
    let replaces = host.core().profile_version.unwrap().id;
    let set = |public| Action::SetProfile {
        replaces,
        profile: Profile {
            public,
            about: "changed".into(),
            ..profile(true)
        },
        saw: None,
        shuts: false,
    };
    host.keep("owner", set(false));
    let newest = host.ledger.clone();
    host.restore();
    let mut in_between = host.keep("mod", set(true));
    host.ledger = newest;
    host.back_up();
    host.restore();
    assert!(!host.take_back(&mut in_between));
    assert!(!host.core().profile.public);
}

#[test]
fn an_edit_from_between_two_losses_follows_all_that_its_log_shares_whatever_the_clocks_say() {
    let mut host = Host::new();
    host.now_ms += 1_000_000;
    host.keep("mod", ban("eve", true));
    host.back_up();
    host.restore();
    host.now_ms -= 500_000;
    let mut lifted = host.keep("mod", ban("eve", false));
    host.restore();
    assert!(host.take_back(&mut lifted));
    assert_eq!(host.standing("eve"), Some(Standing::Left));
}

pub(crate) fn revoke(name: &str) -> Action {
    let (member, _) = name.split_once('/').unwrap();
    let sig = Some(Device::revocation(&key(member), key(name).public()).into());
    let key = key(name).public();
    Action::RevokeKey { key, sig }
}

fn banning(name: &str) -> Closes {
    let (did, to) = (did(name), Standing::Banned);
    Closes::Standing { did, to }
}

#[test]
fn a_device_whose_revocation_is_missing_has_no_say() {
    let mut host = Host::new();
    let post = host.posts("owner").written.id;
    host.back_up();
    let revoked = host.keep("owner", revoke("owner/phone"));
    let recall = host.word_on(&revoked);
    host.restore_sealed();
    host.keep("bob", recall);
    let ended = host.end_seal("owner/phone", &[]);
    assert!(is_rejected(ended, Reason::NotPermitted));
    let member = did("ann");
    for _ in 0..2 {
        for action in [
            Action::HandOver { member },
            ban("bob", true),
            Action::Retract { post },
            host.post(),
        ] {
            assert!(is_sealed(host.attempt("owner/phone", action)));
        }
        assert!(is_sealed(host.report("owner/phone")));
        assert_eq!(host.awaited(), [did("owner"), did("mod")]);
        if host.seal().unwrap().ended.is_none() {
            host.reopen(&[]);
        }
    }
}

#[test]
fn an_owners_device_ends_no_seal_while_another_may_know_that_it_is_revoked() {
    let mut host = Host::under(5);
    host.restore_sealed();
    let (epoch, devices) = (host.trust().epoch, vec![key("owner/laptop").public()]);
    host.keep("owner", Action::Report { epoch, devices });
    host.report("owner/root");
    let all = [did("owner"), did("mod")].map(Waiver::Member);
    assert!(is_rejected(
        host.end_seal("owner", &all),
        Reason::NotPermitted
    ));
    host.end_seal("owner/laptop", &all);
    assert_eq!(host.seal(), None);
}

#[test]
fn a_moderator_whose_ban_is_missing_has_no_say() {
    let mut host = Host::new();
    let mut banned = host.keep("owner", ban("mod", true));
    let recall = host.word_on(&banned);
    host.restore_sealed();
    let channel = host.general;
    let mut closing = host.draft("mod", Action::CloseChannel { channel });
    assert!(is_sealed(host.submit(&mut closing)), "it cannot be undone");
    host.keep("ann", recall);
    assert!(is_sealed(host.attempt("mod", ban("bob", true))));
    host.reopen(&[]);
    let post = host.post();
    assert!(is_sealed(host.attempt("mod", post)));
    host.take_back(&mut banned);
    host.report_moderators();
    assert!(is_rejected(host.submit(&mut closing), Reason::Banned));
}

#[test]
fn a_seal_that_has_ended_lets_nobody_in_until_it_has_gone() {
    let mut host = Host::new();
    let replaces = host.core().profile_version.unwrap().id;
    let profile = Profile {
        public: false,
        ..profile(false)
    };
    let mut private = host.keep(
        "owner",
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    );
    host.restore_sealed();
    host.reopen(&[]);
    host.posts("ann");
    let mut join = host.draft("eve", JOIN);
    assert!(is_sealed(host.submit(&mut join)));
    let member = did("ann");
    assert!(is_sealed(
        host.attempt("owner", Action::HandOver { member })
    ));
    host.take_back(&mut private);
    host.report_moderators();
    host.report("ann");
    assert!(matches!(host.submit(&mut join), Answer::Rejected(_)));
}

#[test]
fn a_revoked_device_adds_nobody_to_a_seal() {
    let mut host = Host::new();
    host.keep("owner", revoke("owner/phone"));
    host.back_up();
    host.restore_sealed();
    for _ in 0..2 {
        host.attempt("owner/phone", Action::HandOver { member: did("eve") });
    }
    host.report_moderators();
    assert_eq!(host.seal(), None);
}

#[test]
fn a_closing_that_was_made_again_before_its_recall_seals_nothing_once_that_is_lifted() {
    let mut host = Host::new();
    let banned = host.keep("mod", ban("bob", true));
    let recall = host.word_on(&banned);
    host.restore_sealed();
    host.confirm("owner");
    host.keep("owner", ban("bob", true));
    host.attempt("ann", recall.clone());
    host.report_moderators();
    host.keep("owner", ban("bob", false));
    host.attempt("ann", recall);
    assert_eq!(host.seal(), None);
}

#[test]
fn a_report_that_comes_before_a_members_role_and_ban_are_back_counts() {
    let mut host = Host::new();
    let (role, member, on) = (host.moderators, did("bob"), true);
    let mut promotion = host.keep("owner", Action::AssignRole { role, member, on });
    let mut banned = host.keep("owner", ban("bob", true));
    host.restore_sealed();
    host.report("bob");
    host.take_back(&mut promotion);
    host.take_back(&mut banned);
    host.report_moderators();
    assert_eq!(host.seal(), None);
}

#[test]
fn a_claimed_closing_keeps_bodies_withheld_while_what_it_needs_is_decided() {
    let mut host = Host::new();
    let (role, member, on) = (host.moderators, did("ann"), true);
    let promotion = host.keep("owner", Action::AssignRole { role, member, on });
    let banned = host.keep("ann", ban("bob", true));
    let mut post = host.posts("owner");
    host.restore_sealed();
    let early = host.claim("ann", &banned, banning("bob"));
    assert!(is_rejected(early, Reason::NoChange), "she is not awaited");
    assert!(is_sealed(host.replay(&promotion)));
    host.claim("ann", &banned, banning("bob"));
    host.report_moderators();
    host.report("ann");
    assert!(host.withholds(&mut post) && is_sealed(host.replay(&banned)));
    assert!(matches!(host.replay(&promotion), Answer::Saved(_)));
    assert!(host.withholds(&mut post));
    assert!(matches!(host.replay(&banned), Answer::Saved(_)));
    assert_eq!(host.seal(), None);
}

#[test]
fn a_false_claim_does_not_meet_a_proven_closing() {
    let mut host = Host::new();
    let banned = host.keep("owner", ban("mod", true));
    let recall = host.word_on(&banned);
    host.restore_sealed();
    host.trust_moderator();
    host.claim("mod", &banned, banning("eve"));
    host.keep("mod", ban("eve", true));
    assert_eq!(host.seal().unwrap().claimed, []);
    host.keep("ann", recall);
    assert_eq!(host.seal().unwrap().missing[0].id, banned.written.id);
}

#[test]
fn a_claimed_profile_holds_only_the_joins_that_it_would_stop() {
    for open in [true, false] {
        let mut host = Host::new();
        let replaces = host.core().profile_version.unwrap().id;
        let profile = Profile {
            public: false,
            ..profile(open)
        };
        let private = host.keep(
            "owner",
            Action::SetProfile {
                replaces,
                profile,
                saw: None,
                shuts: false,
            },
        );
        host.restore_sealed();
        host.claim("owner", &private, Closes::Profile { open });
        host.report_moderators();
        assert_eq!(is_sealed(host.attempt("eve", JOIN)), !open);
    }
}

/// The join would wait for the claimed profile, that for the role, and the role for the join.
#[test]
fn a_seal_goes_though_a_claimed_profile_follows_a_newcomers_role() {
    let mut host = Host::new();
    let join = host.keep("cy", JOIN).written;
    let (role, member, on) = (host.moderators, did("cy"), true);
    let given = host.keep("owner", Action::AssignRole { role, member, on });
    let replaces = host.core().profile_version.unwrap().id;
    let profile = Profile {
        public: false,
        ..profile(false)
    };
    let (now_us, after) = (host.now_ms * 1000, Some(given.written.id));
    let shut = host.write_at(
        "owner",
        now_us,
        after,
        Action::SetProfile {
            replaces,
            profile,
            saw: None,
            shuts: false,
        },
    );
    let [join, shut] = [join, shut].map(|written| Kept {
        written,
        attestations: Vec::new(),
    });
    host.restore_sealed();
    host.claim("owner", &shut, Closes::Profile { open: false });
    host.replay(&given);
    host.replace_key();
    host.prove("owner", &given);
    host.report_moderators();
    host.report("cy");
    assert!(is_sealed(host.attempt("eve", JOIN)));
    for lost in [&join, &given, &shut].repeat(3) {
        host.replay(lost);
    }
    assert!(host.seal().is_none(), "the seal needs a waiver");
}

#[test]
fn a_missing_closing_passes_its_seal_with_no_proof_though_it_tightens_nothing() {
    let mut host = Host::new();
    let replaces = host.core().profile_version.unwrap().id;
    let private = |replaces| Action::SetProfile {
        replaces,
        profile: Profile {
            public: false,
            ..profile(true)
        },
        saw: None,
        shuts: false,
    };
    let mut first = host.keep("owner", private(replaces));
    let second = host.keep("owner", private(first.written.id));
    let recall = host.word_on(&second);
    host.restore_sealed();
    host.take_back(&mut first);
    host.attempt("ann", recall);
    host.report_moderators();
    assert!(is_sealed(host.attempt("owner", private(first.written.id))));

    assert!(matches!(host.replay(&second), Answer::Saved(_)));
    assert_eq!(host.seal(), None);
}

#[test]
fn an_unban_with_no_proof_does_not_undo_the_ban_of_another_who_came_after_it() {
    let mut host = Host::new();
    host.keep("owner", ban("bob", true));
    host.back_up();
    // The first one's clock is ahead, so their times are in the wrong order.
    let ahead_us = (host.now_ms + 500) * 1000;
    let written = host.write_at("owner", ahead_us, None, ban("bob", false));
    let attestations = Vec::new();
    let mut unban = Kept {
        written,
        attestations,
    };
    host.take_back(&mut unban);
    let again = host.keep("mod", ban("bob", true));
    host.restore_sealed();
    host.trust_moderator();

    assert!(is_sealed(host.replay(&unban)));
    host.replay(&again);
    host.report_moderators();
    assert!(is_rejected(host.replay(&unban), Reason::Conflict));
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
    host.keep("owner", ban("bob", false));
}

#[test]
fn what_is_tightened_under_a_seal_yields_only_to_later_edits() {
    let mut host = Host::new();
    let (role, member) = (host.moderators, did("ann"));
    let assign = |on| Action::AssignRole { role, member, on };
    let timeout = |lasts| Action::Timeout {
        member,
        until: 0,
        lasts: Some(lasts),
        saw: None,
    };
    let actions = [
        assign(true),
        timeout(0),
        assign(false),
        timeout(60_000),
        assign(true),
    ];
    let lost = actions.map(|it| host.draft("owner", it));
    host.restore_sealed();
    host.confirm("owner");
    for tighter in &lost[2..4] {
        assert!(matches!(host.replay(tighter), Answer::Saved(_)));
    }
    host.report_moderators();
    host.report("ann");
    for earlier in &lost[..2] {
        assert!(is_rejected(host.replay(earlier), Reason::Conflict));
    }
    assert!(matches!(host.replay(&lost[4]), Answer::Saved(_)));
    assert!(is_rejected(
        host.attempt("owner", assign(true)),
        Reason::NoChange
    ));
}

#[test]
fn a_device_that_is_revoked_in_another_group_has_no_say_under_a_seal() {
    let mut host = Host::new();
    host.restore_sealed();
    let mut as_thief = |action| {
        let mut kept = host.draft("owner", action);
        kept.written.run = format::admitted::mark_revoked(&kept.written.run);
        host.replay(&kept)
    };
    assert!(is_sealed(as_thief(ban("mod", true))));
    let end = Action::EndSeal {
        epoch: 2,
        waive: Box::new([Waiver::Member(did("mod"))].into_iter().collect()),
        by: None,
    };
    assert!(is_rejected(as_thief(end), Reason::KeyRevoked));
    assert!(host.awaited().contains(&did("mod")));
}

#[test]
fn a_revoked_devices_closing_with_no_proof_is_saved_only_on_its_authors_claim() {
    let mut host = Host::new();
    let [lost, thiefs] = ["bob", "ann"].map(|name| {
        let mut kept = host.draft("owner", ban(name, true));
        kept.written.run = format::admitted::mark_revoked(&kept.written.run);
        kept
    });
    let closes = |name| ban(name, true).closes(did("owner")).unwrap();
    host.restore_sealed();
    assert!(is_sealed(host.replay(&lost)));
    host.claim("mod", &thiefs, closes("ann"));
    let claim = Action::Claim {
        epoch: 2,
        edit: thiefs.written.id,
        closes: closes("ann").into(),
    };
    let mut own = host.draft("owner", claim);
    own.written.run = format::admitted::mark_revoked(&own.written.run);
    assert!(is_rejected(host.replay(&own), Reason::KeyRevoked));
    host.claim("owner", &lost, closes("bob"));
    host.report("owner");
    assert!(is_rejected(host.replay(&thiefs), Reason::KeyRevoked));
    assert!(matches!(host.replay(&lost), Answer::Saved(_)));
    assert_eq!(host.standing("bob"), Some(Standing::Banned));
}

#[test]
fn nothing_waits_for_a_lost_post_that_its_own_author_has_abandoned() {
    let mut host = Host::new();
    let mut post = host.posts("ann");
    let edit = post.written.id;
    let (reply, emoji) = (host.reply(Some(edit)), "🔥".into());
    let mut reply = host.keep("bob", reply);
    let reaction = Action::React {
        post: edit,
        emoji,
        on: true,
    };
    let mut reaction = host.keep("bob", reaction);
    host.restore();

    host.keep("mod", Action::Abandon { edit });
    assert!(matches!(host.submit(&mut reply), Answer::Retry(_)));
    host.keep("ann", Action::Abandon { edit });
    assert!(is_rejected(host.submit(&mut post), Reason::Abandoned));
    assert!(host.take_back(&mut reply) && !host.take_back(&mut reaction));
}

#[test]
fn a_role_that_survived_and_is_sent_again_seals_nothing() {
    let mut host = Host::new();
    let (role, member, on) = (host.moderators, did("bob"), true);
    let mut given = host.keep("owner", Action::AssignRole { role, member, on });
    host.keep("owner", ban("bob", true));
    host.back_up();
    host.restore_sealed();
    host.report_moderators();
    host.take_back(&mut given);
    assert_eq!(host.awaited(), []);
}

#[test]
fn no_device_of_the_owners_ends_a_seal_without_the_root_key() {
    for rules in [5, 6] {
        let mut host = Host::under(rules);
        let mut revocation = host.keep("owner", revoke("owner/stolen"));
        let mut secret = host.posts("ann");
        host.restore_sealed();
        host.report("mod");
        host.report("owner/stolen");
        host.end_seal("owner/stolen", &[Waiver::Member(did("owner"))]);
        assert_eq!(host.withholds(&mut secret), rules == 6);
        host.take_back(&mut revocation);
        host.report("owner");
        assert_eq!(host.seal(), None);
    }
}

#[test]
fn a_seal_waits_for_the_root_key_of_an_heir() {
    let mut host = Host::new();
    let mut handed = host.keep("owner", Action::HandOver { member: did("ann") });
    host.restore_sealed();
    host.take_back(&mut handed);
    host.report_moderators();
    host.report("ann/stolen");
    assert!(is_rejected(
        host.end_seal("ann/stolen", &[]),
        Reason::NotPermitted
    ));
    host.report("ann/root");
    assert_eq!(host.seal(), None);
}

#[test]
fn the_owner_can_repeat_a_lost_change_that_stopped_a_role_from_hiding() {
    let mut host = Host::new();
    let moderators = host.moderators;
    let change = |permissions: &[Permission]| Action::ChangeRole {
        role: moderators,
        replaces: moderators,
        spec: role("moderators", 10, permissions),
    };
    let mut lost = host.keep("owner", change(&[Permission::Ban]));
    let (id, closes) = (lost.written.id, Closes::Hiding { role: moderators });
    let word = Closings {
        v: FORMAT_VERSION,
        group: host.group.unwrap(),
        epoch: 1,
        closings: vec![NamedClosing { id, closes }],
    };
    host.restore_sealed();
    let closings = Signed::new(&word, &key("host")).into();
    host.keep("ann", Action::Recall { closings });
    host.report_moderators();
    assert_eq!(host.seal().unwrap().missing.len(), 1);

    assert!(is_sealed(
        host.attempt("owner", change(&[Permission::Hide]))
    ));
    host.keep("owner", change(&[Permission::Ban, Permission::Pin]));
    assert_eq!(host.seal(), None);
    host.submit(&mut lost);
    assert_eq!(host.core().roles[0].spec.permissions, [Permission::Ban]);
}

#[test]
fn a_seal_lists_a_private_logs_closings_in_a_form_that_earlier_releases_keep_whole() {
    /// The kind that they take these for.
    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(rename_all = "camelCase")]
    enum Earlier {
        Key { did: Did, key: PublicKey },
    }
    let (did, role) = (did("ann"), EditId([7; 28]));
    for closes in [Closes::Holding { did, role }, Closes::Hiding { role }] {
        let bytes = cbor::encode(&closes);
        let earlier: Earlier = cbor::decode(&bytes).unwrap();
        assert_eq!(cbor::encode(&earlier), bytes);
        assert_eq!(cbor::decode(&bytes), Ok(closes));
        // A replica holds the same in memory as on disk, even if someone revokes a key that looks so.
        let Earlier::Key { did, key } = earlier;
        assert_eq!(
            Action::RevokeKey { key, sig: None }.closes(did),
            Some(closes)
        );
    }
}
