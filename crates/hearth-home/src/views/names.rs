//! Members' display names.

use std::collections::{HashMap, HashSet};

use hearth_client::View;
use hearth_core::{Did, GroupId, PageKey};

use super::Views;
use super::Visit;
use crate::link::Link;

/// Pages of names that are loaded at once. They must leave a view room for its posts.
const NAME_PAGES: usize = 256;

/// The names of those who have one.
pub(crate) type Names = HashMap<Did, String>;

/// Someone's name, if its page is held. A ban that hides their posts hides their name too.
pub(super) fn name_in(view: &View, did: &Did) -> Option<String> {
    let name = view.page(PageKey::names(did)).ok()?.name(did)?;
    (view.core()?.hides(did).is_none()).then(|| name.to_owned())
}

/// These members' names as far as they are held, and whether that is all. The rest are asked for.
pub(crate) fn held_names(
    link: &mut Link,
    group: GroupId,
    reader: &Did,
    members: &[Did],
) -> (Names, bool) {
    let Some(client) = link.client_for(group, reader) else {
        return (Names::new(), true);
    };
    let keys = HashSet::<_>::from_iter(members.iter().map(PageKey::names));
    let complete = client.load(group, &Vec::from_iter(keys));
    let name = |did: &Did| Some((*did, name_in(client.view(group)?, did)?));
    (members.iter().filter_map(name).collect(), complete)
}

impl Views {
    /// These members' names, as far as they can be had in time.
    pub(crate) async fn names(&self, visit: Visit<'_>, members: &[Did]) -> Names {
        let (deadline, mut names) = (self.fetch_deadline(visit), Names::new());
        for members in members.chunks(NAME_PAGES) {
            let held = |link: &mut Link| held_names(link, visit.group, &visit.member.did, members);
            self.link
                .until(deadline, |link| held(link).1.then_some(()))
                .await;
            names.extend(held(&mut self.link.lock()).0);
        }
        names
    }
}
