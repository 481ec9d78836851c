//! Whether the bodies that never came to a reader were really nowhere to be had.

use foldhash::{HashMap, HashSet};
use hearth_core::GroupId;
use hearth_core::wire::call::{Body, BodyRef, GetBodies};

use crate::population::Group;

/// Bodies in one call, so that the largest reply fits in a message.
const CALL_BODIES: usize = 200;

/// A complaint for each of the `overdue` bodies that the host gives out. The personal servers have
/// gone by now, so only a cache can have it.
pub(crate) fn cached_among(
    ask: impl Fn(GetBodies) -> anyhow::Result<Vec<Body>>,
    groups: &[GroupId],
    overdue: Vec<(Group, BodyRef)>,
) -> anyhow::Result<Vec<String>> {
    let mut by_group = HashMap::<_, HashSet<_>>::default();
    for (group, body) in overdue {
        by_group.entry(group).or_default().insert(body);
    }
    let mut complaints = Vec::new();
    for (place, bodies) in by_group {
        for refs in Vec::from_iter(bodies).chunks(CALL_BODIES) {
            let (group, refs) = (groups[place as usize], refs.to_vec());
            let found = ask(GetBodies {
                group,
                refs,
                hidden: false,
            })?;
            complaints.extend(found.iter().map(|body| {
                let (post, group) = (body.uri.post, place + 1);
                format!("a body never came, though a cache had it: post {post} of group {group}")
            }));
        }
    }
    Ok(complaints)
}

#[cfg(test)]
mod tests {
    use hearth_core::{Cid, EditId, PostUri};

    use super::*;

    #[test]
    fn only_a_body_that_the_host_gives_out_is_complained_of_and_only_once() {
        let [cached, lost] = [1, 2].map(|byte| {
            let (owner, post) = (crate::keys::did(0, 0), EditId([byte; 28]));
            let (uri, cid) = (PostUri { owner, post }, Cid::of(&[byte]));
            BodyRef { uri, cid }
        });
        let host = |call: GetBodies| {
            let held = call.refs.into_iter().filter(|body| *body == cached);
            let body = |BodyRef { uri, .. }| Body {
                uri,
                bytes: vec![1].into(),
                uncached: false,
            };
            Ok(held.map(body).collect())
        };
        let groups = [EditId([0; 28]).founded_group()];
        let complaints = |overdue| cached_among(host, &groups, overdue).unwrap().len();
        assert_eq!(complaints(vec![(0, lost)]), 0);
        assert_eq!(complaints(vec![(0, cached), (0, lost), (0, cached)]), 1);
    }
}
