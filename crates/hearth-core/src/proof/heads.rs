//! The heads of many groups under one signature, of which each reader is shown only its own.
//!
//! A node signs two roots: that of some readers' [nonces](super::NonceTree), and that of the heads which a majority
//! confirmed after the first root had reached it. A reader who finds its nonce under one, and its group under the
//! other, knows on the host's word that the head is newer than its question. A relay can delay that word or keep
//! it back, but cannot make it.
//!
//! Each leaf has a random salt. So a hidden leaf says nothing of a private group, and nobody can prepare a collision
//! with a tree that is yet to be made. That is why half a hash is enough for each node.

use super::nonces::climb;
use crate::wire::{Confirmation, GroupHead, HeadProof, SignedHeads};
use crate::{FORMAT_VERSION, GroupId, Hash, Invalid, PublicKey, Seq, Signed, Signer};

/// The first byte of each kind of node in an encoded tree. The last two also begin what is hashed.
const HIDDEN: u8 = 0;
const LEAF: u8 = 1;
const BRANCH: u8 = 2;
/// The most levels below a root.
const DEPTH: usize = 32;
/// The most signatures in one proof. An honest one has one for each node that was asked.
const SIGNATURES: usize = 1024;

type Digest = [u8; 16];

#[derive(Clone, Copy, Debug)]
struct Leaf {
    salt: [u8; 8],
    group: GroupId,
    seq: Seq,
}

#[derive(Clone, Copy, Debug)]
enum Node {
    Hidden,
    Leaf(Leaf),
    /// Its left child comes next, and its right one at this place.
    Branch(usize),
}

/// A Merkle tree of heads, some of whose subtrees may be known only by their digests.
#[derive(Debug, Default)]
struct Tree {
    /// Each node comes before its children.
    nodes: Vec<(Digest, Node)>,
    /// The place of each leaf, sorted by group.
    places: Vec<(GroupId, usize)>,
}

/// One signature of the host's, and the heads under it that are known here.
#[derive(Debug)]
pub struct ConfirmedHeads {
    signed: Signed<Confirmation>,
    /// It leads to the signed root of nonces, from the nonce that was asked with.
    path: Vec<Hash>,
    tree: Tree,
}

impl ConfirmedHeads {
    /// Signs that a majority has confirmed `heads` since `nonce` came. Each head brings a salt that nobody can guess.
    /// There is nothing to sign if there is no head.
    pub fn sign(
        nonce: Hash,
        epoch: u32,
        heads: impl Iterator<Item = (GroupId, Seq, [u8; 8])>,
        host: &impl Signer,
    ) -> Option<Self> {
        let leaves = Vec::from_iter(heads.map(|(group, seq, salt)| Leaf { salt, group, seq }));
        let mut tree = Tree::default();
        let root = tree.build(&leaves)?;
        tree.places.sort_unstable();
        let confirmation = Confirmation {
            v: FORMAT_VERSION,
            epoch,
            nonces: nonce,
            heads: Hash::of(&[&root]),
        };
        let (signed, path) = (Signed::new(&confirmation, host), Vec::new());
        Some(Self { signed, path, tree })
    }

    /// Takes a proof apart, without checking whose word it is.
    pub fn unverified(proof: HeadProof) -> Result<Vec<Self>, Invalid> {
        Invalid::within("the number of signatures", proof.parts.len(), SIGNATURES)?;
        Invalid::within("the length of a path", proof.path.len(), DEPTH * DEPTH)?;
        let open = |SignedHeads { signed, path, tree }| {
            let (path, tree) = ([&proof.path[..], &path].concat(), Tree::decode(&tree)?);
            Ok(Self { signed, path, tree })
        };
        proof.parts.into_iter().map(open).collect()
    }

    /// The serial of the key that signed.
    pub fn serial(&self) -> u32 {
        self.signed.serial()
    }

    /// The heads, if `host` has signed that a majority confirmed them after `nonce` was drawn.
    pub fn verify(
        &self,
        nonce: Hash,
        host: PublicKey,
    ) -> Result<impl Iterator<Item = GroupHead>, Invalid> {
        let said = self.signed.verify(host)?;
        Invalid::known_version(said.v)?;
        if said.nonces != climb(nonce, &self.path) {
            return Err(Invalid::Mismatch("the nonce under a signed head"));
        }
        if Some(said.heads) != self.tree.nodes.first().map(|it| Hash::of(&[&it.0])) {
            return Err(Invalid::Mismatch("the root of the signed heads"));
        }
        let epoch = said.epoch;
        Ok(self.tree.nodes.iter().filter_map(move |it| match it.1 {
            Node::Leaf(Leaf { group, seq, .. }) => Some(GroupHead { group, epoch, seq }),
            Node::Hidden | Node::Branch(_) => None,
        }))
    }

