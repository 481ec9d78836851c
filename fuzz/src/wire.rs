//! What clients and servers send each other. The quick codecs must also agree with `serde`.

use hearth_client::{Client, Config, Following, Output, Start};
use hearth_core::log::compact::{CompactFrame, Legend, Packed, ROWS, Told};
use hearth_core::rules::{Terms, admit};
use hearth_core::wire::call::GetPages;
use hearth_core::wire::*;
use hearth_core::*;

use crate::Target;
use crate::sample::SAMPLE;

pub const RUNS: Target = Target {
    run: |input| {
        let Ok(open) = Run::open(input) else { return };
        assert_eq!(cbor::decode::<Run>(input).as_ref(), Ok(&open.run));
        for (bytes, (_, edit)) in open.run.edits.iter().zip(&open.edits) {
            assert_eq!(cbor::decode::<Edit>(bytes).as_ref(), Ok(edit));
        }
        // Signatures aside, this is what any member can put in front of the rules.
        let mut ledger = SAMPLE.ledger.clone();
        let Ok(first) = admit(&mut ledger, &open, Terms::at(2));
        let Ok(again) = admit(&mut ledger, &open, Terms::at(3));
        assert!(
            first
                .iter()
                .zip(again)
                .all(|(first, again)| first.verdict().is_none() || *first == again)
        );
    },
    seeds: || SAMPLE.runs.iter().map(|run| run.to_vec()).collect(),
};

/// A client that is following the sample from its beginning, and has been sent `message`.
pub fn client_after(message: &[u8]) -> Client {
    following(Following::default(), &[message])
}

pub fn following(how: Following, messages: &[&[u8]]) -> Client {
    let mut client = Client::new(1, Config::default());
    client.connect();
    client.follow(
        SAMPLE.group,
        Following {
            start: Start::Beginning,
            ..how
        },
    );
    let Some(Output::Dial { socket, .. }) = client.poll_output(true) else {
        panic!("it dials")
    };
    for message in [&[&hello().encode()[..]], messages].concat() {
        client.receive(socket, message);
        while client.poll_output(true).is_some() {}
    }
    client
}

fn hello() -> ServerMessage {
    let challenge = Blob::from([&[0; 8][..], &SAMPLE.host.public().0].concat());
    let (session, urls) = (Some(Hash([1; 32])), vec!["wss://example.org".into()]);
    let (approach, keys) = (Approach { session, urls }, vec![PublicKey([2; 32])]);
    ServerMessage::Hello(Hello {
        lag_ms: Some(40),
        swamped: true,
        v: 1,
        host: SAMPLE.host.public(),
        credit: 9,
        epoch: Some(1),
        warrant: None,
        revoked: Vec::new(),
        node: None,
        pieces: true,
        polls: true,
        lookups: true,
        signs_heads: true,
        rules: Some(hearth_core::rules::RULES_VERSION),
        identity: Some(Identity::of_node(&SAMPLE.host, approach, &challenge).into()),
        revocations: Some(Signed::new(&RevokedRelays { keys }, &SAMPLE.host).into()),
        challenge,
    })
}

pub const MESSAGES: Target = Target {
    run: |input| {
        if let Ok(Some(message)) = ClientMessage::decode(input) {
            assert_eq!(ClientMessage::decode(&message.encode()), Ok(Some(message)));
        }
        if let Ok(Some(ServerMessage::Frame(frame))) = ServerMessage::decode(input)
            && let Ok(header) = frame.header.unverified()
        {
            frame.entries(&header, None).ok();
        }
        if let Ok(Some(ServerMessage::Hello(hello))) = ServerMessage::decode(input) {
            hello.time_ms();
            hello.identity.as_ref().map(|it| it.verify(&hello));
            hello.revocations.map(|it| it.verify(hello.host));
        }
        client_after(input);
        serde_json::from_slice::<Submit>(input).ok();
        serde_json::from_slice::<Call>(input).ok();
    },
    seeds: || {
        let group = SAMPLE.group;
        let bodies = vec![AttachedBody {
            edit: 0,
            bytes: vec![1].into(),
            uncached: true,
        }];
        let submit = Submit {
            runs: vec![Submission {
                token: 1,
                run: SAMPLE.runs[1].clone(),
                bodies,
                backlog: true,
                owes: false,
                grounds: None,
                conditions: None,
            }],
            epoch: Some(2),
        };
        let call = Call::GetPages(GetPages {
            group,
            keys: vec![PageKey::Core],
            newest: vec![0],
        });
        let pass = Pass::new(&SAMPLE.owner, SAMPLE.host.public(), vec![1].into());
        let answered = Answered {
            token: 1,
            outcome: Outcome::Answers(vec![Answer::Saved(1)]),
            proof: None,
        };
        let (author, edit) = (SAMPLE.owner.author, SAMPLE.ledger.entries[5].id);
        let terms = wire::Terms {
            members: vec![author],
            share: 2,
            lot: Some(1),
            pass: None,
        };
        let summaries = vec![Summarise {
            group,
            after: 1,
            terms: Some(terms.into()),
        }];
        let (token, awake) = (1, Some(vec![group]));
        let texts = vec![call::OwnText::of(edit, edit, 6)];
        let paid = vec![call::PaidTexts {
            group,
            author,
            edits: vec![edit],
        }];
        let carried = Carried {
            guest: 1,
            bytes: vec![1].into(),
            more: true,
        };
        let devices = vec![(author, SAMPLE.owner.key.public())];
        vec![
            serde_json::to_vec(&Call::KeepTexts(call::KeepTexts { group, texts })).unwrap(),
            ClientMessage::Poll(Poll {
                token,
                summaries,
                awake,
                nonce: None,
            })
            .encode(),
            ClientMessage::Carried(carried).encode(),
            ServerMessage::Paid(call::Paid {
                epoch: 1,
                texts: paid,
            })
            .encode(),
            ServerMessage::Revoked(RevokedDevices { devices }).encode(),
            serde_json::to_vec(&submit).unwrap(),
            serde_json::to_vec(&call).unwrap(),
            ClientMessage::Submit(submit).encode(),
            ClientMessage::Call(
                Request {
                    token: 1,
                    call,
                    pass: Some(pass),
                }
                .into(),
            )
            .encode(),
            ClientMessage::Probe(Probe {
                group,
                token: 1,
                seq: Default::default(),
                nonce: None,
                routine: false,
            })
            .encode(),
            hello().encode(),
            ServerMessage::Frame(SAMPLE.frame()).encode(),
            ServerMessage::Head(Head {
                group,
                token: 1,
                epoch: 1,
                seq: 1,
                proof: None,
            })
            .encode(),
            ServerMessage::Answers(Answers {
                runs: vec![answered],
                credit: 1,
            })
            .encode(),
        ]
    },
};

