//! Makes `docs/openapi.json` from the methods' own types, and checks that it is current.

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Map, Value, json};

use super::{BackUp, Follow, MEMBER_HEADER, Method, Span, Use, app_method};
use crate::Error;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

pub(super) struct Document {
    requests: SchemaGenerator,
    replies: SchemaGenerator,
    paths: Map<String, Value>,
}

impl Document {
    fn new() -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|it| it.definitions_path = "/components/schemas".into());
        Self {
            requests: settings.clone().for_deserialize().into_generator(),
            replies: settings.for_serialize().into_generator(),
            paths: Map::new(),
        }
    }

    /// Describes a method, in place of an earlier one of that name.
    pub(super) fn add<M: Method + JsonSchema, Output: JsonSchema>(&mut self) {
        let input = self.requests.subschema_for::<M>();
        let about = &self.requests.definitions()[&*M::schema_name()]["description"];
        let output = json!({"schema": self.replies.subschema_for::<Output>()});
        let (what, content) = match M::NAME {
            Follow::NAME => (
                "One JSON object on each line, for as long as the connection lasts.",
                json!({"application/jsonl": output}),
            ),
            BackUp::NAME => ("The backup.", json!({"application/octet-stream": {}})),
            _ => ("It was done.", json!({"application/json": output})),
        };
        let mut operation = json!({
            "operationId": M::NAME.replace('-', "_"),
            "description": about,
            "tags": ["server"],
            "security": [{"serverToken": []}],
            "requestBody": {"required": true, "content": {"application/json": {"schema": input}}},
            "responses": {
                "200": {"description": what, "content": content},
                "default": {"$ref": "#/components/responses/Refusal"},
            },
        });
        if let Some((used, span)) = app_method(M::NAME) {
            operation["tags"] = json!(["groups"]);
            operation["security"] = json!([{"memberToken": []}, {"serverToken": []}]);
            operation["x-read-only-token"] = (used == Use::Reads).into();
            operation["x-one-group-token"] = (span != Span::AllGroups).into();
        }
        let path =
            json!({"parameters": [{"$ref": "#/components/parameters/Member"}], "post": operation});
        self.paths.insert(format!("/api/{}", M::NAME), path);
    }

    fn finish(mut self) -> Value {
        let refusal =
            json!({"application/json": {"schema": self.replies.subschema_for::<Error>()}});
        // A type that goes both ways is described as it is read, which allows all that is written.
        let mut schemas = self.replies.take_definitions(true);
        schemas.extend(self.requests.take_definitions(true));
        name_inner_objects(&mut schemas);
        let token = |what| json!({"type": "http", "scheme": "bearer", "description": what});
        json!({
            "openapi": "3.1.0",
            "info": {
                "title": "Hearth's local API",
                "version": "1",
                "description": "What bots and apps ask of a personal server. A request may have no unknown field, and a reply may gain new ones. Times are milliseconds since 1970.",
            },
            "servers": [{
                "url": "http://{address}",
                "variables": {"address": {"default": "127.0.0.1", "description": "The `address` in the server's `api.json`."}},
            }],
            "tags": [
                {"name": "groups", "description": "Reading and writing as one member."},
                {"name": "server", "description": "Keys, devices, accounts and the server itself."},
            ],
            "paths": self.paths,
            "components": {
                "schemas": schemas,
                "responses": {"Refusal": {"description": "It was refused, or failed.", "content": refusal}},
                "parameters": {"Member": {
                    "name": MEMBER_HEADER,
                    "in": "header",
                    "schema": {"type": "string"},
                    "description": "With the server's token, the member to act as, by name or DID.",
                }},
                "securitySchemes": {
                    "memberToken": token("From `hearth token create`."),
                    "serverToken": token("The `token` in the server's `api.json`."),
                },
            },
        })
    }
}

/// Makes a schema of its own of each object inside a variant, such as `ChangePost`. openapi-python-client drops any
/// variant that has a nameless one.
fn name_inner_objects(schemas: &mut Map<String, Value>) {
    let mut named = Map::new();
    for (name, schema) in &mut *schemas {
        let variants = schema.get_mut("oneOf").and_then(Value::as_array_mut);
        let fields = (variants.into_iter().flatten())
            .filter_map(|it| it.get_mut("properties")?.as_object_mut());
        for (field, inner) in fields.flatten().filter(|it| it.1["type"] == "object") {
            let words = field.split('_').map(|it| it.split_at(1));
            let words = words.map(|(first, rest)| first.to_uppercase() + rest);
            let name = name.clone() + &String::from_iter(words);
            let link = json!({"$ref": format!("#/components/schemas/{name}")});
            named.insert(name, std::mem::replace(inner, link));
        }
    }
    assert!(named.keys().all(|it| !schemas.contains_key(it)));
    schemas.extend(named);
}

#[test]
fn the_openapi_file_describes_the_methods_as_they_are() {
    let mut document = Document::new();
    super::describe_methods(&mut document);
    let mut made = document.finish();
    made.sort_all_objects();
    let made = format!("{made:#}\n");
    if std::env::var_os("WRITE_OPENAPI").is_some() {
        std::fs::write(FILE, &made).unwrap();
    }
    assert!(
        std::fs::read_to_string(FILE).unwrap() == made,
        "docs/openapi.json is out of date; run this test with WRITE_OPENAPI=1"
    );
}

/// The specification allows those, but generators of clients refuse the whole file for one.
#[test]
fn no_schema_in_the_openapi_file_is_a_bare_boolean() {
    let mut rest: Vec<Value> = vec![serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap()];
    while let Some(value) = rest.pop() {
        let fields = value["properties"].as_object().into_iter().flatten();
        let is_bare = fields.map(|it| it.1).any(Value::is_boolean);
        assert!(!is_bare && !value["items"].is_boolean(), "{value}");
        match value {
            Value::Array(items) => rest.extend(items),
            Value::Object(fields) => rest.extend(fields.into_values()),
            _ => {}
        }
    }
}
