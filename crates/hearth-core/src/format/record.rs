//! A member's content, and its address. The encoded record is the post's *body*: group servers
//! pass it on and cache it, but read only its list of attachments, and never put it in a log.

use std::sync::LazyLock;
use std::{fmt, str::FromStr};

use memchr::memmem::Finder;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Action, Attachment, Content, Did, EditId, Invalid, Own, Salt, cbor};

/// The Lexicon of a post's record, and the collection in its URI.
pub const POST_COLLECTION: &str = "example.hearth.post";

/// One version of a post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The record's Lexicon.
    #[serde(rename = "$type")]
    pub kind: String,
    /// Fresh for each version.
    pub salt: Salt,
    /// What the member wrote.
    pub text: String,
    /// The files that go with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attachments: Vec<Attachment>,
    /// Whether its owner forbids others to keep it. A frame has no other way to say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub uncacheable: bool,
    /// Whether a program wrote the post, by its owner's own word.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bot: bool,
}

impl Record {
    /// A post of plain text.
    pub fn post(text: String, salt: Salt) -> Self {
        Self {
            kind: POST_COLLECTION.into(),
            salt,
            text,
            attachments: Vec::new(),
            uncacheable: false,
            bot: false,
        }
    }

    /// The record in a body, unless that is of some other kind. Attachments that break a limit are
    /// left out, all of them.
    pub fn read(body: &[u8]) -> Option<Self> {
        let mut record: Self = cbor::decode(body).ok()?;
        if Attachment::validate(&record.attachments).is_err() {
            record.attachments.clear();
        }
        Some(record)
    }

    /// Whether a body is [`uncacheable`](Self::uncacheable). Only a body that holds that word is
    /// decoded, so a reader of a busy group need not decode them all.
    pub fn forbids_caching(body: &[u8]) -> bool {
        #[derive(Deserialize)]
        struct AnyRecord {
            #[serde(default)]
            uncacheable: bool,
        }
        static WORD: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"uncacheable\xf5"));
        // One that seems to say so and cannot be decoded is taken at its word.
        WORD.find(body).is_some()
            && cbor::decode::<AnyRecord>(body).map_or(true, |record| record.uncacheable)
    }

    /// Whether a body says that a [`bot`](Self::bot) wrote it. Only one that holds that word is decoded.
    pub fn is_bots(body: &[u8]) -> bool {
        static WORD: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"bot\xf5"));
        WORD.find(body).is_some() && Self::read(body).is_some_and(|record| record.bot)
    }

    /// What pins each part of each of a body's attachments, in order.
    pub fn parts_of(body: &[u8]) -> Vec<Content> {
        static WORD: LazyLock<Finder> = LazyLock::new(|| Finder::new(b"attachments"));
        let record = WORD.find(body).and_then(|_| Self::read(body));
        let attachments = record.map(|record| record.attachments);
        attachments
            .iter()
            .flatten()
            .flat_map(Attachment::contents)
            .collect()
    }
}

/// `at://OWNER/example.hearth.post/ID`: a post's address, the same for all its versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PostUri {
    /// The member who wrote the post.
    pub owner: Did,
    /// The edit that made the post.
    pub post: EditId,
}

impl PostUri {
    /// The post of `owner`'s that their edit `id` makes, revises or retracts.
    pub fn touched_by(owner: Did, id: EditId, action: &Action) -> Option<Self> {
        let post = match action.own()? {
            Own::Posts(..) => id,
            Own::Revises(post, _) | Own::Retracts(post) => post,
            Own::Abandons(_) | Own::Revokes(_) => return None,
        };
        Some(Self { owner, post })
    }
}

impl fmt::Display for PostUri {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "at://{}/{POST_COLLECTION}/{}", self.owner, self.post)
    }
}

impl FromStr for PostUri {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parts: Vec<_> = text.splitn(6, '/').collect();
        let ["at:", "", owner, POST_COLLECTION, post] = parts[..] else {
            return Err(Invalid::Syntax(
                "a post's URI (at://DID/example.hearth.post/ID)",
            ));
        };
        Ok(Self {
            owner: owner.parse()?,
            post: post.parse()?,
        })
    }
}

impl Serialize for PostUri {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PostUri {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        super::id::from_text(deserializer)
    }
}
