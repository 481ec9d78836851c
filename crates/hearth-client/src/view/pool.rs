//! One copy of each page, for a thread that runs thousands of clients.
//!
//! Each client still checks and applies every entry itself. Its page gives way to another's only if the two are
//! equal, so a view that has drifted stays wrong, and is found out as ever.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use hearth_core::{GroupId, Page, PageKey, Seq};

use super::View;

/// The pages that some clients [share](crate::Client::economise).
#[derive(Debug, Default)]
pub struct PagePool(HashMap<(GroupId, PageKey, Seq), Weak<Page>>);

impl PagePool {
    pub(crate) fn share(&mut self, view: &mut View) {
        let pages = view.pages.versions_mut();
        for (key, changed, page) in pages.filter(|(.., page)| Arc::weak_count(page) == 0) {
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, it| it.strong_count() > 0);
                self.0.reserve(self.0.len());
            }
            let pooled = self.0.entry((view.group, key, changed)).or_default();
            match pooled.upgrade() {
                Some(same) if same == *page => *page = same,
                _ => *pooled = Arc::downgrade(page),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_pages_are_shared() {
        let (mut pool, key) = (PagePool::default(), PageKey::Count(0));
        let views = [1, 1, 2].map(|count| {
            let mut view = View::new(GroupId([1; 20]));
            view.pages.install(key, Page::Count(count), 0);
            pool.share(&mut view);
            view
        });
        let [first, same, other] = views.each_ref().map(|it| it.page(key).unwrap());
        assert!(std::ptr::eq(first, same));
        assert_eq!([first.count(), other.count()], [Some(1), Some(2)]);
    }
}
