//! Pages as of a group's head, on the host's word.
//!
//! A state's root is computed only at checkpoints, and a busy group is megabytes past its last one.
//! So the host signs the pages themselves. A reader trusts that key as it does for a checkpoint,
//! and holds the pages and the log's root against later checkpoints.

use serde::{Deserialize, Serialize};

use super::state::page_hash;
use super::{LogTree, Proven};
use crate::page::PAGE_ROWS;
use crate::wire::call::{SignedPage, View};
use crate::{
    ChannelNo, FORMAT_VERSION, GroupId, Hash, Invalid, Page, PageKey, PublicKey, Seq, Signable,
    Signed, Signer, limits,
};

/// A reply's pages are cut off past this size, which leaves room for one more.
pub const PAGES_BYTES: usize = limits::SERVER_MESSAGE_BYTES / 2;

/// The signed part of a [`View`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ViewHeader {
    /// The format version.
    pub v: u8,
    /// The group.
    pub group: GroupId,
    /// Rises only when the operator goes on after losing data.
    pub epoch: u32,
    /// The last entry that the pages account for.
    pub seq: Seq,
    /// The RFC 6962 root of the encoded entries 1 to `seq`.
    pub log_root: Hash,
    /// The hash of each page's path and hash, in their order.
    pub pages: Hash,
    /// A nonce of the reader's. A majority confirmed the replica after it had come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Hash>,
}

impl Signable for ViewHeader {
    const LABEL: &'static [u8] = b"hearth.view.1\0";
}

/// The count, and the last two timeline and marks pages, of a channel that has `count` posts.
pub fn newest_pages(channel: ChannelNo, count: u32) -> impl Iterator<Item = PageKey> {
    let pages = count.div_ceil(PAGE_ROWS).max(1);
    let rows = (pages.saturating_sub(2)..pages).flat_map(move |page| {
        [
            PageKey::Timeline(channel, page),
            PageKey::Marks(channel, page),
        ]
    });
    [PageKey::Count(channel)].into_iter().chain(rows)
}

/// Signs as many of `pages` as a reply holds. They are as of the end of `log`, which a majority must have
/// confirmed since any `nonce` came. The reply has no bodies, and is stale until the caller says otherwise.
pub fn sign_view<'a>(
    group: GroupId,
    epoch: u32,
    log: &LogTree,
    pages: impl Iterator<Item = (PageKey, &'a Page)>,
    nonce: Option<Hash>,
    host: &impl Signer,
) -> View {
    let mut size_bytes = 0;
    let encode = |(key, page): (_, &Page)| {
        let bytes = (size_bytes <= PAGES_BYTES).then(|| page.encode())?;
        size_bytes += bytes.len();
        let bytes = bytes.into();
        Some(SignedPage { key, bytes })
    };
    let pages: Vec<_> = pages.map_while(encode).collect();
    let header = ViewHeader {
        v: FORMAT_VERSION,
        group,
        epoch,
        seq: log.seq(),
        log_root: log.root(),
        pages: hash_of(&pages),
        nonce,
    };
    View {
        seq: log.seq(),
        stale: true,
        header: Signed::new(&header, host),
        peaks: log.peaks().to_vec(),
        pages,
        bodies: Vec::new(),
    }
}

/// Checks that `host` signed the reply's peaks and pages for `group`. The caller checks that the
/// pages it asked for are among them, and each body against its post.
pub fn check_view(reply: &View, group: GroupId, host: PublicKey) -> Result<Proven, Invalid> {
    let header = reply.header.verify(host)?;
    Invalid::known_version(header.v)?;
    if header.group != group {
        return Err(Invalid::Mismatch("the view's group"));
    }
    let log = LogTree::from_peaks(header.seq, reply.peaks.clone())?;
    if header.log_root != log.root() {
        return Err(Invalid::Mismatch("the log's root"));
    }
    if header.pages != hash_of(&reply.pages) {
        return Err(Invalid::Mismatch("the hash of a view's pages"));
    }
    let decode = |page: &SignedPage| Ok((page.key, Page::decode(page.key, &page.bytes)?));
    Ok(Proven {
        checkpoint: None,
        epoch: Some(header.epoch),
        log,
        pages: reply.pages.iter().map(decode).collect::<Result<_, _>>()?,
    })
}

fn hash_of(pages: &[SignedPage]) -> Hash {
    let mut listed = Vec::with_capacity(pages.len() * 40);
    for page in pages {
        listed.extend(page.key.path().to_be_bytes());
        listed.extend(page_hash(&page.bytes).0);
    }
    Hash::of(&[&listed])
}
