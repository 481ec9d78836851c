//! Whoever may have lost their power by a lost edit has no say under a seal.

use hearth_core::page::Waiver;
use hearth_core::*;

use crate::losses::Host;
use crate::sealing::{ban, is_rejected, revoke};
use crate::stage::{did, role};

fn is_doubted(answer: Answer) -> bool {
    matches!(answer, Answer::Retry(it) if it.is_doubted())
}

#[test]
fn a_moderator_whose_ban_is_away_bans_nobody() {
    for (rules, standing) in [(5, Standing::Banned), (6, Standing::Active)] {
        let mut host = Host::under(rules);
        let mut dismissal = host.keep("owner", ban("mod", true));
        host.restore_sealed();
        host.report("mod");
        let revenge = host.draft("mod", ban("bob", true));
        host.replay(&revenge);
        host.take_back(&mut dismissal);
        host.report("owner");
        host.replay(&revenge);
        assert_eq!(host.standing("bob"), Some(standing));
    }
}

#[test]
fn a_stolen_device_whose_revocation_is_away_bans_nobody() {
    let mut host = Host::new();
    let mut revocation = host.keep("owner", revoke("owner/stolen"));
    host.restore_sealed();
    let theft = host.draft("owner/stolen", ban("bob", true));
    assert!(is_doubted(host.replay(&theft)));
    host.take_back(&mut revocation);
    host.report("owner");
    assert!(is_rejected(host.replay(&theft), Reason::KeyRevoked));
}

#[test]
fn an_earlier_owner_ends_no_seal() {
    for rules in [5, 6] {
        let mut host = Host::under(rules);
        host.keep("owner", Action::HandOver { member: did("ann") });
        host.restore_sealed();
        host.end_seal("owner/root", &["owner", "mod"].map(did).map(Waiver::Member));
        assert_eq!(host.seal().is_some_and(|it| it.ended.is_none()), rules == 6);
    }
}

#[test]
fn a_moderators_stolen_device_does_not_report_for_them() {
    for rules in [5, 6] {
        let mut host = Host::under(rules);
        host.keep("mod", revoke("mod/stolen"));
        host.keep("mod", ban("bob", true));
        host.restore_sealed();
        host.report("owner");
        host.report("mod/stolen");
        assert_eq!(host.seal().is_some(), rules == 6);
    }
}

#[test]
fn moderation_waits_for_no_equal_or_junior_and_not_for_its_own_report() {
    let mut host = Host::new();
    let spec = role("helpers", 1, &[Permission::Channels, Permission::Invite]);
    let helpers = host.keep("owner", Action::CreateRole { spec }).written.id;
    for (role, member) in [(host.moderators, did("ann")), (helpers, did("bob"))] {
        let on = true;
        host.keep("owner", Action::AssignRole { role, member, on });
    }
    host.back_up();
    host.restore_sealed();
    let names = ["owner", "mod", "ann", "bob"];
    let limits = names.map(|it| host.draft(it, host.slow(60)));
    let doubts = |host: &mut Host| limits.each_ref().map(|it| is_doubted(host.replay(it)));
    assert_eq!(doubts(&mut host), [true; 4]);
    names.iter().for_each(|it| host.confirm(it));
    assert_eq!(doubts(&mut host), [false, true, true, true]);
    host.report("owner");
    assert_eq!(doubts(&mut host), [false, false, false, true]);
    host.report("mod");
    host.report("ann");
    assert!(matches!(host.replay(&limits[3]), Answer::Saved(_)));
    assert_eq!(host.awaited(), [did("bob")]);
}

#[test]
fn a_moderator_acts_without_an_absent_owner_once_the_operator_has_ended_the_seal() {
    let mut host = Host::new();
    host.restore_sealed();
    host.keep("ann", Action::Leave {});
    host.reopen(&[]);
    host.keep("mod", ban("bob", true));
}
