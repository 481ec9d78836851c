//! What the formats accept and refuse.

mod atproto;

use hearth_core::log::frame::Outgoing;
use hearth_core::wire::{Beat, ClientMessage, Pass};
use hearth_core::*;
use ipld_core::ipld;

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

const GROUP: GroupId = GroupId([7; 20]);

fn sealed(device: &Device, actions: Vec<Action>) -> Blob {
    let draft = |action| {
        device.draft(
            Some(GROUP),
            &Edit {
                created_us: 5,
                nonce: Nonce([1; 8]),
                after: None,
                action,
            },
        )
    };
    let drafts: Vec<_> = actions
        .into_iter()
        .map(|action| draft(action).unwrap())
        .collect();
    device.seal(Some(GROUP), drafts.iter())
}

fn post() -> Action {
    Action::Post {
        channel: EditId([2; 28]),
        content: Content::of(b"hello"),
        parent: None,
    }
}

#[test]
fn no_flipped_bit_leaves_a_run_genuine() {
    let run = sealed(
        &Device::granted(&key(1), key(2)),
        vec![post(), Action::Leave {}],
    );
    assert_eq!(Run::open(&run).unwrap().verify(), Ok(()));
    for bit in 0..run.len() * 8 {
        let mut damaged = run.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(
            Run::open(&damaged).and_then(|run| run.verify()).is_err(),
            "bit {bit}"
        );
    }
}

#[test]
fn an_edit_keeps_its_id_in_other_company() {
    let device = Device::granted(&key(1), key(2));
    let alone = Run::open(&sealed(&device, vec![post()])).unwrap();
    let second = Run::open(&sealed(&device, vec![Action::Leave {}, post()])).unwrap();
    assert_eq!(alone.edits[0], second.edits[1]);
}

#[test]
fn a_key_cannot_speak_for_a_member_who_did_not_grant_it() {
    let victim = Did::of(&key(9).public());
    for forger in [Device::granted(&key(1), key(2)), Device::root(key(1))] {
        let run = sealed(
            &Device {
                author: victim,
                ..forger
            },
            vec![post()],
        );
        assert!(Run::open(&run).unwrap().verify().is_err());
    }
}

#[test]
fn a_device_revokes_another_only_on_the_root_keys_word() {
    let (root, device) = (Device::root(key(1)), Device::granted(&key(1), key(2)));
    let holds = |signer: &Device, revoked: u8, sig: Option<hearth_core::Signature>| {
        let edit = Edit {
            created_us: 5,
            nonce: Nonce([1; 8]),
            after: None,
            action: Action::RevokeKey {
                key: key(revoked).public(),
                sig: sig.map(Box::new),
            },
        };
        signer.draft(Some(GROUP), &edit).is_ok_and(|draft| {
            let run = signer.seal(Some(GROUP), [&draft].into_iter());
            Run::open(&run).unwrap().verify().is_ok()
        })
    };
    let word = |by, revoked| Some(Device::revocation(&key(by), key(revoked).public()));
    assert!(holds(&root, 3, None) && holds(&device, 3, word(1, 3)));
    let grant = Some(Device::grant(&key(1), key(3).public()));
    for sig in [None, word(2, 3), word(1, 4), grant] {
        assert!(!holds(&device, 3, sig));
    }
    assert!(!holds(&root, 1, None) && !holds(&device, 1, word(1, 1)));
}

#[test]
fn keys_that_anyone_can_sign_for_are_refused_alone_and_in_a_batch() {
    let mut identity = [0; 32];
    identity[0] = 1;
    let mut past_the_prime = [0xff; 32];
    (past_the_prime[0], past_the_prime[31]) = (0xee, 0x7f);
    let mut sig = [0; 64];
    sig[0] = 1;
    let message = Hash([3; 32]);
    let good = Claim {
        key: key(1).public(),
        message,
        sig: key(1).sign(&message),
    };
    assert!(good.holds() && Claim::all_hold([&good, &good], [1; 32]));
    for weak in [identity, past_the_prime, [0; 32]] {
        let claim = Claim {
            key: PublicKey(weak),
            message,
            sig: Signature(sig),
        };
        assert!(!claim.holds() && !Claim::all_hold([&good, &claim], [1; 32]));
    }
}

#[test]
fn a_pass_works_only_at_the_host_that_it_names() {
    let pass = Pass::new(
        &Device::granted(&key(1), key(2)),
        key(5).public(),
        vec![1, 2, 3].into(),
    );
    assert_eq!(pass.verify(key(5).public()), Ok(()));
    assert!(pass.verify(key(6).public()).is_err());
}

#[test]
fn a_frame_refuses_a_missing_or_altered_section_and_drops_a_wrong_body() {
    let entry = |seq, effect| Entry {
        seq,
        time_ms: 0,
        id: EditId([seq as u8; 28]),
        author: Did::of(&key(1).public()),
        effect,
    };
    let post = |channel| {
        Effect::Post(log::entry::Posted {
            at: PostAt { channel, index: 0 },
            cid: Cid::of(b"hi"),
            size: 2,
            parent: None,
        })
    };
    let entries = [
        entry(4, post(1)),
        entry(5, Effect::CloseChannel { channel: 1 }),
        entry(6, post(0)),
    ];
    let encoded = entries.each_ref().map(cbor::encode);
    let bodies = [Some(&b"hi"[..]), None, Some(b"no")];
    let outgoing = (0..3).map(|n| Outgoing {
        seq: entries[n].seq,
        section: entries[n].section(),
        bytes: &encoded[n],
        body: bodies[n],
    });
    let mut frame = Frame::seal(GROUP, 1, outgoing, &key(5)).unwrap();
    assert!(frame.header.verify(key(6).public()).is_err());
    let header = frame.header.verify(key(5).public()).unwrap();

    let all = frame.entries(&header, None).unwrap();
    assert!(all.iter().map(|incoming| &incoming.entry).eq(&entries));
    assert!(
        all.iter()
            .map(|incoming| incoming.body)
            .eq([bodies[0], None, None])
    );

    frame.sections.pop();
    assert!(frame.entries(&header, None).is_err());
    assert_eq!(frame.entries(&header, Some(&[0])).unwrap().len(), 2);
    frame.sections[0].entries = frame.sections[1].entries.clone();
    assert!(frame.entries(&header, Some(&[0])).is_err());
}

#[test]
fn a_message_of_an_unknown_kind_is_ignored() {
    let ping = ClientMessage::Ping(Beat { token: 3 });
    let mut bytes = ping.encode();
    assert_eq!(ClientMessage::decode(&bytes), Ok(Some(ping)));
    let name = bytes.iter().position(|&byte| byte == b'#').unwrap();
    bytes[name + 1] = b'z';
    assert_eq!(ClientMessage::decode(&bytes), Ok(None));
}

#[test]
fn a_record_forbids_caching_wherever_it_says_so() {
    let forbids = |record| Record::forbids_caching(&cbor::encode(&record));
    assert!(forbids(ipld!({"text": "a", "uncacheable": true})));
    assert!(forbids(
        ipld!({"uncacheable": true, "a key that sorts later": 1})
    ));
    assert!(!forbids(
        ipld!({"uncacheable": false, "text": "uncacheable"})
    ));
    assert!(!forbids(
        ipld!({"text": "a", "quoted": {"uncacheable": true}})
    ));
    // Keys out of order.
    assert!(Record::forbids_caching(
        b"\xa2\x6buncacheable\xf5\x64text\x61a"
    ));
}
