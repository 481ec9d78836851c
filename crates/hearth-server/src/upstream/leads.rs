//! Which shards each of a relay's nodes has last said that it leads, and what follows when another says so.

use std::sync::Arc;

use foldhash::HashMap;
use hearth_client::count;
use hearth_core::wire::Held;

use super::vigil::Vigil;

/// Each node's last word, by its number. A node that has failed takes nothing back.
#[derive(Default)]
pub(super) struct Leads(HashMap<u16, (Arc<Vigil>, Vec<Held>)>);

impl Leads {
    /// Takes the shards that `node` leads now, and gives up each node from which it has taken one.
    pub(super) fn hear(&mut self, node: u16, vigil: &Arc<Vigil>, led: Vec<Held>) {
        count!("upstreams_leads_heard");
        let before = self.0.remove(&node).map_or(Vec::new(), |it| it.1);
        let has = |list: &[Held], shard| list.iter().any(|it| it.shard == shard);
        let taken = Vec::from_iter(
            led.iter()
                .map(|it| it.shard)
                .filter(|it| !has(&before, *it)),
        );
        for (other, its) in self.0.values() {
            if taken.iter().any(|shard| has(its, *shard)) {
                count!("upstreams_deposed");
                other.give_up();
            }
        }
        self.0.insert(node, (vigil.clone(), led));
        // Any of a shard's replicas may be the next to lead it, so all must be heard from.
        let is_watched =
            |it: &Held| it.nodes.len() > 1 && it.nodes.iter().all(|it| self.0.contains_key(it));
        for (vigil, led) in self.0.values() {
            vigil.set_overseen(led.iter().any(is_watched));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn writers_stay_with_a_silent_leader_only_while_its_replacement_would_be_heard_of() {
        let vigils = [(); 4].map(|()| Arc::<Vigil>::default());
        let silence = Duration::from_secs(1);
        tokio::time::sleep(silence).await;
        vigils.iter().for_each(|it| it.note_silence(silence));
        let mut leads = Leads::default();
        let mut hear = |node: u16, shards: &[(u32, &[u16])]| {
            let held = |&(shard, nodes): &(_, &[_])| Held {
                shard,
                nodes: nodes.to_vec(),
            };
            leads.hear(
                node,
                &vigils[node as usize],
                shards.iter().map(held).collect(),
            );
            vigils.each_ref().map(|it| !it.is_left())
        };
        assert_eq!(hear(0, &[(7, &[0, 1, 2])]), [false; 4]);
        hear(1, &[(8, &[0, 1, 2])]);
        hear(3, &[(9, &[3])]);
        assert_eq!(hear(2, &[]), [true, true, false, false]);
        assert_eq!(hear(2, &[(7, &[0, 1, 2])]), [false, true, true, false]);
        // It repeats its word to the end, and deposes nobody by that.
        vigils[0].hear();
        assert_eq!(hear(0, &[(7, &[0, 1, 2])]), [true, true, true, false]);
    }
}
