//! What members write and sign, and the names and keys that it is made of.

pub mod admitted;
pub mod attachment;
pub mod cbor;
pub mod cid;
pub mod conditions;
pub mod did;
pub mod edit;
pub mod id;
pub mod invalid;
pub mod key;
pub mod own;
pub mod record;
pub mod run;
#[cfg(feature = "schema")]
mod schema;
pub mod seen;
pub mod signed;
pub mod trust;
pub mod warrant;
pub mod within;
