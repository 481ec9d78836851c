use hearth_client::replay::*;
use hearth_core::*;
use rand::prelude::*;

use crate::host::{Host, device, key};
use crate::random::act;

/// What a host would serve.
struct Served(Heading, std::vec::IntoIter<Part>);

impl Source for Served {
    fn heading(&self) -> &Heading {
        &self.0
    }

    fn next_part(&mut self) -> Result<Option<Part>, Failure> {
        Ok(self.1.next())
    }
}

/// The host signs whatever its log now holds, with the state that follows from it.
fn serve(host: &mut Host, meddle: impl FnOnce(&mut Vec<Part>)) -> Served {
    host.flush();
    host.flushed.pages.clear();
    for entry in &host.ledger.entries {
        for key in entry.touches() {
            let page = host.flushed.pages.entry(key);
            page.or_insert(Page::empty(key)).apply(key, entry);
        }
    }
    let parts = (0..host.head()).step_by(100).map(|after| {
        let last = (after + 100).min(host.head());
        Part {
            frame: host.frame(after, last, None, true).unwrap(),
            evidence: host.evidence[after as usize..last as usize].to_vec(),
            precedents: Vec::new(),
        }
    });
    let mut parts = parts.collect();
    meddle(&mut parts);
    let heading = Heading::new(host.group, host.key.public(), host.checkpoint().unwrap());
    Served(heading, parts.into_iter())
}

fn lively_host() -> Host {
    let (mut host, mut posts, mut rng) = (Host::new(), Vec::new(), SmallRng::seed_from_u64(1));
    (0..700).for_each(|_| act(&mut host, &mut posts, &mut rng));
    host
}

fn finding(source: &mut dyn Source, depth: Depth) -> String {
    match check(source, depth, &mut |_, _| {}) {
        Ok(checkpoint) => format!("sound to {}", checkpoint.seq),
        Err(failure) => failure.to_string(),
    }
}

#[test]
fn an_export_passes_its_audit_and_holds_no_body() {
    let (mut host, mut file) = (lively_host(), Vec::new());
    host.post("ann", 0, "a secret");
    export(&mut serve(&mut host, |_| {}), &mut file, &mut |_, _| {}).unwrap();
    let mut source = ExportFile::open(&file[..]).unwrap();
    let sound = format!("sound to {}", host.head());
    assert_eq!(finding(&mut source, Depth::Audit), sound);
    assert!(!file.windows(8).any(|it| it == b"a secret"));
}

#[test]
fn an_export_holds_only_the_id_of_a_rejected_edit_and_passes_its_audit() {
    let (mut host, mut file) = (Host::new(), Vec::new());
    let (banned, post) = (device("ann"), host.post("ann", 0, "spam"));
    let (member, name) = (banned.author, "refused words".into());
    host.write("owner", Action::Ban { member, on: true });
    let signed =
        [Action::SetName { name }, Action::Retract { post }].map(|it| host.sign("ann", it));
    let drafts = signed.each_ref().map(|(id, alone)| Draft {
        id: *id,
        bytes: Run::open(&alone.run).unwrap().run.edits.remove(0),
    });
    let [(rejected, mut both), _] = signed;
    both.run = banned.seal(Some(host.group), drafts.iter());
    let answers = host.submit(&both);
    assert!(matches!(
        answers[..],
        [Answer::Rejected(_), Answer::Saved(_)]
    ));

    export(&mut serve(&mut host, |_| {}), &mut file, &mut |_, _| {}).unwrap();
    assert!(!String::from_utf8_lossy(&file).contains("refused words"));
    let audit = |file: &[u8]| {
        check(
            &mut ExportFile::open(file).unwrap(),
            Depth::Audit,
            &mut |_, _| {},
        )
    };
    assert_eq!(audit(&file).unwrap().seq, host.head());
    let stub = file.windows(28).position(|it| it == rejected.0).unwrap();
    file[stub + 20] ^= 1;
    assert!(matches!(audit(&file), Err(Failure::Unsound { seq, .. }) if seq == host.head()));
}

