//! Listing, exporting and importing what a member wrote.

use hearth_core::{
    Attestation, Blob, Cid, Did, EditId, GroupId, PublicKey, Seq, Signature, Signed, Verdict,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{EditState, KnownDevice};

/// Asks for everything that the member wrote and has not retracted.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ListRecords {
    /// Only in this group.
    pub group: Option<String>,
}

/// Records, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Records {
    /// The records.
    pub records: Vec<OwnRecord>,
}

/// One version of one of the member's posts.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct OwnRecord {
    /// The edit that carries it.
    #[serde(flatten)]
    pub edit: EditState,
    /// Its hash.
    pub cid: Cid,
    /// What the member wrote.
    pub text: String,
}

/// Asks for all that is the member's, but for secret keys, a few megabytes at a time.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Export {
    /// The `next` of the last reply.
    pub from: Option<u64>,
}

/// Part of an export, in the order that it is to be imported.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Archive {
    /// The items. A file holds one on each line.
    pub items: Vec<Item>,
    /// Where it goes on, unless this is its end.
    pub next: Option<u64>,
}

/// An object of the host's, which is to be kept as it is.
#[derive(JsonSchema)]
#[expect(dead_code, reason = "it only describes")]
struct Opaque(serde_json::Map<String, serde_json::Value>);

/// One line of an export.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum Item {
    /// The first line: the format's version, whose export this is, and the host and epoch of its verdicts.
    Member {
        v: u8,
        did: Did,
        host: Option<PublicKey>,
        epoch: Option<u32>,
    },
    /// One of their devices.
    Device(#[serde(deserialize_with = "super::strict::strictly")] KnownDevice),
    /// A post that they retracted.
    Tombstone { group: GroupId, post: EditId },
    /// A group that they have had to do with.
    Group { group: GroupId },
    /// Someone whom they have blocked.
    Block { member: Did },
    /// A signed edit with what became of it, its record and its attachments' parts. `unchaining` frees a pending one from
    /// its `after`, and `private` says that an unsaved one was written for a private group. `guards` are the failed bans and the like
    /// that it was written behind. `proofs` are the host's of its verdict, unless an earlier line has them. `text` is only for people to read.
    Edit {
        run: Blob,
        #[schemars(with = "Option<Opaque>")]
        verdict: Option<Verdict>,
        refusal: Option<String>,
        body: Option<Blob>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        parts: Vec<Blob>,
        uncached: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        private: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        unchaining: Option<Signature>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        guards: Vec<EditId>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[schemars(with = "Vec<Opaque>")]
        proofs: Vec<Signed<Attestation>>,
        text: Option<String>,
    },
    /// A version of a post that was fetched from the host, and whose edit is not here. `cid` is its body's hash.
    Record {
        group: GroupId,
        post: EditId,
        edit: EditId,
        seq: Seq,
        cid: Option<Cid>,
        body: Blob,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        parts: Vec<Blob>,
        text: Option<String>,
    },
    /// The last line, by which a file that was cut short is known.
    End {},
}

/// Adds part of an export to what this server holds. Doing so twice changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Import {
    /// The export's first line, and then some of its others.
    pub items: Vec<Item>,
}

/// What an import added.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Imported {
    /// Edits that were not here.
    pub edits: u64,
    /// Those of them that are pending, and will now be sent from here.
    pub pending: u64,
}

/// Takes up a group of the member's, and fetches from the host the records that this server lacks.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FetchRecords {
    /// The group's id.
    pub group: GroupId,
    /// The `next` of the last reply.
    #[serde(default)]
    pub after: Seq,
}

/// What was fetched of the member's posts in one stretch of a log.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct FetchedRecords {
    /// The posts whose current text and files have come.
    pub records: u64,
    /// Those of which the host did not give the text, or some file.
    pub missing: u64,
    /// Those among them that it withholds, as while their group is sealed.
    #[serde(default)]
    pub withheld: u64,
    /// Where it goes on, unless this is the log's end.
    pub next: Option<Seq>,
}
