//! Lost edits that come back after what had followed them.

use hearth_core::*;

use crate::losses::Host;

#[test]
fn a_renaming_returns_after_its_channels_closing() {
    let mut host = Host::new();
    let create = Action::CreateChannel {
        name: "rude".into(),
    };
    let channel = host.keep("owner", create).written.id;
    host.back_up();
    let rename = Action::RenameChannel {
        channel,
        replaces: channel,
        name: "polite".into(),
    };
    let mut renaming = host.keep("mod", rename);
    let mut closing = host.keep("owner", Action::CloseChannel { channel });
    host.restore();
    host.take_back(&mut closing);
    host.take_back(&mut renaming);
    let (_, found) = host.core().channel(&channel).unwrap();
    assert!(found.closed.is_some());
    assert_eq!(&*found.name, "polite");
}

#[test]
fn a_pin_returns_after_its_posts_retraction() {
    for (rules, lists) in [(5, 0), (6, 1)] {
        let mut host = Host::under(rules);
        let post = host.keep("ann", host.post()).written.id;
        host.back_up();
        let (list, below) = ("best".into(), None);
        let mut pin = host.keep("mod", Action::Pin { list, post, below });
        let mut retraction = host.keep("ann", Action::Retract { post });
        assert_eq!(host.core().lists[0].pinned().count(), 1);
        host.restore();
        host.take_back(&mut retraction);
        host.take_back(&mut pin);
        assert_eq!(host.core().lists.len(), lists);
    }
}

#[test]
fn a_reply_stays_in_its_thread_though_its_parents_retraction_returns_first() {
    let mut host = Host::new();
    let mut top = host.keep("owner", host.post());
    let mut middle = host.keep("ann", host.reply(Some(top.written.id)));
    let post = middle.written.id;
    let mut last = host.keep("bob", host.reply(Some(post)));
    let mut retraction = host.keep("ann", Action::Retract { post });
    host.restore();
    for kept in [&mut retraction, &mut top, &mut middle, &mut last] {
        host.take_back(kept);
    }
    let Effect::Post(posted) = &host.entry(host.head()).effect else {
        panic!("the reply is void");
    };
    assert_eq!(posted.parent, Some(1));
    let sequel = host.entry(host.head() - 1);
    let at = Some(PostAt {
        index: 1,
        ..posted.at
    });
    assert_eq!(sequel.effect, Effect::Retract { post, at });
    assert!(sequel.is_hosts() && sequel.author == crate::stage::did("ann"));
}
