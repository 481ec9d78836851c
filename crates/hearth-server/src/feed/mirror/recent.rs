//! A map that forgets its older half when it is full.

use std::hash::Hash;

use foldhash::HashMap;

/// It holds the newest `LEAST` items at least, and twice as many at most.
pub(super) struct Recent<K, V, const LEAST: usize>([HashMap<K, V>; 2]);

impl<K, V, const LEAST: usize> Default for Recent<K, V, LEAST> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<K: Eq + Hash, V, const LEAST: usize> Recent<K, V, LEAST> {
    pub(super) fn get(&self, key: &K) -> Option<&V> {
        self.0.iter().find_map(|it| it.get(key))
    }

    pub(super) fn insert(&mut self, key: K, value: V) {
        let [new, old] = &mut self.0;
        if new.len() >= LEAST {
            *old = std::mem::take(new);
        }
        new.insert(key, value);
    }
}
