//! Which groups have their readers in common, as learned from clients' lists of groups.
//!
//! A client's *anchor* is the group of its list that most clients have. Each group votes for its *root*: a client that
//! has a larger group votes for that one's root, and one whose anchor it is votes for the group itself. A *community* is
//! all the groups with one root. So a few members in common do not make one community of two.

use foldhash::HashMap;
use hearth_core::GroupId;

/// What a vote for another root counts. A group joins that once more than one of its readers in eight is from there.
const JOINING: u16 = 7;
/// The greatest lead of a root. Chance does not overturn so much, and a lasting change soon does.
const LEAD: u16 = 256;
/// After so many groups have been named, all counts are halved, and the groups that come to none are forgotten.
const MEMORY: u32 = 1 << 21;

#[derive(Default)]
pub(super) struct Communities {
    groups: HashMap<GroupId, Known>,
    named: u32,
}

struct Known {
    readers: u32,
    /// The root that leads the vote, and by how much.
    root: GroupId,
    lead: u16,
}

impl Communities {
    /// Takes one client's groups, and gives its anchor if it has any.
    pub(super) fn note(&mut self, groups: &[GroupId]) -> Option<GroupId> {
        for &root in groups {
            let (readers, lead) = (0, 0);
            (self.groups.entry(root).or_insert(Known {
                readers,
                root,
                lead,
            }))
            .readers += 1;
        }
        let anchor = *groups.iter().max_by_key(|it| self.rank(it))?;
        let root = self.root_of(anchor);
        for &group in groups {
            match group == anchor {
                true => _ = self.vote(group, group, 1),
                false => _ = self.vote(group, root, JOINING),
            }
        }
        self.named += groups.len() as u32;
        if self.named >= MEMORY {
            self.named = 0;
            self.groups.values_mut().for_each(|it| it.readers /= 2);
            self.groups.retain(|_, it| it.readers > 0);
        }
        Some(anchor)
    }

    /// The largest group of the community that `group` is in.
    pub(super) fn root_of(&self, mut group: GroupId) -> GroupId {
        while let Some(known) = self.groups.get(&group)
            && self.rank(&known.root) > self.rank(&group)
        {
            group = known.root;
        }
        group
    }

    fn rank(&self, group: &GroupId) -> (u32, GroupId) {
        (self.groups.get(group).map_or(0, |it| it.readers), *group)
    }

    /// Boyer and Moore's vote, which needs no count for each candidate.
    fn vote(&mut self, group: GroupId, root: GroupId, weight: u16) -> Option<()> {
        let leader = self.groups.get(&group)?.root;
        let agrees = leader == root || leader != group && self.root_of(leader) == root;
        let known = self.groups.get_mut(&group)?;
        (known.root, known.lead) = match known.lead.checked_sub(weight) {
            _ if agrees => (root, LEAD.min(known.lead + weight)),
            Some(lead) => (leader, lead),
            None => (root, weight - known.lead),
        };
        Some(())
    }
}
