//! How a relay asks the host where its clients belong.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// A relay's census of its clients, and some that it asks about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steer {
    /// Repeated in the answer.
    pub token: u64,
    /// Where clients reach this relay and no other.
    pub url: String,
    /// Its clients, by the anchors that earlier answers gave them. The rarest may be left out.
    pub census: Vec<Anchored>,
    /// The groups of each client that is asked about.
    #[serde(with = "lists")]
    pub clients: Vec<Vec<GroupId>>,
}

impl Steer {
    /// The most anchors in a census, and the most clients that are asked about.
    pub const ITEMS: usize = 256;
    /// The most groups of one client.
    pub const GROUPS: usize = 64;
}

/// How many of a relay's clients have one group as their largest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchored {
    /// That group.
    pub anchor: GroupId,
    /// How many.
    pub clients: u32,
}

/// Answers a [`Steer`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steered {
    /// The question's token.
    pub token: u64,
    /// The addresses of each pool's relays.
    #[serde(with = "lists")]
    pub pools: Vec<Vec<String>>,
    /// One for each client, in order. A server that does not steer gives none.
    pub clients: Vec<Belonging>,
}

/// Where one client belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Belonging {
    /// The largest of its groups.
    pub anchor: GroupId,
    /// The place of its pool in the list. Without one, any relay will do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<u16>,
}

/// A Lexicon has no arrays of arrays, so each inner list travels in an object.
mod lists {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct List<T> {
        list: T,
    }

    pub(super) fn serialize<T: Serialize, S: Serializer>(
        lists: &[Vec<T>],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(lists.iter().map(|list| List { list }))
    }

    pub(super) fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Vec<T>>, D::Error> {
        let lists = Vec::<List<Vec<T>>>::deserialize(deserializer)?;
        Ok(lists.into_iter().map(|it| it.list).collect())
    }
}