    /// What a reader of `groups` is shown, if any of them is here.
    fn show(&self, groups: &[GroupId]) -> Option<SignedHeads> {
        let mut shown = Vec::from_iter(groups.iter().filter_map(|it| self.tree.place_of(it)));
        shown.first()?;
        shown.sort_unstable();
        let mut tree = Vec::new();
        self.tree.encode(0, &shown, &mut tree);
        Some(SignedHeads {
            signed: self.signed.clone(),
            path: self.path.clone(),
            tree: tree.into(),
        })
    }
}

impl HeadProof {
    /// What a reader of `groups` is shown of `all`, if anything. `path` leads from its nonce to the one that `all`
    /// were asked for with.
    pub fn of(path: Vec<Hash>, all: &[ConfirmedHeads], groups: &[GroupId]) -> Option<Box<Self>> {
        let parts = Vec::from_iter(all.iter().filter_map(|it| it.show(groups)));
        (!parts.is_empty()).then(|| Box::new(Self { path, parts }))
    }
}

#[expect(
    clippy::indexing_slicing,
    reason = "each place is that of a node which was added"
)]
impl Tree {
    fn build(&mut self, leaves: &[Leaf]) -> Option<Digest> {
        match leaves {
            [] => None,
            [leaf] => Some(self.add_leaf(*leaf)),
            _ => {
                let (left, right) = leaves.split_at(leaves.len() / 2);
                let mut halves = [left, right].into_iter();
                self.add_branch(|tree| tree.build(halves.next()?))
            }
        }
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, Invalid> {
        let mut tree = Self::default();
        if tree.read(&mut bytes, DEPTH).is_none() || !bytes.is_empty() {
            return Err(Invalid::Shape("a tree of heads is malformed"));
        }
        tree.places.sort_unstable();
        Ok(tree)
    }

    fn read(&mut self, bytes: &mut &[u8], depth: usize) -> Option<Digest> {
        match take(bytes)? {
            [HIDDEN] => {
                let digest = take(bytes)?;
                self.nodes.push((digest, Node::Hidden));
                Some(digest)
            }
            [LEAF] => Some(self.add_leaf(Leaf {
                salt: take(bytes)?,
                group: GroupId(take(bytes)?),
                seq: Seq::from_be_bytes(take(bytes)?),
            })),
            [BRANCH] => self.add_branch(|tree| tree.read(bytes, depth.checked_sub(1)?)),
            _ => None,
        }
    }

    fn add_leaf(&mut self, leaf: Leaf) -> Digest {
        let digest = digest(&[&[LEAF], &leaf.salt, &leaf.group.0, &leaf.seq.to_be_bytes()]);
        self.places.push((leaf.group, self.nodes.len()));
        self.nodes.push((digest, Node::Leaf(leaf)));
        digest
    }

    /// `add_child` is called for the left child, and then for the right.
    fn add_branch(
        &mut self,
        mut add_child: impl FnMut(&mut Self) -> Option<Digest>,
    ) -> Option<Digest> {
        let place = self.nodes.len();
        self.nodes.push((Digest::default(), Node::Hidden));
        let left = add_child(self)?;
        let branch = Node::Branch(self.nodes.len());
        let digest = digest(&[&[BRANCH], &left, &add_child(self)?]);
        self.nodes[place] = (digest, branch);
        Some(digest)
    }

    fn place_of(&self, group: &GroupId) -> Option<usize> {
        let found = self.places.binary_search_by_key(group, |it| it.0).ok()?;
        Some(self.places[found].1)
    }

    /// Writes the subtree at `place`, with all hidden but the leaves at the sorted places in `shown`.
    fn encode(&self, place: usize, shown: &[usize], out: &mut Vec<u8>) {
        match self.nodes[place] {
            (_, Node::Leaf(leaf)) if !shown.is_empty() => {
                out.push(LEAF);
                out.extend(leaf.salt);
                out.extend(leaf.group.0);
                out.extend(leaf.seq.to_be_bytes());
            }
            (_, Node::Branch(right)) if !shown.is_empty() => {
                let halves = shown.split_at(shown.partition_point(|it| *it < right));
                out.push(BRANCH);
                self.encode(place + 1, halves.0, out);
                self.encode(right, halves.1, out);
            }
            (digest, _) => {
                out.push(HIDDEN);
                out.extend(digest);
            }
        }
    }
}

fn digest(parts: &[&[u8]]) -> Digest {
    let mut digest = Digest::default();
    (digest.iter_mut().zip(Hash::of(parts).0)).for_each(|(to, from)| *to = from);
    digest
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (first, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*first)
}

#[cfg(test)]
mod tests {
    use super::super::NonceTree;
    use super::*;
    use crate::{SecretKey, cbor};

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed(&[seed; 32])
    }