#[test]
fn no_damaged_or_shortened_export_passes() {
    let (mut host, mut file) = (Host::new(), Vec::new());
    host.chatter(2);
    export(&mut serve(&mut host, |_| {}), &mut file, &mut |_, _| {}).unwrap();
    let passes = |file: &[u8]| {
        let source = ExportFile::open(file);
        source.is_ok_and(|mut it| check(&mut it, Depth::Audit, &mut |_, _| {}).is_ok())
    };
    for place in (0..file.len()).step_by(7) {
        assert!(!passes(&file[..place]), "cut at {place}");
        file[place] ^= 4;
        assert!(!passes(&file), "flipped at {place}");
        file[place] ^= 4;
    }
}

#[test]
fn a_replay_finds_a_missing_range_and_a_wrong_root() {
    let mut host = lively_host();
    let mut gapped = serve(&mut host, |parts| drop(parts.remove(1)));
    assert!(finding(&mut gapped, Depth::Replay).contains("entry 101: it is missing"));

    let mut wrong_state = serve(&mut host, |_| {});
    host.flushed.pages.remove(&PageKey::Marks(0, 0));
    wrong_state.0.checkpoint = host.checkpoint().unwrap();
    assert!(finding(&mut wrong_state, Depth::Replay).contains("the state's root"));

    let mut wrong_log = serve(&mut host, |_| {});
    host.flushed.entries[9].time_ms += 1;
    wrong_log.0.checkpoint = host.checkpoint().unwrap();
    assert!(finding(&mut wrong_log, Depth::Replay).contains("the log's root"));

    host.key = key("impostor");
    assert!(finding(&mut serve(&mut host, |_| {}), Depth::Replay).contains("founding entry"));
}

#[test]
fn an_audit_finds_what_a_dishonest_host_put_in_its_log() {
    /// Makes the last entry claim to be this edit of "bob".
    fn substitute(host: &mut Host, action: Action) {
        let (id, submission) = host.sign("bob", action);
        let entry = host.ledger.entries.last_mut().unwrap();
        (entry.id, entry.author) = (id, device("bob").author);
        *host.evidence.last_mut().unwrap() = submission.run;
    }
    type Cheat = fn(&mut Host, EditId);
    let cheats: [(&str, Cheat); 6] = [
        ("no signed edit", |host, _| {
            host.ledger.entries[6].id.0[20] ^= 1
        }),
        ("a signature does not match", |host, _| {
            let mut run: Run = cbor::decode(&host.evidence[6]).unwrap();
            run.sig.0[0] ^= 1;
            host.evidence[6] = Blob::of(&run);
        }),
        ("not what its author signed", |host, _| {
            host.ledger.entries[6].author = device("bob").author;
        }),
        ("the rules reject it (not_permitted)", |host, post| {
            substitute(host, Action::Hide { post, on: true });
        }),
        ("it repeats entry 6", |host, _| {
            let repeated = host.ledger.entries[5].clone();
            host.ledger.entries[6] = Entry { seq: 7, ..repeated };
        }),
        ("older than the one before", |host, _| {
            host.ledger.entries[6].time_ms = 0
        }),
    ];
    for (expected, cheat) in cheats {
        let mut host = Host::new();
        let post = host.post("ann", 0, "hello");
        host.write("owner", Action::Hide { post, on: true });
        cheat(&mut host, post);
        assert_eq!(
            finding(&mut serve(&mut host, |_| {}), Depth::Replay),
            "sound to 7"
        );
        let found = finding(&mut serve(&mut host, |_| {}), Depth::Audit);
        assert!(
            found.contains("entry 7") && found.contains(expected),
            "{found}"
        );
    }
}

