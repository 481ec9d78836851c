//! The root of a group's pages: a 16-way Merkle trie over [`PageKey::path`], with no chain of
//! single children.
//!
//! A path is 16 hexadecimal digits. There is a node at the top, and one for each prefix at which
//! paths part, so the tree depends only on the pages and not on the order that they came in. A node
//! is its links in order of path, each 41 bytes: the prefix that all below it share (8 bytes,
//! big-endian, padded with zeros), that prefix's length in digits (16 for a page), and a hash.
//!
//! A proof is the nodes from the top towards a path. If the last has no link that covers the path,
//! the page is untouched.

use std::borrow::Cow;

use arrayvec::ArrayVec;

use crate::{Hash, Invalid, PageKey};

const DIGITS: u8 = 16;
const LINK_BYTES: usize = 41;

/// A node's or a page's place in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    /// The digits that every path below shares, padded with zeros.
    pub prefix: u64,
    /// How many digits that is.
    pub digits: u8,
}

/// A page's path and hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Leaf(Link);

/// Where a tree's nodes are kept.
pub trait Nodes {
    /// A failure to find a node, or a node that is not the one that its parent names.
    type Error: From<Invalid>;
    /// The node at `place`, which should have this hash.
    fn node(&mut self, place: Place, hash: &Hash) -> Result<Cow<'_, [u8]>, Self::Error>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Link {
    place: Place,
    hash: Hash,
}

type Links = ArrayVec<Link, 16>;

impl Place {
    fn of(path: u64, digits: u8) -> Self {
        let rest = u64::MAX.checked_shr(4 * u32::from(digits)).unwrap_or(0);
        let prefix = path & !rest;
        Self { prefix, digits }
    }

    fn covers(self, path: u64) -> bool {
        Self::of(path, self.digits) == self
    }
}

impl Leaf {
    /// The leaf of the encoded page at `key`.
    pub fn new(key: PageKey, page: &[u8]) -> Self {
        Self(Link {
            place: Place::of(key.path(), DIGITS),
            hash: page_hash(page),
        })
    }
}

impl Link {
    fn top(root: Hash) -> Self {
        Self {
            place: Place::of(0, 0),
            hash: root,
        }
    }

    /// The links of the node that this one leads to, checked against its hash.
    #[expect(clippy::expect_used, reason = "8 of 41 bytes, and 32 of 41 bytes")]
    fn open<N: Nodes>(&self, nodes: &mut N) -> Result<Links, N::Error> {
        if self.place.digits == 0 && self.hash == empty_root() {
            return Ok(Links::new());
        }
        let bytes = nodes.node(self.place, &self.hash)?;
        if node_hash(&bytes) != self.hash {
            return Err(Invalid::Mismatch("the hash of a node of the state's tree").into());
        }
        let (links, rest) = bytes.as_chunks::<LINK_BYTES>();
        let descends = |link: &[u8; LINK_BYTES]| link[8] > self.place.digits && link[8] <= DIGITS;
        if !rest.is_empty() || links.len() > 16 || !links.iter().all(descends) {
            return Err(Invalid::Shape("a node of the state's tree is malformed").into());
        }
        let read = |link: &[u8; LINK_BYTES]| Self {
            place: Place {
                prefix: u64::from_be_bytes(*link.first_chunk().expect("8 of 41 bytes")),
                digits: link[8],
            },
            hash: Hash(*link.last_chunk().expect("32 of 41 bytes")),
        };
        Ok(links.iter().map(read).collect())
    }
}

/// The hash of an encoded page.
pub fn page_hash(page: &[u8]) -> Hash {
    Hash::of(&[b"hearth.page.1\0", page])
}

/// The hash of a node.
pub fn node_hash(node: &[u8]) -> Hash {
    Hash::of(&[b"hearth.node.1\0", node])
}

/// The root of a state with no pages.
pub fn empty_root() -> Hash {
    node_hash(&[])
}