    fn nonce(number: u32) -> Hash {
        Hash::of(&[&number.to_be_bytes()])
    }

    fn group(number: u32) -> GroupId {
        GroupId(*nonce(number).0.first_chunk().unwrap())
    }

    /// The head of each group is its number.
    fn signed(nonce: Hash, groups: u32) -> ConfirmedHeads {
        let heads = (0..groups).map(|it| (group(it), it.into(), [7; 8]));
        ConfirmedHeads::sign(nonce, 1, heads, &key(1)).unwrap()
    }

    fn proof(heads: &ConfirmedHeads, path: Vec<Hash>, groups: &[u32]) -> HeadProof {
        let groups = Vec::from_iter(groups.iter().copied().map(group));
        *HeadProof::of(path, std::slice::from_ref(heads), &groups).unwrap()
    }

    fn believed(proof: HeadProof, nonce: Hash) -> Result<Vec<Seq>, Invalid> {
        let mut seqs = Vec::new();
        for heads in ConfirmedHeads::unverified(proof)? {
            seqs.extend(heads.verify(nonce, key(1).public())?.map(|it| it.seq));
        }
        Ok(seqs)
    }

    #[test]
    fn every_reader_behind_two_relays_finds_its_nonce_and_only_its_groups() {
        for readers in 1..=17 {
            let near = NonceTree::of((0..readers).map(nonce).collect()).unwrap();
            let far = NonceTree::of(vec![nonce(90), near.root(), nonce(91)]).unwrap();
            let at_node = signed(far.root(), 9);
            let passed = proof(&at_node, far.path(near.root()).unwrap(), &[1, 2, 5, 8]);
            let at_relay = ConfirmedHeads::unverified(passed).unwrap().remove(0);
            for reader in (0..readers).map(nonce) {
                let proof = proof(&at_relay, near.path(reader).unwrap(), &[8, 3, 2]);
                assert!(believed(proof.clone(), nonce(99)).is_err());
                assert_eq!(believed(proof, reader), Ok(vec![2, 8]));
            }
            assert_eq!(near.path(nonce(99)), None);
        }
    }

    #[test]
    fn no_changed_or_shortened_tree_is_believed() {
        let honest = proof(&signed(nonce(0), 9), Vec::new(), &[4, 6]);
        let bytes = honest.parts[0].tree.to_vec();
        for (place, bit) in (0..bytes.len()).flat_map(|it| [(it, 1), (it, 2)]) {
            let mut changed = bytes.clone();
            changed[place] ^= bit;
            for tree in [changed, bytes[..place].to_vec(), vec![BRANCH; 100_000]] {
                let mut lie = honest.clone();
                lie.parts[0].tree = tree.into();
                assert!(believed(lie, nonce(0)).is_err(), "{place}");
            }
        }
    }

    #[test]
    fn heads_under_another_key_are_not_believed() {
        let heads = [(group(0), 0, [0; 8])].into_iter();
        let forged = ConfirmedHeads::sign(nonce(0), 1, heads, &key(2)).unwrap();
        assert!(believed(proof(&forged, Vec::new(), &[0]), nonce(0)).is_err());
    }

    #[test]
    fn a_proof_of_four_groups_in_a_thousand_for_one_reader_in_a_thousand_fits_in_a_packet() {
        let nonces = NonceTree::of((0..1_000).map(nonce).collect()).unwrap();
        let path = nonces.path(nonce(0)).unwrap();
        let proof = proof(&signed(nonces.root(), 1_000), path, &[0, 300, 600, 900]);
        assert!(cbor::encode(&proof).len() < 1_400);
    }
}
