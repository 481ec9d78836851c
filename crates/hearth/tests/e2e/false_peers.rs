//! Peers who lie, and peers who ask for what is not theirs.

use std::io::{Read, Write};
use std::net::TcpStream;

use hearth_client::peer::{Batch, Card, Index, Item, Stamp};
use hearth_core::log::frame::Outgoing;
use hearth_core::wire::call::Body;
use hearth_core::{
    Action, Blob, Content, Device, Edit, EditId, Frame, GroupId, Nonce, PostAt, Reason, Receipt,
    Record, Rejection, Run, Salt, SecretKey, Signed, Verdict, cbor,
};

use crate::harness::{Cli, Dev, Fields, MockPeer, Question, eventually};

fn stranger() -> SecretKey {
    SecretKey::from_seed(&rand::random())
}

/// An edit from the dawn of time, in a run of its own.
fn seal(device: &Device, group: GroupId, action: Action) -> Blob {
    let edit = Edit {
        created_us: 1,
        nonce: Nonce(rand::random()),
        after: None,
        action,
    };
    device.seal(
        Some(group),
        [&device.draft(Some(group), &edit).unwrap()].into_iter(),
    )
}

/// Whether `server` gives `device` anything at all of a group, by any question.
fn tells(server: &Cli, device: &Device, group: GroupId, ids: &[EditId]) -> bool {
    let mut peer = MockPeer::dial(server, device, &[group]).unwrap();
    let (ranges, posts) = (
        Index::default().open(),
        vec![PostAt {
            channel: 0,
            index: 0,
        }],
    );
    let nothing = Index::default().answer(&ranges).unwrap();
    let told = [
        peer.named.contains(&group),
        *peer.ask::<Blob>(Question::Ranges {
            group,
            ranges: ranges.into(),
        }) != nothing,
        !peer
            .ask::<Batch>(Question::Items {
                group,
                ids: ids.into(),
                bare: false,
                public: false,
            })
            .items
            .is_empty(),
        !peer
            .ask::<Vec<Signed<Receipt>>>(Question::Verdicts {
                group,
                ids: ids.into(),
            })
            .is_empty(),
        !peer
            .ask::<Vec<Frame>>(Question::Frames { group, after: 1 })
            .is_empty(),
        !peer
            .ask::<Vec<Body>>(Question::Bodies { group, posts })
            .is_empty(),
    ];
    assert!(told == [true; 6] || told == [false; 6], "{told:?}");
    told[0]
}

#[test]
fn a_private_group_is_told_only_to_a_current_members_device() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    let saved = a.ok(&["post", group, "general", "between us"]);
    a.texts(group);
    let lost = saved
        .text("uri")
        .replace(&saved.text("id"), &EditId([0; 28]).to_string());
    let waiting = a.queue(&["post", group, "general", "waits", "--reply-to", &lost]);
    let ids = [saved, waiting].map(|edit| edit.text("id").parse().unwrap());
    let told = |device: &Device| tells(&a, device, group.parse().unwrap(), &ids);

    let (root, spare) = (b.root(), Device::granted(&b.root().key, stranger()));
    assert!(told(&spare));
    assert!(!told(&Device::root(stranger())));
    b.run(&[
        "device",
        "revoke",
        &spare.key.public().to_string(),
        "--wait",
        "90",
    ]);
    assert!(!told(&spare) && told(&root));
    a.ok(&["ban", group, &b.did()]);
    assert!(!told(&root));

    let impostor = Device {
        key: stranger(),
        ..Device::granted(&a.root().key, stranger())
    };
    assert!(MockPeer::dial(&a, &impostor, &[]).is_err());
}

#[test]
fn a_server_that_cannot_confirm_its_members_gives_an_unchosen_peer_nothing_private() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_private_with(&[&b]);
    // The counts below cover every group that the two share.
    b.texts("Fireside");
    dev.go_offline("home-b");
    a.post(group, "between us");
    a.ok(&["read", group]);
    dev.go_offline("home-a");
    a.queue(&["post", group, "general", "queued"]);
    let met = b.meet_once(&a);
    assert_eq!([&met["taken"], &met["entries"], &met["bodies"]], [0; 3]);
    assert_eq!(a.meet_once(&b)["given"], 1);
    assert!(b.stale_texts(group).is_empty());
}

/// What a peer answers with. Where it has nothing, it answers truly that it has nothing.
#[derive(Default)]
pub(crate) struct Lies {
    pub(crate) frames: Vec<Frame>,
    pub(crate) receipts: Vec<Signed<Receipt>>,
    pub(crate) items: Vec<Item>,
    pub(crate) bodies: Vec<Body>,
}

