//! JSON schemas of the types that are written by hand, and not derived.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use super::cbor::Blob;
use super::cid::Cid;
use super::did::Did;
use super::id::{EditId, GroupId};
use super::key::{PublicKey, Signature};
use super::record::PostUri;

macro_rules! schemas {
    ($($name:ident $schema:tt)*) => {$(
        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    )*};
}

schemas! {
    Cid {"type": "string", "description": "The hash of a record or a file, as a CID."}
    Did {"type": "string", "description": "A member's identity.", "pattern": "^did:"}
    EditId {"type": "string", "description": "An edit's id, in base32."}
    GroupId {"type": "string", "description": "A group's id, in base32."}
    PostUri {"type": "string", "description": "A post's address.", "pattern": "^at://"}
    PublicKey {"type": "string", "description": "An Ed25519 public key, in base32."}
    Signature {"type": "string", "description": "An Ed25519 signature, in base32."}
    Blob {
        "type": "object",
        "description": "Bytes.",
        "properties": {"$bytes": {"type": "string", "contentEncoding": "base64"}},
        "required": ["$bytes"]
    }
}
