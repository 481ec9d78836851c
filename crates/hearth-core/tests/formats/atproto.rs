//! Our parsers against AT Protocol's own test vectors, and our names against our Lexicons.

use std::path::Path;

use data_encoding::BASE64_NOPAD;
use hearth_core::wire::{Anchored, Belonging, Call, Steer, Steered};
use hearth_core::*;
use ipld_core::ipld::Ipld;
use serde_json::{Value, json};

fn read(path: &str) -> std::io::Result<String> {
    std::fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../..")
            .join(path),
    )
}

/// One file of vectors, if they lie beside the project.
fn vectors(name: &str) -> Option<String> {
    let path = format!("../shared/atproto-vectors/{name}");
    read(&path)
        .inspect_err(|_| eprintln!("skipped: no {path}"))
        .ok()
}

fn cases(name: &str) -> Vec<String> {
    let text = vectors(&format!("syntax/{name}.txt")).unwrap_or_default();
    let lines = text
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(String::from).collect()
}

fn models(name: &str) -> Vec<Value> {
    let text = vectors(&format!("data-model/data-model-{name}.json"));
    text.map_or(Vec::new(), |text| serde_json::from_str(&text).unwrap())
}

/// Hearth takes one kind of CID and of URI, and DIDs of up to 63 bytes.
#[test]
fn names_follow_at_protocols_syntax() {
    let key = SecretKey::from_seed(&[1; 32]).public();
    let (did, post) = (Did::of(&key), EditId([2; 28]));
    assert_eq!(did.as_str().parse::<Did>().unwrap().root_key(), Ok(key));
    let uri = |did: &str, collection: &str, key: &str| {
        format!("at://{did}/{collection}/{key}").parse::<PostUri>()
    };
    let (collection, post) = ("example.hearth.post", &post.to_string());
    assert!(uri(did.as_str(), collection, post).is_ok());

    for text in cases("did_syntax_valid") {
        let fits = text.len() <= limits::DID_BYTES;
        assert_eq!(text.parse::<Did>().is_ok(), fits, "{text}");
        assert_eq!(uri(&text, collection, post).is_ok(), fits, "{text}");
    }
    for text in cases("did_syntax_invalid") {
        assert!(text.parse::<Did>().is_err(), "{text}");
        assert!(uri(&text, collection, post).is_err(), "{text}");
    }
    for text in [cases("cid_syntax_invalid"), cases("cid_syntax_valid")].concat() {
        assert!(text.parse::<Cid>().is_err(), "{text}");
    }
    for text in [cases("aturi_syntax_invalid"), cases("aturi_syntax_valid")].concat() {
        assert!(text.parse::<PostUri>().is_err(), "{text}");
    }
    for text in cases("nsid_syntax_invalid") {
        assert!(uri(did.as_str(), &text, post).is_err(), "{text}");
    }
    for text in cases("recordkey_syntax_invalid") {
        assert!(uri(did.as_str(), collection, &text).is_err(), "{text}");
    }
}

#[test]
fn cbor_and_cids_are_at_protocols() {
    for fixture in models("fixtures") {
        let base64 = fixture["cbor_base64"].as_str().unwrap();
        let bytes = BASE64_NOPAD.decode(base64.as_bytes()).unwrap();
        assert_eq!(cbor::encode(&cbor::decode::<Ipld>(&bytes).unwrap()), bytes);
        assert_eq!(json!(Cid::of(&bytes)), fixture["cid"]);
        assert_eq!(
            fixture["cid"].as_str().unwrap().parse(),
            Ok(Cid::of(&bytes))
        );
    }
}

/// Bytes are the one type of the JSON data model that Hearth reads as an object.
#[test]
fn bytes_in_json_are_at_protocols() {
    for fixture in models("fixtures") {
        if let Some(bytes) = fixture["json"].get("b") {
            let blob: Blob = serde_json::from_value(bytes.clone()).unwrap();
            assert_eq!((blob.len(), &json!(blob)), (32, bytes));
        }
    }
    for case in models("invalid") {
        let fields = case["json"]
            .as_object()
            .into_iter()
            .flat_map(|map| map.values());
        for field in fields {
            assert!(
                serde_json::from_value::<Blob>(field.clone()).is_err(),
                "{case}"
            );
            assert!(
                serde_json::from_value::<Cid>(field.clone()).is_err(),
                "{case}"
            );
        }
    }
}

#[test]
fn every_call_reason_and_permission_is_in_a_lexicon() {
    let lexicon = |name: &str| -> Value {
        let text = read(&format!("lexicons/example/hearth/{name}.json"));
        serde_json::from_str(&text.expect(name)).unwrap()
    };
    for name in Call::NAMES {
        let name = name[..1].to_lowercase() + &name[1..];
        assert_eq!(lexicon(&name)["id"], format!("example.hearth.{name}"));
    }
    let defs = &lexicon("defs")["defs"];
    assert_eq!(
        defs["rejection"]["properties"]["reason"]["knownValues"],
        json!(Reason::ALL)
    );
    assert_eq!(
        defs["roleSpec"]["properties"]["permissions"]["items"]["knownValues"],
        json!(Permission::ALL)
    );
}

/// Panics unless `value` has exactly the fields and types that `schema` gives. Its `ref`s name others of `defs`.
fn assert_fits(value: &Ipld, schema: &Value, defs: &Value) {
    match (schema["type"].as_str().unwrap(), value) {
        ("ref", _) => assert_fits(value, &defs[&schema["ref"].as_str().unwrap()[1..]], defs),
        ("object", Ipld::Map(fields)) => {
            let properties = schema["properties"].as_object().unwrap();
            assert_eq!(fields.len(), properties.len(), "{value:?}");
            for (name, schema) in properties {
                assert_fits(&fields[name], schema, defs);
            }
        }
        ("array", Ipld::List(items)) if !items.is_empty() => {
            (items.iter()).for_each(|it| assert_fits(it, &schema["items"], defs));
        }
        ("bytes", Ipld::Bytes(bytes)) => assert_eq!(schema["maxLength"], bytes.len()),
        ("integer", Ipld::Integer(_)) | ("string", Ipld::String(_)) => {}
        _ => panic!("{value:?} is no {schema}"),
    }
}

#[test]
fn steerings_messages_have_the_form_of_their_lexicon_and_the_longest_question_can_be_sent() {
    let text = read("lexicons/example/hearth/connect.json").unwrap();
    let defs = &serde_json::from_str::<Value>(&text).unwrap()["defs"];
    let (token, url, anchor) = (1, String::from("wss://relay.example"), GroupId([7; 20]));
    let (clients, pool) = (u32::MAX, Some(0));
    let answer = Steered {
        token,
        pools: vec![vec![url.clone()]],
        clients: vec![Belonging { anchor, pool }],
    };
    let question = Steer {
        token,
        url,
        census: vec![Anchored { anchor, clients }; Steer::ITEMS],
        clients: vec![vec![anchor; Steer::GROUPS]; Steer::ITEMS],
    };
    let (asked, answered) = (cbor::encode(&question), cbor::encode(&answer));
    assert!(asked.len() < limits::CLIENT_MESSAGE_BYTES / 2);
    assert_fits(&cbor::decode(&asked).unwrap(), &defs["steer"], defs);
    assert_fits(&cbor::decode(&answered).unwrap(), &defs["steered"], defs);
    assert_eq!(cbor::decode(&asked), Ok(question));
    assert_eq!(cbor::decode(&answered), Ok(answer));
}