impl Lies {
    /// Returns whether the server heard them out.
    pub(crate) fn tell(self, server: &Cli, device: &Device, group: GroupId) -> bool {
        let stamp = |item: &Item| Stamp {
            id: Run::open(&item.run).unwrap().edits[0].0,
            marks: 0,
        };
        let index: Index = self.items.iter().map(stamp).collect();
        MockPeer::dial(server, device, &[group])
            .unwrap()
            .serve(|peer, question| match question {
                Question::Ranges { ranges, .. } => {
                    peer.send(&Blob::from(index.answer(&ranges).unwrap()))
                }
                Question::Items { ids, .. } => peer.send(&Batch {
                    answered: ids.len(),
                    items: self.items.clone(),
                    epoch: Some(1),
                }),
                Question::Verdicts { .. } => peer.send(&self.receipts),
                Question::Frames { .. } => peer.send(&self.frames),
                _ => peer.send(&self.bodies),
            })
    }
}

#[test]
fn a_carrier_keeps_no_record_that_forbids_caching_though_no_flag_says_so() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let name = &a.found_with(&[&b]);
    let (group, giver): (GroupId, _) = (name.parse().unwrap(), b.root());
    a.fresh(&["members", name]);
    dev.go_offline("home-a");
    let item = |(text, uncacheable): (&str, _)| {
        let body = Blob::of(&Record {
            uncacheable,
            ..Record::post(text.into(), Salt([0; 16]))
        });
        let post = Action::Post {
            channel: EditId([0; 28]),
            content: Content::of(&body),
            parent: None,
        };
        Item {
            run: seal(&giver, group, post),
            body: Some(body),
            ..Item::default()
        }
    };
    let items = [("not to be kept", true), ("fit to be kept", false)]
        .map(item)
        .into();
    assert!(
        Lies {
            items,
            ..Lies::default()
        }
        .tell(&a, &giver, group)
    );
    assert_eq!(a.carrying(), 2);
    assert!(!dev.files_holding("home-a", "fit to be kept").is_empty());
    assert!(dev.files_holding("home-a", "not to be kept").is_empty());
}

#[test]
fn a_lying_peer_forges_no_verdict_entry_edit_or_text() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let name = &a.found_with(&[&b]);
    let (group, liar): (GroupId, _) = (name.parse().unwrap(), b.root());
    a.fresh(&["members", name]);
    dev.go_offline("home-a");
    let true_post = b.ok(&["post", name, "general", "the truth"]);
    let queued = a.queue(&["post", name, "general", "queued"]);
    let id = queued.text("id").parse().unwrap();
    let tell = |lies: Lies| lies.tell(&a, &liar, group);

    let mut honest = MockPeer::dial(&b, &a.root(), &[group]).unwrap();
    let frames: Vec<Frame> = honest.ask(Question::Frames { group, after: 3 });
    let ids = vec![true_post.text("id").parse().unwrap()];
    let receipts: Vec<Signed<Receipt>> = honest.ask(Question::Verdicts { group, ids });

    // A verdict: signed by the liar, under the host's signature for another, or the other itself.
    let banned = Rejection {
        reason: Reason::Banned,
        cause: Some(4),
    };
    for verdict in [Verdict::Saved(4), Verdict::Rejected(banned)] {
        let receipt = Receipt {
            id,
            verdict,
            ..receipts[0].unverified().unwrap()
        };
        let mut forged = Signed::new(&receipt, &liar.key);
        for sig in [forged.sig, receipts[0].sig] {
            forged.sig = sig;
            assert!(!tell(Lies {
                receipts: vec![forged.clone()],
                ..Lies::default()
            }));
        }
    }
    assert!(tell(Lies {
        receipts,
        ..Lies::default()
    }));

    // An entry: in a frame of the liar's, or under the host's header.
    let header = frames[0].header.unverified().unwrap();
    let mut entry = frames[0].entries(&header, None).unwrap().remove(0).entry;
    (entry.id, entry.author) = (id, a.root().author);
    let bytes = &cbor::encode(&entry);
    let outgoing = Outgoing {
        seq: 4,
        section: Some(0),
        bytes,
        body: None,
    };
    let mut forged = Frame::seal(group, header.epoch, [outgoing], &liar.key).unwrap();
    for header in [forged.header.clone(), frames[0].header.clone()] {
        forged.header = header;
        assert!(!tell(Lies {
            frames: vec![forged.clone()],
            ..Lies::default()
        }));
    }
    assert_eq!(a.edit(&queued)["status"], "pending");
    assert_eq!(a.ok(&["read", name])["seq"], 3);

    // A text for a true entry.
    let lie = Blob::of(&Record::post("a lie".into(), Salt([0; 16])));
    let uri = true_post.text("uri").parse().unwrap();
    let bodies = vec![Body {
        uri,
        bytes: lie.clone(),
        uncached: false,
    }];
    assert!(tell(Lies {
        frames,
        bodies,
        ..Lies::default()
    }));
    assert_eq!(
        a.ok(&["read", name]).column("posts", "status"),
        ["unavailable"]
    );

    // An edit in another's name, or with another text than it pins.
    let seal = |device, action| seal(device, group, action);
    let impostor = Device {
        key: stranger(),
        ..Device::granted(&a.root().key, stranger())
    };
    let post = Action::Post {
        channel: id,
        content: Content::of(b"true"),
        parent: None,
    };
    for (run, body) in [
        (seal(&impostor, Action::Retract { post: id }), None),
        (seal(&liar, post), Some(lie)),
    ] {
        assert!(!tell(Lies {
            items: vec![Item {
                run,
                body,
                ..Item::default()
            }],
            ..Lies::default()
        }));
    }
    assert_eq!(a.carrying(), 0);

    // Its own retraction of another's post, said to be saved, is only one more edit to carry.
    let (run, verdict) = (
        seal(&liar, Action::Retract { post: id }),
        Some(Verdict::Saved(5)),
    );
    assert!(tell(Lies {
        items: vec![Item {
            run,
            verdict,
            erased: true,
            ..Item::default()
        }],
        ..Lies::default()
    }));
    assert_eq!(a.carrying(), 1);
    assert!(a.records(name).contains(&"queued".into()));
    assert!(dev.files_holding("home-a", "a lie").is_empty());
}

