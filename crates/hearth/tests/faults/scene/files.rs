//! What can be done to a node's data folder from outside.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Everything under `folder`, relative to it, with each folder before its contents.
fn contents(folder: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for child in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(child.file_name());
        found.push(name.clone());
        if child.path().is_dir() {
            found.extend(contents(&child.path()).iter().map(|below| name.join(below)));
        }
    }
    found
}

fn mirror(from: &Path, to: &Path, place: impl Fn(&Path, &Path)) {
    fs::create_dir_all(to).unwrap();
    for name in contents(from) {
        match from.join(&name) {
            folder if folder.is_dir() => fs::create_dir_all(to.join(name)).unwrap(),
            file => place(&file, &to.join(name)),
        }
    }
}

/// Copies a folder. Files that exist already are overwritten, and keep their inodes.
pub(crate) fn copy(from: &Path, to: &Path) {
    mirror(from, to, |from, to| {
        fs::copy(from, to).unwrap();
    });
}

pub(crate) fn wipe(folder: &Path) {
    for name in contents(folder).iter().rev() {
        let path = folder.join(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::IsADirectory => fs::remove_dir(path).unwrap(),
            result => result.unwrap(),
        }
    }
}

/// A folder as it once was.
pub(crate) struct Image {
    folder: PathBuf,
    /// Holds the files' bytes, and links that keep their inodes alive.
    kept: tempfile::TempDir,
}

impl Image {
    /// The folder's node must be paused or down.
    pub(crate) fn take(folder: &Path) -> Self {
        let kept = tempfile::tempdir_in(folder.parent().unwrap()).unwrap();
        copy(folder, &kept.path().join("bytes"));
        mirror(folder, &kept.path().join("inodes"), link);
        Self {
            folder: folder.to_owned(),
            kept,
        }
    }

    /// Puts a copy in the folder's place, as a restore from a backup does.
    pub(crate) fn restore_copy(&self) {
        fs::remove_dir_all(&self.folder).unwrap();
        copy(&self.kept.path().join("bytes"), &self.folder);
    }

    /// Puts the very same files back with their old bytes, as a block device's snapshot does.
    pub(crate) fn roll_back(&self) {
        wipe(&self.folder);
        mirror(&self.kept.path().join("inodes"), &self.folder, link);
        copy(&self.kept.path().join("bytes"), &self.folder);
    }
}

fn link(from: &Path, to: &Path) {
    fs::hard_link(from, to).unwrap();
}

/// The fullest file of each kind. Files are of one kind if their paths differ only in numbers.
pub(crate) fn kinds(folder: &Path) -> BTreeMap<String, PathBuf> {
    let mut files: Vec<_> = contents(folder);
    files.retain(|name| folder.join(name).is_file());
    files.sort_by_cached_key(|name| used_bytes(&folder.join(name)));
    let kind = |name: &Path| -> String {
        let words = name.to_str().unwrap().split_inclusive(['/', '.', '-', '_']);
        let is_number = |word: &str| word.contains(|c: char| c.is_ascii_digit());
        words
            .map(|word| match is_number(word) {
                true => format!("N{}", word.trim_start_matches(char::is_alphanumeric)),
                false => word.to_owned(),
            })
            .collect()
    };
    files
        .iter()
        .map(|name| (kind(name), folder.join(name)))
        .collect()
}

pub(crate) fn fullest(folder: &Path) -> PathBuf {
    let files = kinds(folder).into_values();
    files.max_by_key(|file| used_bytes(file)).expect("a file")
}

/// A file's length, less any zeros at its end, which may be room that was set aside.
fn used_bytes(file: &Path) -> u64 {
    let bytes = fs::read(file).unwrap();
    bytes
        .iter()
        .rposition(|&byte| byte != 0)
        .map_or(0, |last| last as u64 + 1)
}

/// Flips one bit in the middle of what a file holds, if it holds anything.
pub(crate) fn flip_bit(path: &Path) {
    flip_bit_at(path, used_bytes(path) / 2);
}

/// Flips a bit in the last synced frame of a log's first segment. A kill may have left one more after that,
/// so the last two are both hit.
pub(crate) fn flip_last_synced_frame(path: &Path) {
    let (bytes, mut starts, mut at) = (fs::read(path).unwrap(), Vec::new(), 0);
    while let Some(header) = bytes.get(at..at + 20).filter(|it| it[..8] != [0; 8]) {
        starts.push(at as u64);
        at += header.len() + u32::from_le_bytes(header[8..12].try_into().unwrap()) as usize;
    }
    (starts.iter().rev().take(2)).for_each(|start| flip_bit_at(path, start + 20));
}

fn flip_bit_at(path: &Path, offset: u64) {
    let mut byte = [0];
    let file = File::options().read(true).write(true).open(path).unwrap();
    if file.read_at(&mut byte, offset).unwrap() == 1 {
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
    }
}

pub(crate) fn cut_in_half(path: &Path) {
    let file = File::options().write(true).open(path).unwrap();
    file.set_len(used_bytes(path) / 2).unwrap();
}

pub(crate) fn remove(path: &Path) {
    fs::remove_file(path).unwrap();
}

/// Takes up a volume's free space, but for `left_bytes`, until it is dropped.
pub(crate) fn fill(volume: &Path, left_bytes: u64) -> File {
    use rustix::fs::{FallocateFlags, fallocate};
    let file = tempfile::tempfile_in(volume).unwrap();
    let (mut size_bytes, mut step_bytes) = (0, 1 << 30);
    while step_bytes >= 4096 {
        match fallocate(&file, FallocateFlags::empty(), size_bytes, step_bytes) {
            Ok(()) => size_bytes += step_bytes,
            Err(rustix::io::Errno::NOSPC) => step_bytes /= 4,
            Err(error) => panic!("cannot fill the disk: {error}"),
        }
    }
    file.set_len(size_bytes - left_bytes).unwrap();
    file
}
