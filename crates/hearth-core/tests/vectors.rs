//! Keeps the published test vectors true. After a change of format, run with `UPDATE_VECTORS=1`.

use data_encoding::HEXLOWER;
use hearth_core::log::compact::{AuthorTable, Packed, Told};
use hearth_core::log::frame::Outgoing;
use hearth_core::page::{Awaited, SealStep};
use hearth_core::proof::{LogTree, state, state_root};
use hearth_core::rules::seal;
use hearth_core::rules::{MemoryLedger, Terms, admit};
use hearth_core::wire::{ClientMessage, Pass, Probe};
use hearth_core::*;
use serde_json::{Value, json};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../docs/protocol/vectors.json"
);
const TIME_MS: u64 = 1_800_000_000_000;

fn hex(bytes: &[u8]) -> String {
    HEXLOWER.encode(bytes)
}

/// Texts whose keys show each step of the rules, in order.
const TEXTS: [&str; 22] = [
    "👩\u{200d}🔬",
    "👩🏽\u{200d}🔬",
    "👩\u{200d}🏽🔬",
    "🏳\u{fe0f}\u{200d}🌈",
    "👩\u{200d}\u{200d}\u{200b}🔬",
    "👩a\u{200d}🔬",
    "\u{200d}👍\u{200d}",
    "🏽\u{200d}👍",
    "🏴\u{e0067}\u{e0062}\u{e0077}\u{e006c}\u{e0073}\u{e007f}",
    "👍\u{e0067}",
    "‼\u{fe0f}",
    "1\u{fe0f}\u{20e3}",
    "CAFE\u{301}",
    "Straße",
    "ﬁre ＯＫ",
    "gen\u{200b}er\u{200d}al",
    "Ada’s “boat” – 2",
    "İzmir",
    " a \u{a0}\u{2800}b ",
    "Ilgın",
    "ILGIN",
    "Οδυσσέας",
];

fn keys() -> Vec<Value> {
    let row = |it: &str| {
        let [text, key, key_2] =
            [it, &text::key(it), &text::key_2(it)].map(|it| hex(it.as_bytes()));
        json!({"text": text, "key": key, "keyInVersion2": key_2})
    };
    TEXTS.map(row).into()
}

/// Entries 1 to 3 with the post's body, then 4 and 5, as two readers get them: one who has had the first
/// frame, and one who has not. Last comes the whole log for a reader of no channel.
fn compact_frames(group: GroupId, log: &[Outgoing], body: &[u8], host: &SecretKey) -> Value {
    let signing = SigningKey::issue(host, 7, SecretKey::from_seed(&[6; 32]));
    let mut log = log.to_vec();
    log[2].body = Some(body);
    let seal =
        |entries: &[Outgoing]| Frame::seal(group, 1, entries.iter().copied(), &signing).unwrap();
    let (mut authors, mut steady) = (AuthorTable::default(), Told::default());
    let mut pack = |frame: &Frame| {
        let entries = frame.entries(&frame.header.unverified().unwrap(), None);
        Packed::new(
            frame,
            authors.cast(&entries.unwrap()).as_ref(),
            None,
            true,
            None,
        )
        .unwrap()
    };
    let [first, second, mut common] = [&log[..3], &log[3..], &log].map(seal);
    common.sections.truncate(1);
    let packed = [
        pack(&first),
        pack(&second),
        Packed::new(&common, None, Some(&[]), true, None).unwrap(),
    ];
    let row = |reader: &str, frame: &Frame, message: &[u8]| json!({"reader": reader, "message": hex(message), "frame": hex(&cbor::encode(frame))});
    json!([
        row("steady", &first, &packed[0].message(&mut steady)),
        row("steady", &second, &packed[1].message(&mut steady)),
        row(
            "newcomer",
            &second,
            &packed[1].message(&mut Told::default())
        ),
        row(
            "of no channel",
            &common,
            &packed[2].message(&mut Told::default())
        ),
    ])
}

