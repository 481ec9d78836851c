//! A whole group in memory, for audits of small groups and for tests.

use std::convert::Infallible;

use foldhash::HashMap;

use super::{Author, Barred, Decided, Ledger, MemoKey, Tombstone};
use crate::{Blob, Did, EditId, Entry, Page, PageKey, Seq};

/// A [`Ledger`] that keeps everything.
#[derive(Clone, Debug, Default)]
pub struct MemoryLedger {
    /// The log.
    pub entries: Vec<Entry>,
    /// Every page that an entry has touched.
    pub pages: HashMap<PageKey, Page>,
    /// Whether it is given only the edits that were saved, as in an audit.
    pub lacks_rejections: bool,
    /// Every verdict.
    pub verdicts: HashMap<EditId, Decided>,
    /// Every author that anything is known of.
    pub authors: HashMap<Did, Author>,
    /// Every tombstone.
    pub tombstones: HashMap<(Did, Barred), Tombstone>,
    /// Every memo.
    pub memos: HashMap<MemoKey, Blob>,
    untouched: Option<Page>,
}

impl Ledger for MemoryLedger {
    type Error = Infallible;

    fn head(&self) -> Seq {
        self.entries.len() as Seq
    }

    fn lacks_rejections(&self) -> bool {
        self.lacks_rejections
    }

    fn page(&mut self, key: PageKey) -> Result<&Page, Infallible> {
        Ok(self
            .pages
            .get(&key)
            .unwrap_or_else(|| self.untouched.insert(Page::empty(key))))
    }

    fn decided(&mut self, id: &EditId) -> Result<Option<Decided>, Infallible> {
        Ok(self.verdicts.get(id).copied())
    }

    fn author(&mut self, did: &Did) -> Result<Author, Infallible> {
        Ok(self.authors.get(did).cloned().unwrap_or_default())
    }

    fn tombstone(
        &mut self,
        author: &Did,
        barred: &Barred,
    ) -> Result<Option<Tombstone>, Infallible> {
        Ok(self.tombstones.get(&(*author, *barred)).copied())
    }

    fn memo(&mut self, key: MemoKey) -> Result<Option<Blob>, Infallible> {
        Ok(self.memos.get(&key).cloned())
    }

    fn apply(&mut self, key: PageKey, entry: &Entry) -> Result<(), Infallible> {
        let page = self.pages.entry(key).or_insert_with(|| Page::empty(key));
        page.apply(key, entry);
        Ok(())
    }

    fn append(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    fn put_decided(&mut self, id: EditId, decided: Decided) {
        let old = self.verdicts.insert(id, decided);
        assert_eq!(old, None, "a verdict is final");
    }

    fn overrule(&mut self, id: EditId, decided: Decided) {
        let old = self.verdicts.insert(id, decided);
        assert!(matches!(old, Some(Decided::Rejected(_))));
    }

    fn put_memo(&mut self, key: MemoKey, row: Blob) {
        self.memos.insert(key, row);
    }

    fn put_author(&mut self, did: Did, author: Author) {
        self.authors.insert(did, author);
    }

    fn put_tombstone(&mut self, author: Did, barred: Barred, tombstone: Tombstone) {
        self.tombstones.insert((author, barred), tombstone);
    }
}