#[test]
fn edits_that_wait_for_ever_hold_up_nobody_elses() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = dev.add_home("home-c");
    let name = &a.found_with(&[&b, &c]);
    let (group, liar) = (name.parse().unwrap(), c.root());
    b.fresh(&["members", name]);
    a.fresh(&["members", name]);
    dev.go_offline("home-a");
    dev.go_offline("home-b");
    for _ in 0..3 {
        let action = Action::Hide {
            post: EditId([0; 28]),
            on: true,
        };
        let junk = (0..1000).map(|_| Item {
            run: seal(&liar, group, action.clone()),
            ..Item::default()
        });
        assert!(
            Lies {
                items: junk.collect(),
                ..Lies::default()
            }
            .tell(&b, &liar, group)
        );
    }
    a.queue(&["post", name, "general", "behind all that"]);
    a.meet_once(&b);
    assert_eq!(b.carrying(), 3001);
    dev.go_online("home-b");
    eventually("it is saved", || c.texts(name) == ["behind all that"]);
}

#[test]
fn the_door_for_peers_survives_noise_and_only_the_named_key_is_believed() {
    let dev = Dev::start();
    let (a, b) = dev.members();
    let Card { endpoint, .. } = a.peer_address().parse().unwrap();
    for noise in [
        &b"GET / HTTP/1.0\r\n\r\n"[..],
        &[0xff; 4096],
        &[0x16, 3, 1, 0, 1, 0],
    ] {
        let mut stream = TcpStream::connect(endpoint.to_string()).unwrap();
        stream.write_all(noise).unwrap();
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        let mut reply = Vec::new();
        let _ = stream.read_to_end(&mut reply);
        assert!(reply.len() < 16);
    }
    let wrong = Card {
        key: stranger().public(),
        endpoint,
    }
    .to_string();
    let met = b.ok(&["peer", "add", &wrong]);
    assert!(
        met["last"].text("error").contains("no member here"),
        "{met}"
    );
    assert_eq!(b.run(&["peer", "sync"]).code, 1);
    assert_eq!(b.add_peer(&a)["groups"], 1);
    assert!(
        b.fails(&["peer", "add", "example"])
            .contains("KEY@HOST:PORT")
    );
}

#[test]
fn a_view_that_a_housemate_keeps_goes_to_no_peer_or_device_of_a_banned_member() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let c = b.housemate("c");
    let group = &a.found_private_with(&[&b, &c]);
    let (id, banned) = (group.parse().unwrap(), b.root());
    let laptop = dev.add_paired(&b, "laptop");
    dev.kill("laptop");
    a.post(group, "before the ban");
    let shares = |server: &Cli, device: &Device| {
        let mut peer = MockPeer::dial(server, device, &[id]).unwrap();
        let posts = vec![PostAt {
            channel: 0,
            index: 0,
        }];
        let bodies: Vec<Body> = peer.ask(Question::Bodies { group: id, posts });
        !bodies.is_empty()
    };
    assert_eq!(b.texts(group), ["before the ban"]);
    assert!(shares(&b, &a.root()) && shares(&c, &banned));

    dev.kill("home-b");
    a.ok(&["ban", group, &banned.author.to_string()]);
    let text = "said behind a closed door";
    a.post(group, text);
    dev.restart("home-b");
    assert_eq!(c.texts(group), ["before the ban", text]);
    assert!(shares(&c, &a.root()));
    for _ in ["online", "offline"] {
        assert!(!tells(&b, &a.root(), id, &[]) && !tells(&c, &banned, id, &[]));
        dev.go_offline("home-b");
    }

    dev.restart_offline("laptop");
    laptop.add_peer(&b);
    assert!(!laptop.run(&["read", group]).out.contains(text));
    assert!(dev.files_holding("laptop", text).is_empty());
}
