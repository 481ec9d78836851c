//! Files that belong to posts.

use hearth_core::{Attachment, Blob, PostUri, Record};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A file. Its name and type are a member's words: the name is no path, and the type may be a lie.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct File {
    /// Its name.
    pub name: String,
    /// Its media type.
    #[serde(rename = "type")]
    pub kind: String,
    /// What it holds.
    pub bytes: Blob,
    /// Whether it is attached exactly as it is. Otherwise a photo or video loses its metadata, which
    /// may say where it was taken, and one that cannot be cleaned is refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keep_metadata: bool,
}

/// An attachment that was asked for.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Fetched {
    /// The file.
    #[serde(flatten)]
    pub file: File,
    /// How current the view is that shows its post. If it is stale, the post may be retracted.
    #[serde(flatten)]
    pub as_of: super::AsOf,
}

/// An attachment as it is listed under its post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FileInfo {
    /// Its name.
    pub name: String,
    /// Its media type.
    #[serde(rename = "type")]
    pub kind: String,
    /// Its length in bytes.
    pub size: u32,
}

impl FileInfo {
    /// The attachments of the record in `body`.
    pub(crate) fn all_of(body: Option<&[u8]>) -> Vec<Self> {
        let attachments = body.and_then(Record::read).map(|record| record.attachments);
        let info = |Attachment {
                        name, kind, size, ..
                    }| Self { name, kind, size };
        attachments.into_iter().flatten().map(info).collect()
    }
}

/// Asks for one of a post's attachments.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GetAttachment {
    /// The post's group, if this server may never have seen the post.
    pub group: Option<String>,
    /// The post.
    pub post: PostUri,
    /// Which of its attachments, from 0.
    pub file: u8,
}