/// One member founds a group, posts, reacts and retracts.
fn vectors() -> Value {
    let [root, key, host] = [1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let device = Device::granted(&root, key);
    let body = cbor::encode(&Record::post("hello".into(), Salt([4; 16])));
    let mut created_us = TIME_MS * 1000;
    let mut draft = |group, after, action| {
        created_us += 1;
        device
            .draft(
                group,
                &Edit {
                    created_us,
                    nonce: Nonce([5; 8]),
                    after,
                    action,
                },
            )
            .unwrap()
    };

    let profile = Profile {
        name: "Saltmarsh Makers".into(),
        about: String::new(),
        public: true,
        open: true,
    };
    let found = draft(
        None,
        None,
        Action::Found {
            host: host.public(),
            profile,
        },
    );
    let group = found.id.founded_group();
    let channel = draft(
        Some(group),
        None,
        Action::CreateChannel {
            name: "general".into(),
        },
    );
    let post = draft(
        Some(group),
        Some(channel.id),
        Action::Post {
            channel: channel.id,
            content: Content::of(&body),
            parent: None,
        },
    );
    let react = draft(
        Some(group),
        Some(post.id),
        Action::React {
            post: post.id,
            emoji: "👍".into(),
            on: true,
        },
    );
    let retract = draft(Some(group), None, Action::Retract { post: post.id });
    let uri = PostUri {
        owner: device.author,
        post: post.id,
    };

    let mut ledger = MemoryLedger::default();
    let runs = [
        (None, vec![found]),
        (Some(group), vec![channel, post, react, retract]),
    ]
    .map(|(group, drafts)| {
        let run = device.seal(group, drafts.iter());
        let Ok(answers) = admit(&mut ledger, &Run::open(&run).unwrap(), Terms::at(TIME_MS));
        let edits: Vec<_> = drafts
            .iter()
            .map(|draft| json!({"id": hex(&draft.id.0), "bytes": hex(&draft.bytes)}))
            .collect();
        json!({"edits": edits, "run": hex(&run), "answers": answers})
    });

    let encoded: Vec<_> = ledger.entries.iter().map(cbor::encode).collect();
    let mut log = LogTree::default();
    encoded.iter().for_each(|entry| log.push(entry));
    let entries = ledger.entries.clone();
    let outgoing = entries.iter().zip(&encoded).map(|(entry, bytes)| Outgoing {
        seq: entry.seq,
        section: entry.section(),
        bytes,
        body: None,
    });
    let mut pages: Vec<_> = ledger
        .pages
        .iter()
        .map(|(key, page)| (*key, page.encode()))
        .collect();
    pages.sort_by_key(|(key, _)| key.path());
    let state_root = state_root(pages.iter().map(|(key, page)| state::Leaf::new(*key, page)));
    let checkpoint = Checkpoint {
        v: 1,
        group,
        epoch: 1,
        seq: log.seq(),
        log_root: log.root(),
        state_root,
        rules: 1,
        upgrades: Default::default(),
    };

    let id = EditId([4; 28]);
    let (did, to) = (device.author, Standing::Banned);
    let closes = Closes::Standing { did, to };
    let closings = vec![NamedClosing { id, closes }];
    let step = SealStep::Waits {
        epoch: 2,
        after: 5,
        awaited: vec![Awaited { did, key: None }],
        more: false,
        missing: closings.clone(),
    };
    let word = Closings {
        v: 1,
        group,
        epoch: 1,
        closings,
    };
    let Ok(sealing) = seal::entry_for(&mut ledger, step, TIME_MS);
    let mut sealed = ledger.pages[&PageKey::Core].clone();
    sealed.apply(PageKey::Core, &sealing);

    json!({
        "seal": {"word": hex(&cbor::encode(&Signed::new(&word, &host))), "entry": hex(&cbor::encode(&sealing)), "core": hex(&sealed.encode())},
        "about": "Bytes are in hexadecimal. Keys are made from seeds of 32 equal bytes.",
        "root": {"seedByte": 1, "key": hex(&root.public().0), "did": device.author},
        "device": {"seedByte": 2, "key": hex(&device.key.public().0), "grant": hex(&device.grant.unwrap().0)},
        "host": {"seedByte": 3, "key": hex(&host.public().0)},
        "record": {"text": "hello", "bytes": hex(&body), "cid": Cid::of(&body), "uri": uri},
        "group": {"bytes": hex(&group.0), "text": group},
        "textKeys": keys(),
        "runs": runs,
        "entries": encoded.iter().map(|entry| hex(entry)).collect::<Vec<_>>(),
        "compactFrames": compact_frames(group, &Vec::from_iter(outgoing.clone()), &body, &host),
        "frame": hex(&cbor::encode(&Frame::seal(group, 1, outgoing, &host))),
        "pages": pages.iter().map(|(key, page)| json!({"key": key, "bytes": hex(page)})).collect::<Vec<_>>(),
        "logRoot": hex(&log.root().0),
        "stateRoot": hex(&state_root.0),
        "checkpoint": hex(&cbor::encode(&Signed::new(&checkpoint, &host))),
        "pass": {"challenge": "010203", "bytes": hex(&cbor::encode(&Pass::new(&device, host.public(), vec![1, 2, 3].into())))},
        "probeMessage": {"token": 7, "bytes": hex(&ClientMessage::Probe(Probe { group, token: 7, seq: None, nonce: None, routine: false }).encode())},
    })
}

#[test]
fn the_published_vectors_are_what_the_code_produces() {
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{:#}\n", vectors())).unwrap();
    }
    let published: Value = serde_json::from_str(&std::fs::read_to_string(PATH).unwrap()).unwrap();
    assert_eq!(published, vectors());
}