#[test]
fn an_audit_passes_across_a_change_of_rules_but_not_one_that_is_misstated() {
    let mut host = Host::under(1);
    host.post("ann", 0, "before");
    let audit = |host: &mut Host| finding(&mut serve(host, |_| {}), Depth::Audit);
    assert_eq!(audit(&mut host), "sound to 6");
    host.rules = 2;
    host.post("ann", 0, "after");
    assert_eq!(host.upgrades.0, [7]);
    assert_eq!(audit(&mut host), "sound to 7");

    for (rules, upgrades) in [
        (2, vec![]),
        (2, vec![8]),
        (2, vec![0]),
        (1, vec![7]),
        (0, vec![]),
    ] {
        (host.rules, host.upgrades.0) = (rules, upgrades);
        assert!(audit(&mut host).contains("which rules decided"));
    }
    (host.rules, host.upgrades.0) = (99, vec![7; 98]);
    assert!(audit(&mut host).contains("version 99 of the rules"));
    for depth in [Depth::Audit, Depth::Replay] {
        let mut unreadable = serve(&mut host, Vec::clear);
        let failure = check(&mut unreadable, depth, &mut |_, _| {});
        assert!(matches!(failure, Err(Failure::Newer(99))));
    }
}

#[test]
fn an_audit_holds_each_entry_to_the_rules_of_its_own_time() {
    let mut host = Host::under(1);
    let twin = |name: &str| Action::CreateChannel { name: name.into() };
    host.write("owner", twin("General"));
    host.rules = 2;
    host.post("ann", 0, "hello");
    let audit = |host: &mut Host| finding(&mut serve(host, |_| {}), Depth::Audit);
    assert_eq!(audit(&mut host), "sound to 7");

    // The host goes back to the rules that let it in, for one entry.
    host.rules = 1;
    host.write("owner", twin("Random"));
    host.rules = 2;
    assert!(audit(&mut host).contains("entry 8: the rules reject it (name_taken)"));
}

