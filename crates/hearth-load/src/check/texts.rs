//! Whether each saved, live, cacheable text is on the disks of a majority of its replicas.
//!
//! No server is asked what it holds. The log says which texts are live, and each node's cache
//! files are read and hashed here, by a parser that shares nothing with the store's.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use foldhash::{HashMap, HashSet};
use hearth_core::{Cid, Did, EditId, Effect, Entry, GroupId, Seq};
use serde::{Deserialize, Serialize};

use super::record::Print;

/// What stands before the post's id in a record of a cache file: a length and a checksum.
const RECORD_HEAD_BYTES: usize = 8;

/// This bit of a length says that a label stands between the post's id and the text.
const HAS_LABEL: u32 = 1 << 31;
const LABEL_BYTES: usize = 24;

/// The one thing for which a node's word is taken.
const EVICTIONS_METRIC: &str = "hearth_texts_evicted_total";

/// The current version of a post that is not retracted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Text {
    /// Stands for the post and the hash of the text together.
    print: Print,
    pub(crate) owner: Owner,
    /// The entry that saved it.
    pub(crate) seq: Seq,
    pub(crate) sent_us: i64,
}

/// A group, the places of its replicas among the nodes, and its texts.
pub(crate) type GroupTexts = (GroupId, Vec<usize>, Vec<Text>);

/// Stands for the member who wrote a text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owner(Print);

impl From<&Did> for Owner {
    fn from(did: &Did) -> Self {
        Self(Print::of(did))
    }
}

/// The texts that are live after some of a group's entries, by their posts.
#[derive(Default)]
pub(super) struct LiveTexts(HashMap<Print, Text>);

impl LiveTexts {
    pub(super) fn apply(&mut self, entry: &Entry, sent_us: i64) {
        if let Some((post, content)) = entry.content() {
            let text = Text {
                print: Print::of(&(post, content.cid)),
                owner: Owner::from(&entry.author),
                seq: entry.seq,
                sent_us,
            };
            self.0.insert(Print::of(&post), text);
        } else if let Effect::Retract { post, at: Some(_) } = &entry.effect {
            self.0.remove(&Print::of(post));
        }
    }

    pub(super) fn finish(self) -> Vec<Text> {
        self.0.into_values().collect()
    }
}

/// The texts on one node's disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    prints: HashSet<u64>,
    /// How many texts the node says that it has evicted.
    evictions: u64,
}

impl Holdings {
    /// Reads the cache in the data folder of a running node, which has given these `metrics`.
    pub(crate) fn read(data: &Path, metrics: &str) -> io::Result<Self> {
        let evictions = |line: &str| line.strip_prefix(EVICTIONS_METRIC)?.trim().parse().ok();
        let mut holdings = Self {
            prints: HashSet::default(),
            evictions: metrics.lines().find_map(evictions).unwrap_or(0),
        };
        holdings.take_in(&data.join("bodies"))?;
        Ok(holdings)
    }

    fn take_in(&mut self, path: &Path) -> io::Result<()> {
        // Any other name is that of a mark, or of a file that is being destroyed.
        let name = path.file_name().and_then(|name| name.to_str());
        let is_numbered = name.is_some_and(|name| name.parse::<u32>().is_ok());
        let taken = match path.is_dir() {
            true => fs::read_dir(path)
                .and_then(|mut files| files.try_for_each(|file| self.take_in(&file?.path()))),
            false if is_numbered => fs::read(path).map(|file| self.prints.extend(prints_in(&file))),
            false => Ok(()),
        };
        match taken {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            taken => taken,
        }
    }

    fn has(&self, text: &Text) -> bool {
        self.prints.contains(&text.print.0)
    }
}

/// An erased or damaged record gives a print that no text has.
fn prints_in(mut file: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || {
        let length = u32::from_le_bytes(*file.first_chunk()?);
        let record = file.split_off(..(length & !HAS_LABEL) as usize)?;
        let (post, rest) = record.get(RECORD_HEAD_BYTES..)?.split_first_chunk()?;
        let body = rest.get(
            if length & HAS_LABEL == 0 {
                0
            } else {
                LABEL_BYTES
            }..,
        )?;
        Some(Print::of(&(EditId(*post), Cid::of(body))).0)
    })
}