/// The root of a whole state, from a leaf for every page that an entry has touched.
#[expect(clippy::expect_used, reason = "no node is read")]
pub fn state_root(leaves: impl IntoIterator<Item = Leaf>) -> Hash {
    struct NoNodes;
    impl Nodes for NoNodes {
        type Error = Invalid;
        #[expect(clippy::unreachable, reason = "an empty tree has no nodes to read")]
        fn node(&mut self, _: Place, _: &Hash) -> Result<Cow<'_, [u8]>, Invalid> {
            unreachable!("an empty tree has no nodes to read")
        }
    }
    let leaves = leaves.into_iter().collect();
    update(&mut NoNodes, empty_root(), leaves, &mut |_, _| {}).expect("no node is read")
}

/// Puts the leaves of different pages into the tree at `root`, and returns the new root. Each node
/// that changes is read at most once, and then given to `save`.
pub fn update<N: Nodes>(
    nodes: &mut N,
    root: Hash,
    mut leaves: Vec<Leaf>,
    save: &mut impl FnMut(Place, &[u8]),
) -> Result<Hash, N::Error> {
    if leaves.is_empty() {
        return Ok(root);
    }
    leaves.sort_unstable_by_key(|leaf| leaf.0.place.prefix);
    leaves.dedup_by_key(|leaf| leaf.0.place.prefix);
    Ok(merge(nodes, Some(Link::top(root)), &leaves, save)?.hash)
}

/// The link to a subtree that holds `leaves`, and whatever else was under `old`.
#[expect(
    clippy::expect_used,
    clippy::indexing_slicing,
    reason = "there is a leaf, and a digit is below 16, and 16 links fit"
)]
fn merge<N: Nodes>(
    nodes: &mut N,
    old: Option<Link>,
    leaves: &[Leaf],
    save: &mut impl FnMut(Place, &[u8]),
) -> Result<Link, N::Error> {
    let path = leaves[0].0.place.prefix;
    let shared = |other: Place| {
        let digits = ((other.prefix ^ path).leading_zeros() / 4) as u8;
        digits.min(other.digits)
    };
    let digits = shared(leaves[leaves.len() - 1].0.place);
    let digits = old.map_or(digits, |old| digits.min(shared(old.place)));
    if digits == DIGITS {
        return Ok(leaves[0].0);
    }
    let place = Place::of(path, digits);
    let digit = |link: &Link| (link.place.prefix >> (60 - 4 * digits)) as usize & 15;
    let children = match old {
        Some(old) if old.place == place => old.open(nodes)?,
        beside => beside.into_iter().collect(),
    };
    let mut slots = [None; 16];
    for child in children {
        slots[digit(&child)] = Some(child);
    }
    for part in leaves.chunk_by(|a, b| digit(&a.0) == digit(&b.0)) {
        let slot = &mut slots[digit(&part[0].0)];
        *slot = Some(merge(nodes, *slot, part, save)?);
    }
    let mut bytes = ArrayVec::<u8, { 16 * LINK_BYTES }>::new();
    for link in slots.iter().flatten() {
        let Place { prefix, digits } = link.place;
        for field in [&prefix.to_be_bytes()[..], &[digits], &link.hash.0] {
            bytes.try_extend_from_slice(field).expect("16 links fit");
        }
    }
    save(place, &bytes);
    let hash = node_hash(&bytes);
    Ok(Link { place, hash })
}

/// The [hash](page_hash) of the page at `key` in the tree at `root`, or `None` if it is untouched.
/// The nodes that this reads are the proof.
pub fn find<N: Nodes>(nodes: &mut N, root: Hash, key: PageKey) -> Result<Option<Hash>, N::Error> {
    if !key.is_possible() {
        return Err(Invalid::Shape("no group has such a page").into());
    }
    let (path, mut link) = (key.path(), Link::top(root));
    while link.place.digits < DIGITS {
        let links = link.open(nodes)?;
        match links.iter().find(|link| link.place.covers(path)) {
            Some(next) => link = *next,
            None => return Ok(None),
        }
    }
    Ok(Some(link.hash))
}