/// Whatever a compact frame is rebuilt to is a plain frame with the same entries, of bounded size.
pub const FRAMES: Target = Target {
    run: |input| {
        client_after(input);
        let Some(Ok(compact)) = CompactFrame::parse(input) else {
            return;
        };
        compact.skim().ok();
        let (mut legend, mut buffer) = (Legend::default(), Default::default());
        let taught = compact.teach(&mut legend);
        let Ok(rebuilt) = taught.and_then(|()| compact.rebuild(SAMPLE.group, &legend, &mut buffer))
        else {
            return;
        };
        let (frame, header) = (&rebuilt.frame, &rebuilt.header);
        assert_eq!(frame.header.unverified().as_ref(), Ok(header));
        let sizes = frame.sections.iter().map(|it| it.entries.len());
        assert!(sizes.sum::<usize>() <= 10 * input.len());
        let is_canonical = (rebuilt.entries.iter()).all(|it| cbor::encode(&it.entry) == it.bytes);
        if is_canonical && frame.check_rebuilt(header, &rebuilt.entries, None).is_ok() {
            let plain = frame
                .entries(header, None)
                .expect("it passed the same checks");
            let again = rebuilt.entries.iter().map(|it| &it.entry);
            assert!(plain.iter().map(|it| &it.entry).eq(again));
        }
    },
    seeds: || {
        let (whole, mut common) = (SAMPLE.frame(), SAMPLE.frame());
        common.sections.truncate(1);
        let packed = [
            Packed::new(&whole, None, None, true, ROWS),
            Packed::new(&common, None, Some(&[]), true, ROWS),
        ];
        let message = |it: Option<Packed>| it.expect("it packs").message(&mut Told::default());
        packed.map(|it| message(it).to_vec()).into()
    },
};

fn apply(entry: &Entry, key: PageKey, page: &mut Page) {
    if entry.touches().contains(&key) {
        page.apply(key, entry);
    }
}

pub const ENTRIES: Target = Target {
    run: |input| {
        let decoded = Entry::decode(input).ok();
        assert_eq!(decoded, cbor::decode(input).ok());
        let Some(entry) = decoded else { return };
        let mut encoded = Vec::new();
        entry.encode_into(&mut encoded);
        assert_eq!(encoded, cbor::encode(&entry));
        for key in entry.touches() {
            let mut page = SAMPLE
                .ledger
                .pages
                .get(&key)
                .cloned()
                .unwrap_or_else(|| Page::empty(key));
            apply(&entry, key, &mut page);
        }
    },
    seeds: || SAMPLE.entries(),
};

pub const PAGES: Target = Target {
    run: |input| {
        for &key in SAMPLE.ledger.pages.keys() {
            let Ok(mut page) = Page::decode(key, input) else {
                continue;
            };
            if let Page::Marks(marks) = &page {
                assert_eq!(cbor::decode(input).as_ref(), Ok(marks));
            }
            SAMPLE
                .ledger
                .entries
                .iter()
                .for_each(|entry| apply(entry, key, &mut page));
            assert_eq!(Page::decode(key, &page.encode()), Ok(page));
        }
    },
    seeds: || SAMPLE.ledger.pages.values().map(Page::encode).collect(),
};
