use std::collections::BTreeMap;
use std::path::PathBuf;

use hearth_core::log::entry::{Posted, Revised};
use hearth_core::wire::call::BodyRef;
use hearth_core::{Cid, Did, EditId, Effect, Entry, PostAt, PostUri, PublicKey};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

fn new_index() -> (tempfile::TempDir, PathBuf, Index) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("group.db");
    let index = Index::create(&path, Place { epoch: 1, seq: 0 }, 0).unwrap();
    (folder, path, index)
}

fn at(index: u32) -> PostAt {
    let channel = (index % 3) as _;
    PostAt { channel, index }
}

fn uri(index: u32) -> PostUri {
    let (owner, mut post) = (Did::of(&PublicKey([index as u8 % 5; 32])), EditId([0; 28]));
    post.0[..4].copy_from_slice(&index.to_be_bytes());
    PostUri { owner, post }
}

fn entry(seq: Seq, index: u32, effect: Effect) -> Entry {
    let PostUri { owner, post } = uri(index);
    Entry {
        seq,
        time_ms: seq,
        id: post,
        author: owner,
        effect,
    }
}

fn post(index: u32, text: &str) -> Entry {
    let (at, cid) = (at(index), Cid::of(text.as_bytes()));
    let posted = Posted {
        at,
        cid,
        size: 1,
        parent: None,
    };
    entry(Seq::from(index) + 1, index, Effect::Post(posted))
}

fn retraction(seq: Seq, index: u32) -> Entry {
    let (post, at) = (uri(index).post, Some(at(index)));
    entry(seq, index, Effect::Retract { post, at })
}

fn fill(index: &mut Index, post: u32, text: &str) -> Result<(), Error> {
    let (uri, cid) = (uri(post), Cid::of(text.as_bytes()));
    index.fill(BodyRef { uri, cid }, Ok(text))
}

fn found(index: &Index, filter: &Filter, part: &str) -> Vec<u32> {
    let hits = index.find(
        filter,
        [&[part.to_owned()][..]].into_iter(),
        |it| it.contains(part),
        usize::MAX,
    );
    Vec::from_iter(hits.unwrap().iter().map(|it| it.at.index))
}

#[test]
fn entries_and_texts_in_any_order_leave_the_words_of_the_posts_that_show() {
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut texts = Vec::from_iter((0..30).map(|it| (it, format!("first {it}."))));
        let mut log = Vec::from_iter(texts.iter().map(|(index, text)| post(*index, text)));
        let (mut current, mut hidden, mut retracted) =
            (BTreeMap::from_iter(texts.clone()), [false; 30], [false; 30]);
        for seq in 31..90 {
            let index = rng.random_range(0..30);
            let (post, at) = (uri(index).post, at(index));
            log.push(match rng.random_range(0..7) {
                0 => {
                    retracted[index as usize] = true;
                    retraction(seq, index)
                }
                1..4 => {
                    hidden[index as usize] ^= true;
                    let on = hidden[index as usize];
                    entry(
                        seq,
                        index,
                        Effect::Hide {
                            post,
                            at,
                            on,
                            clears: None,
                        },
                    )
                }
                _ => {
                    let text = format!("later {seq}.");
                    let cid = Cid::of(text.as_bytes());
                    current.insert(index, text.clone());
                    texts.push((index, text));
                    entry(
                        seq,
                        index,
                        Effect::Revise(Revised {
                            at,
                            post,
                            cid,
                            size: 1,
                        }),
                    )
                }
            });
        }
        log.extend(log.clone());
        log.shuffle(&mut rng);
        let (_folder, _, mut index) = new_index();
        let offer_all = |index: &mut Index| {
            texts
                .iter()
                .try_for_each(|(post, text)| fill(index, *post, text))
        };
        for some in log.chunks(20) {
            let applied = index.change(|it| {
                some.iter().try_for_each(|entry| it.apply(entry))?;
                offer_all(it)
            });
            applied.unwrap();
        }
        current.retain(|index, _| !hidden[*index as usize] && !retracted[*index as usize]);
        assert_eq!(index.extent.texts, current.len() as u64);
        assert_eq!(index.count_lacking(&[]), Ok(0));
        let (author, channel) = (uri(1).owner, at(2).channel);
        let filters = [
            Filter::default(),
            Filter {
                authors: Some([author].into()),
                ..Filter::default()
            },
            Filter {
                channels: Some([channel].into()),
                before: Some(20),
                ..Filter::default()
            },
            Filter {
                hidden: vec![author],
                ..Filter::default()
            },
        ];
        let passes: [fn(u32) -> bool; 4] = [
            |_| true,
            |it| it % 5 == 1,
            |it| it % 3 == 2 && it < 19,
            |it| it % 5 != 1,
        ];
        for (filter, passes) in filters.iter().zip(passes) {
            for part in ["", "1", "r ", "first", "ater 4", "\"x\" OR *"] {
                let fitting = current
                    .iter()
                    .rev()
                    .filter(|it| it.1.contains(part) && passes(*it.0));
                assert_eq!(
                    found(&index, filter, part),
                    Vec::from_iter(fitting.map(|it| *it.0)),
                    "{seed} {part}"
                );
            }
        }
    }
}

