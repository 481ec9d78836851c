//! Checking pages that a server, relay or peer sent against the checkpoint that came with them.

use std::borrow::Cow;

use foldhash::HashMap;

use super::LogTree;
use super::state::{self, Nodes, Place};
use crate::wire::call::Pages;
use crate::{Checkpoint, GroupId, Hash, Invalid, Page, PageKey, PublicKey};

/// Pages that are known to be a group's, as of one number.
#[derive(Clone, Debug)]
pub struct Proven {
    /// What proves them, unless the host signed them themselves or has no checkpoint yet.
    pub checkpoint: Option<Checkpoint>,
    /// Absent if nothing was signed: every page is then empty, as of number 0.
    pub epoch: Option<u32>,
    /// The log's tree at that number.
    pub log: LogTree,
    /// The pages, in the order that they came. An untouched one is [`Page::empty`].
    pub pages: Vec<(PageKey, Page)>,
}

/// Checks that `host` signed the reply's checkpoint for `group`, and that the checkpoint proves its
/// peaks and all its pages. The caller checks that the pages it asked for are among them.
pub fn check_pages(reply: &Pages, group: GroupId, host: PublicKey) -> Result<Proven, Invalid> {
    let signed = reply.checkpoint.as_ref();
    let checkpoint = signed.map(|signed| signed.verify(host)).transpose()?;
    let seq = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.seq);
    let log = LogTree::from_peaks(seq, reply.peaks.clone())?;
    let mut root = state::empty_root();
    if let Some(checkpoint) = &checkpoint {
        Invalid::known_version(checkpoint.v)?;
        if checkpoint.group != group {
            return Err(Invalid::Mismatch("the checkpoint's group"));
        }
        if checkpoint.log_root != log.root() {
            return Err(Invalid::Mismatch("the log's root"));
        }
        root = checkpoint.state_root;
    }
    let nodes = reply.proof.iter();
    let mut proof = Proof(
        nodes
            .map(|node| (state::node_hash(node), &node[..]))
            .collect(),
    );
    let mut pages = Vec::with_capacity(reply.pages.len());
    for page in &reply.pages {
        let bytes = page.bytes.as_deref();
        if state::find(&mut proof, root, page.key)? != bytes.map(state::page_hash) {
            return Err(Invalid::Mismatch("the hash of a page"));
        }
        let decoded = bytes
            .map(|bytes| Page::decode(page.key, bytes))
            .transpose()?;
        pages.push((page.key, decoded.unwrap_or_else(|| Page::empty(page.key))));
    }
    Ok(Proven {
        epoch: checkpoint.as_ref().map(|checkpoint| checkpoint.epoch),
        checkpoint,
        log,
        pages,
    })
}

struct Proof<'a>(HashMap<Hash, &'a [u8]>);

impl Nodes for Proof<'_> {
    type Error = Invalid;

    fn node(&mut self, _: Place, hash: &Hash) -> Result<Cow<'_, [u8]>, Invalid> {
        let node = self.0.get(hash).map(|node| Cow::Borrowed(*node));
        node.ok_or(Invalid::Mismatch("a page's proof"))
    }
}