#[test]
fn an_audit_lets_time_fall_only_by_a_whole_reset_as_the_rules_give_it() {
    type Cheat = fn(&mut Vec<Entry>);
    let cheats: [(u16, &str, Cheat); 5] = [
        (2, "sound to 9", |_| {}),
        (1, "entry 7: no reset of the time", |_| {}),
        (2, "entry 7: it is older", |plan| plan.clear()),
        (2, "entry 8: it cuts short", |plan| plan.truncate(1)),
        (2, "entry 8: no reset of the time", |plan| {
            if let Effect::Timeout { until, .. } = &mut plan[1].effect {
                *until += 1;
            }
        }),
    ];
    for (rules, expected, cheat) in cheats {
        const AHEAD_MS: u64 = 1 << 40;
        let mut host = Host::under(rules);
        let timeout = Action::Timeout {
            member: device("bob").author,
            until: AHEAD_MS + 60_000,
            lasts: None,
            saw: None,
        };
        host.write("owner", timeout);
        host.ledger.entries[5].time_ms = AHEAD_MS;
        let audit = host.ledger.pages.get_mut(&PageKey::Audit(0));
        if let Some(Page::Audit(acts)) = audit {
            acts.last_mut().unwrap().time_ms = AHEAD_MS;
        }
        let Ok(mut plan) = rules::reset::plan(&mut host.ledger, AHEAD_MS, 1006);
        cheat(&mut plan);
        for entry in plan {
            let Ok(()) = rules::reset::enter(&mut host.ledger, entry);
        }
        host.post("ann", 0, "after");
        let found = finding(&mut serve(&mut host, |_| {}), Depth::Audit);
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn an_honest_log_that_a_rejected_edit_has_shaped_is_not_called_wrong() {
    for (is_tried, expected) in [(false, "sound to 10"), (true, "entry 10 cannot be checked")] {
        let mut host = Host::under(4);
        let channel = host.channels[0];
        let limit = |read_only, slow| Action::LimitChannel {
            channel,
            read_only,
            slow,
            saw: None,
        };
        host.write("owner", limit(Some(true), None));
        let (id, mut lost) = host.sign("owner", limit(Some(false), None));
        let (_, outdated) = host.sign("owner", limit(Some(false), Some(0)));

        let (epoch, time_ms) = (2, host.ledger.entries[5].time_ms);
        let step = page::SealStep::Waits {
            epoch,
            after: host.head(),
            awaited: vec![page::Awaited {
                did: device("owner").author,
                key: None,
            }],
            more: false,
            missing: Vec::new(),
        };
        host.epoch = epoch;
        let Ok(entry) = rules::seal::entry_for(&mut host.ledger, step, time_ms);
        let Ok(()) = rules::reset::enter(&mut host.ledger, entry);
        host.write("owner", limit(None, Some(60)));
        host.write(
            "owner",
            Action::Report {
                epoch,
                devices: Vec::new(),
            },
        );
        is_tried.then(|| host.submit(&outdated));

        let row = Attested {
            id,
            verdict: Verdict::Saved(7),
            time_ms,
        };
        let said = Attestation::all_of(host.group, (1, None), &[(row, None)]);
        lost.grounds = Some(Grounds::Attested(vec![Signed::new(&said[0], &host.key)]).into());
        host.submit(&lost);
        let precedent = Precedent::of(host.group, id, &said).unwrap();
        let shown = wire::call::EditPrecedent { id, precedent };
        let mut served = serve(&mut host, |parts| parts[0].precedents.push(shown));
        let found = finding(&mut served, Depth::Audit);
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn an_audit_finds_that_a_host_has_not_retracted_a_post_whose_retraction_was_back_first() {
    for (is_honest, goes_on, expected) in [
        (true, true, "sound to 9"),
        (true, false, "sound to 8"),
        (false, true, "entry 8: the host has left out"),
        (false, false, "entry 8: the host has left out"),
    ] {
        let mut host = Host::new();
        let (channel, content) = (host.channels[0], Content::of(b"regretted"));
        let post = Action::Post {
            channel,
            content,
            parent: None,
        };
        let (post, lost) = host.sign("ann", post);
        let retraction = host.sign("ann", Action::Retract { post });
        host.epoch = 2;
        let mut shown = Vec::new();
        for (seq, (id, mut lost)) in [(7, retraction), (6, (post, lost))] {
            let row = Attested {
                id,
                verdict: Verdict::Saved(seq),
                time_ms: host.ledger.entries[4].time_ms,
            };
            let said = Attestation::all_of(host.group, (1, None), &[(row, None)]);
            lost.grounds = Some(Grounds::Attested(vec![Signed::new(&said[0], &host.key)]).into());
            host.submit(&lost);
            let precedent = Precedent::of(host.group, id, &said).unwrap();
            shown.push(wire::call::EditPrecedent { id, precedent });
        }
        if is_honest {
            let now_ms = host.ledger.entries[6].time_ms;
            let Ok(due) = rules::sequel::next(&mut host.ledger, host.rules, now_ms);
            let Ok(()) = rules::reset::enter(&mut host.ledger, due.unwrap());
            host.evidence.push(host.evidence[6].clone());
        }
        goes_on.then(|| host.post("bob", 0, "later"));
        let mut served = serve(&mut host, |parts| parts[0].precedents = shown);
        let found = finding(&mut served, Depth::Audit);
        assert!(found.contains(expected), "{found}");
    }
}

#[test]
fn an_audit_finds_that_a_host_has_left_an_invite_standing_after_a_loss() {
    for (is_honest, expected) in [
        (true, "sound to 8"),
        (false, "entry 8: the host has left out"),
    ] {
        let mut host = Host::new();
        let invite = Action::CreateInvite {
            key: key("invite").public(),
            uses: 1,
            expires: limits::TIME_MAX,
            lasts: None,
        };
        host.write("owner", invite);
        let (epoch, time_ms) = (2, host.ledger.entries[5].time_ms);
        let step = page::SealStep::Waits {
            epoch,
            after: host.head(),
            awaited: Vec::new(),
            more: true,
            missing: Vec::new(),
        };
        host.epoch = epoch;
        let Ok(entry) = rules::seal::entry_for(&mut host.ledger, step, time_ms);
        let Ok(()) = rules::reset::enter(&mut host.ledger, entry);
        if is_honest {
            let Ok(due) = rules::sequel::next(&mut host.ledger, host.rules, time_ms);
            let Ok(()) = rules::reset::enter(&mut host.ledger, due.unwrap());
        }
        let (entries, last) = (host.ledger.entries.len(), host.evidence[5].clone());
        host.evidence.resize(entries, last);
        let found = finding(&mut serve(&mut host, |_| {}), Depth::Audit);
        assert!(found.contains(expected), "{found}");
    }
}