/// Each post has a letter of its own, which is searched for in the files.
#[test]
fn no_letter_of_a_retracted_post_stays_in_the_files_however_its_rows_have_moved() {
    const POSTS: u32 = 20_000;
    let mut rng = SmallRng::seed_from_u64(1);
    let letter = |index| char::from_u32(0x2_0000 + index).unwrap();
    let (folder, path, mut index) = new_index();
    let mut order = Vec::from_iter(0..POSTS);
    for some in order.rchunks(1000) {
        let filled = index.change(|it| {
            some.iter().try_for_each(|&number| {
                let padding = "glaze ".repeat(rng.random_range(0..100));
                let text = format!("{padding}a{0}{0}{0}z", letter(number));
                it.apply(&post(number, &text))?;
                fill(it, number, &text)
            })
        });
        filled.unwrap();
    }
    order.shuffle(&mut rng);
    let (retracted, kept) = order.split_at(order.len() / 2);
    for some in retracted.chunks(500) {
        let retract = |it: &mut Index| {
            some.iter()
                .try_for_each(|&post| it.apply(&retraction(Seq::MAX, post)))
        };
        index.change(retract).unwrap();
    }
    let on_disk = || {
        let files = std::fs::read_dir(folder.path()).unwrap();
        let bytes = Vec::from_iter(files.flat_map(|it| std::fs::read(it.unwrap().path()).unwrap()));
        let letters = Vec::from_iter(String::from_utf8_lossy(&bytes).chars());
        let doubled = letters
            .windows(2)
            .filter(|it| it[0] == it[1] && (letter(0)..letter(POSTS)).contains(&it[0]));
        std::collections::HashSet::<char>::from_iter(doubled.map(|it| it[0]))
    };
    assert!(on_disk() == kept.iter().map(|it| letter(*it)).collect());

    let texts = index.extent.texts;
    drop(index);
    let mut index = Index::open(&path).unwrap();
    let check = index
        .db
        .query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0));
    assert_eq!(check.unwrap(), "ok");
    let kept = &kept[0];
    assert_eq!(
        found(
            &index,
            &Filter::default(),
            &format!("a{0}{0}", letter(*kept))
        ),
        [*kept]
    );
    assert_eq!(index.extent.texts, texts);

    // No list of FTS5's keeps a post's number, nor a note of its deletion.
    let retract =
        |it: &mut Index| (0..POSTS).try_for_each(|post| it.apply(&retraction(Seq::MAX, post)));
    index.change(retract).unwrap();
    let sql = "SELECT max(length(block)) FROM trigrams_data WHERE id > 10";
    let longest: Option<usize> = index.db.query_row(sql, [], |row| row.get(0)).unwrap();
    assert!(longest <= Some(4), "{longest:?}");
    drop(index);
    discard(&path).unwrap();
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
}
