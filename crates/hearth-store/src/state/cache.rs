//! A map that forgets what has not been used lately, at no cost for each use.

use std::hash::Hash;

use foldhash::HashMap;

/// Two generations of rows. Using a row makes it young, and [`Cache::age`] drops the old ones.
pub(super) struct Cache<K, V> {
    young: HashMap<K, V>,
    old: HashMap<K, V>,
}

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Self {
            young: HashMap::default(),
            old: HashMap::default(),
        }
    }
}

impl<K: Hash + Eq + Copy + Send + 'static, V: Send + 'static> Cache<K, V> {
    /// About what one row takes in a map, with the room that the map keeps spare.
    pub(super) const ROW_BYTES: usize = size_of::<(K, V)>() * 3 / 2;

    /// A row, left in its generation.
    pub(super) fn peek(&self, key: &K) -> Option<&V> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    /// A row, left in its generation.
    pub(super) fn peek_mut(&mut self, key: &K) -> Option<&mut V> {
        self.young.get_mut(key).or_else(|| self.old.get_mut(key))
    }

    /// A row, made young. If it was not, `fill` gets the old one, or else must load it.
    #[inline]
    pub(super) fn get_or<E>(
        &mut self,
        key: K,
        fill: impl FnOnce(Option<V>) -> Result<V, E>,
    ) -> Result<&mut V, E> {
        use std::collections::hash_map::Entry;
        Ok(match self.young.entry(key) {
            Entry::Occupied(row) => row.into_mut(),
            Entry::Vacant(room) => room.insert(fill(self.old.remove(&key))?),
        })
    }

    /// Adds a young row, which hides any old one.
    pub(super) fn insert(&mut self, key: K, value: V) {
        self.young.insert(key, value);
    }

    /// Forgets a row, and says whether it was young.
    pub(super) fn remove(&mut self, key: &K) -> bool {
        self.old.remove(key);
        self.young.remove(key).is_some()
    }

    /// Makes the young rows old. The old ones are returned, to be freed outside any lock.
    pub(super) fn age(&mut self) -> Box<dyn Send> {
        let young = std::mem::take(&mut self.young);
        Box::new(std::mem::replace(&mut self.old, young))
    }
}
