use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::disk::{Disk, MemoryDisk};
use crate::file::BlockFile;

type Model = BTreeMap<Key, Vec<u8>>;

fn write(disk: &MemoryDisk, index: u64, rows: &Model) -> Layer {
    let span = Span {
        after: index - 1,
        index,
    };
    let file = BlockFile::create(disk, "new").unwrap();
    let mut writer = LayerWriter::new(file.clone(), span, rows.len() as u64);
    for (key, value) in rows {
        writer.put(key, value).unwrap();
    }
    let written = writer.finish(vec![index as u8]).unwrap();
    let opened = Layer::open(file, span).unwrap();
    assert_eq!(opened.extent, written.extent);
    opened
}

/// Keys that are often prefixes of each other, and often alike in their first 16 bytes.
fn key(rng: &mut SmallRng) -> Key {
    let alike = std::iter::repeat_n(0, [0, 0, 14, 20][rng.random_range(0..4)]);
    let length = rng.random_range(1..8);
    let rest = (0..length).map(|_| rng.random_range(0..3));
    Key::of(&[&Vec::from_iter(alike.chain(rest))])
}

#[test]
fn the_newest_row_of_each_key_is_found_however_layers_are_merged() {
    let (disk, mut rng) = (MemoryDisk::default(), SmallRng::seed_from_u64(1));
    let (mut rows, mut model, mut merges) = (Rows::default(), Model::new(), 0);
    for index in 1..=40 {
        let count = [0, 3, 900][rng.random_range(0..3)];
        let mut row = |_| {
            let length = [0, 20, 20, 20, 400][rng.random_range(0..5)];
            (key(&mut rng), vec![rng.random(); length])
        };
        let new: Model = (0..count).map(&mut row).collect();
        rows = rows.with(write(&disk, index, &new));
        model.extend(new);
        if let Some(chosen) = Merge::choose(&rows.0, u64::MAX) {
            let mut merge =
                Merge::new(chosen, BlockFile::create(&disk, "merged").unwrap()).unwrap();
            while merge.step(1000).unwrap() {}
            rows = rows.with(merge.finish().unwrap());
            merges += 1;
        }
        assert!(rows.0.len() <= 9);
        assert_eq!(rows.0.last().unwrap().note, [index as u8]);
        let mut recent = Recent::default();
        for _ in 0..300 {
            let key = key(&mut rng);
            let found = rows.get(&key, &mut recent).unwrap();
            assert_eq!(found.as_deref(), model.get(&key).map(|value| &value[..]));
        }
    }
    assert!(merges > 5);
}

#[test]
fn appended_rows_are_scanned_in_order_across_layers() {
    let (disk, mut rows) = (MemoryDisk::default(), Rows::default());
    let key = |kind: u8, number: u16| Key::of(&[&[kind], &number.to_be_bytes()]);
    for layer in 0..3 {
        let numbers = 500 * layer..500 * (layer + 1);
        let keys = numbers.flat_map(|number| [0, 1, 2].map(|kind| key(kind, number)));
        let new = keys.map(|key| (key, vec![7; 20])).collect();
        rows = rows.with(write(&disk, u64::from(layer) + 1, &new));
    }
    let mut found = Vec::new();
    let visit = |key: &[u8], _: &[u8]| {
        found.push(Key::of(&[key]));
        Ok(ControlFlow::Continue(()))
    };
    rows.scan_appended(&key(1, 300), &key(1, 1200), visit)
        .unwrap();
    assert_eq!(found, Vec::from_iter((300..1200).map(|it| key(1, it))));
}

#[test]
fn a_flipped_bit_anywhere_is_an_error_and_never_a_wrong_answer() {
    let (disk, mut rng) = (MemoryDisk::default(), SmallRng::seed_from_u64(2));
    let model: Model = (0..99).map(|it| (key(&mut rng), vec![it; 90])).collect();
    let (layer, file) = (write(&disk, 2, &model), disk.open("new").unwrap());
    let flip = |offset| {
        let mut byte = [0];
        file.read_at(offset, &mut byte).unwrap();
        file.write_at(offset, &[byte[0] ^ 2]).unwrap();
    };
    for offset in (0..layer.extent.size_bytes).rev().step_by(7) {
        flip(offset);
        let read = Layer::open(layer.file.clone(), layer.span).and_then(|layer| {
            let (rows, mut recent) = (Rows::default().with(layer), Recent::default());
            for (key, value) in &model {
                assert_eq!(rows.get(key, &mut recent)?.as_deref(), Some(&value[..]));
            }
            Ok(())
        });
        assert!(matches!(read, Err(Error::Damaged(_))), "at {offset}");
        flip(offset);
    }
}
