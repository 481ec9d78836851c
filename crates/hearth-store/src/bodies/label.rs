//! Whose a body is, and how old: what a full cache needs to know to be fair.

use foldhash::HashMap;
use hearth_core::{Did, EditId, GroupId, Hash, Seq};
use serde::{Deserialize, Serialize};

const SEQ_BITS: u32 = 40;
const LAST_SEQ: Seq = (1 << SEQ_BITS) - 1;
/// Further accounts of one shelf count as the first, which is nobody's.
const ACCOUNTS: usize = 1 << (64 - SEQ_BITS);

/// One member in one group, each named by 8 bytes of a hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) group: [u8; 8],
    owner: [u8; 8],
}

/// What is stored with a body, beside its post's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub(super) account: Account,
    pub(super) seq: Seq,
}

impl Label {
    pub(super) const BYTES: usize = 24;

    /// The label of the text that entry `seq` gave a post, and of that version's attachments.
    #[expect(clippy::expect_used, reason = "a hash is longer")]
    pub fn new(group: &GroupId, owner: &Did, seq: Seq) -> Self {
        let owner = Hash::of(&[owner.as_str().as_bytes()]);
        let start = |bytes: &[u8]| *bytes.first_chunk().expect("a hash is longer");
        let (group, owner) = (start(&group.0), start(&owner.0));
        let account = Account { group, owner };
        Self { account, seq }
    }

    /// Earlier releases stored no label. Their bodies share one account, in the order of their ids.
    pub(super) fn unknown(post: &EditId) -> Self {
        Self {
            account: Account::default(),
            seq: post.created_us() / 1_000_000,
        }
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let Account { group, owner } = self.account;
        out.extend([group, owner, self.seq.to_le_bytes()].as_flattened());
    }

    /// The label that `bytes` begin with, and the rest.
    pub(super) fn read(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (&group, rest) = bytes.split_first_chunk()?;
        let (&owner, rest) = rest.split_first_chunk()?;
        let (&seq, rest) = rest.split_first_chunk()?;
        let (account, seq) = (Account { group, owner }, Seq::from_le_bytes(seq));
        Some((Self { account, seq }, rest))
    }
}

/// A label in 8 bytes, for the index: its account's number on the shelf, and its entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stamp(u64);

impl Stamp {
    pub(super) fn account(self) -> usize {
        (self.0 >> SEQ_BITS) as usize
    }

    pub(super) fn seq(self) -> Seq {
        self.0 & LAST_SEQ
    }
}

/// The accounts that a shelf has met since the start, numbered in that order.
pub(super) struct Accounts {
    numbers: HashMap<Account, u32>,
    all: Vec<Account>,
}

impl Default for Accounts {
    fn default() -> Self {
        Self {
            numbers: HashMap::from_iter([(Account::default(), 0)]),
            all: vec![Account::default()],
        }
    }
}

impl Accounts {
    pub(super) fn stamp(&mut self, label: Label) -> Stamp {
        let number = match self.numbers.get(&label.account) {
            Some(number) => *number,
            None if self.all.len() == ACCOUNTS => 0,
            None => {
                let number = self.all.len() as u32;
                self.numbers.insert(label.account, number);
                self.all.push(label.account);
                number
            }
        };
        Stamp(u64::from(number) << SEQ_BITS | label.seq.min(LAST_SEQ))
    }

    #[expect(clippy::indexing_slicing, reason = "only this list gives out numbers")]
    pub(super) fn get(&self, number: usize) -> Account {
        self.all[number]
    }
}