/// Where the saved, live, cacheable texts were at the end of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextCensus {
    /// On a majority of their replicas.
    pub kept: u64,
    /// How many of those some replica still lacked.
    pub not_on_all: u64,
    /// Excused, because replicas that lacked them had evicted that many.
    pub evicted: u64,
    /// On a minority of their replicas, with no excuse.
    pub scarce: u64,
    /// On no replica, with no excuse.
    pub lost: u64,
    /// The group, the entry and the number of copies of each text that has no excuse.
    #[serde(skip)]
    pub(crate) unexcused: Vec<(GroupId, Seq, usize)>,
}

impl TextCensus {
    /// Counts these texts. Each of the nodes' evictions that excuses one is used up.
    pub(crate) fn take(nodes: &mut [Holdings], groups: &[GroupTexts]) -> Self {
        let mut census = Self::default();
        for (group, replicas, texts) in groups {
            let majority = replicas.len() / 2 + 1;
            for text in texts {
                let lacking = replicas.iter().filter(|&&node| !nodes[node].has(text));
                let mut lacking = Vec::from_iter(lacking.copied());
                let copies = replicas.len() - lacking.len();
                lacking.retain(|&node| nodes[node].evictions > 0);
                if copies >= majority {
                    census.kept += 1;
                    census.not_on_all += u64::from(copies < replicas.len());
                } else if copies + lacking.len() >= majority {
                    lacking
                        .into_iter()
                        .for_each(|node| nodes[node].evictions -= 1);
                    census.evicted += 1;
                } else {
                    census.lost += u64::from(copies == 0);
                    census.scarce += u64::from(copies > 0);
                    census.unexcused.push((*group, text.seq, copies));
                }
            }
        }
        census
    }
}

impl std::fmt::Display for TextCensus {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "{} texts were on a majority of their replicas' disks ({} of them not on all), {} on \
             a minority and {} on none; excused were {} as evicted",
            self.kept, self.not_on_all, self.scarce, self.lost, self.evicted
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(number: u8) -> Text {
        Text {
            print: Print::of(&(EditId([number; 28]), Cid::of(&[number; 9]))),
            owner: Owner(Print(number.into())),
            seq: number.into(),
            sent_us: 0,
        }
    }

    fn record(post: u8, body: u8) -> Vec<u8> {
        [&45_u32.to_le_bytes()[..], &[0; 4], &[post; 28], &[body; 9]].concat()
    }

    #[test]
    fn a_text_is_held_only_with_its_own_bytes_in_a_file_that_is_in_use() {
        let data = tempfile::tempdir().unwrap();
        let shelf = data.path().join("bodies/3");
        fs::create_dir_all(&shelf).unwrap();
        let (erased, damaged, cut_short) = (record(0, 0), record(2, 9), &record(4, 4)[..44]);
        let labelled = [&[69, 0, 0, 0x80][..], &[0; 4], &[3; 28], &[7; 24], &[3; 9]].concat();
        let file = [&record(1, 1), &erased, &damaged, &labelled, cut_short].concat();
        fs::write(shelf.join("7"), file).unwrap();
        fs::write(shelf.join("6.spent"), record(5, 5)).unwrap();
        let holdings = Holdings::read(data.path(), "").unwrap();
        let held = (1..=5).filter(|&number| holdings.has(&text(number)));
        assert_eq!(Vec::from_iter(held), [1, 3]);
    }

    #[test]
    fn an_eviction_excuses_no_more_than_it_explains() {
        let group = EditId([0; 28]).founded_group();
        let groups = [(group, vec![0, 1, 2], Vec::from_iter((1..=5).map(text)))];
        let unexcused = |evictions: [u64; 4]| {
            // The last node is no replica, so what it holds does not count.
            let held: [&[u8]; 4] = [&[1, 2, 3], &[1, 2], &[1], &[3, 4, 5]];
            let nodes = held.into_iter().zip(evictions).map(|(held, evictions)| {
                let prints = held.iter().map(|&it| text(it).print.0).collect();
                Holdings { prints, evictions }
            });
            let census = TextCensus::take(&mut Vec::from_iter(nodes), &groups);
            assert_eq!((census.kept, census.not_on_all), (2, 1));
            Vec::from_iter(census.unexcused.iter().map(|&(_, seq, _)| seq))
        };
        assert_eq!(unexcused([0; 4]), [3, 4, 5]);
        assert_eq!(unexcused([0, 9, 0, 9]), [4, 5]);
        assert_eq!(unexcused([0, 2, 2, 0]), [5]);
    }
}
