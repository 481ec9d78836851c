//! A backup as one file. Numbers are of 8 bytes, little-endian.
//!
//! ```text
//! "hearth personal server backup 1\n"
//! the number of keys, and each one's 32 secret bytes
//! the database's length, and the database, which has a version of its own
//! the SHA-256 of all that
//! ```

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};

use aws_lc_rs::digest::{Context, SHA256, SHA256_OUTPUT_LEN};

use crate::keys::Seed;

const KIND: &[u8; 30] = b"hearth personal server backup ";
const VERSION: &[u8; 2] = b"1\n";

/// Writes one. `database` is read from where it stands, which must be its start.
pub(super) fn write(out: &mut impl Write, seeds: &[Seed], database: &File) -> io::Result<()> {
    let length = database.metadata()?.len();
    let mut head = [&KIND[..], VERSION, &(seeds.len() as u64).to_le_bytes()].concat();
    head.extend(seeds.iter().flat_map(|it| it.0));
    head.extend(length.to_le_bytes());
    let mut hash = Hasher::new();
    io::copy(&mut Tee(head.chain(database.take(length)), &mut hash), out)?;
    out.write_all(hash.0.finish().as_ref())?;
    out.flush()
}

/// Writes its database to `database`, and returns its keys. Neither is to be used unless this succeeds.
pub(super) fn read(input: &mut impl Read, database: &mut impl Write) -> io::Result<Vec<Seed>> {
    let mut hash = Hasher::new();
    let mut hashed = Tee(&mut *input, &mut hash);
    if !next(&mut hashed).is_ok_and(|kind| kind == *KIND) {
        return Err(refusal("it is no backup of a personal server"));
    }
    if next(&mut hashed)? != *VERSION {
        return Err(refusal(
            "a newer version of Hearth wrote it; use that version",
        ));
    }
    let count = u64::from_le_bytes(next(&mut hashed)?);
    let seeds = (0..count).map(|_| next(&mut hashed).map(Seed));
    let seeds = seeds.collect::<io::Result<_>>()?;
    let length = u64::from_le_bytes(next(&mut hashed)?);
    io::copy(&mut hashed.take(length), database)?;
    let stated: [u8; SHA256_OUTPUT_LEN] = next(input)?;
    match hash.0.finish().as_ref() == stated && input.read(&mut [0])? == 0 {
        true => Ok(seeds),
        false => Err(refusal("it is damaged")),
    }
}

/// Copies one, and fails unless it is whole.
pub(crate) fn copy_checked(input: impl Read, out: impl Write) -> io::Result<()> {
    read(&mut Tee(input, out), &mut io::sink()).map(drop)
}

fn next<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    match input.read_exact(&mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(refusal("it is cut short")),
        read => read.map(|()| bytes),
    }
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}

/// Reads from the first, and writes all that it reads to the second.
struct Tee<R, W>(R, W);

impl<R: Read, W: Write> Read for Tee<R, W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.write_all(buffer.split_at(count).0)?;
        Ok(count)
    }
}

struct Hasher(Context);

impl Hasher {
    fn new() -> Self {
        Self(Context::new(&SHA256))
    }
}

impl Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_backup_is_read_whole_or_refused() {
    let mut database = tempfile::NamedTempFile::new().unwrap();
    database.write_all(b"tables").unwrap();
    let (mut bytes, mut found) = (Vec::new(), Vec::new());
    write(&mut bytes, &[Seed([7; 32])], &database.reopen().unwrap()).unwrap();
    let seeds = read(&mut &bytes[..], &mut found).unwrap();
    assert_eq!((seeds[0].0, &found[..]), ([7; 32], &b"tables"[..]));

    let is_refused = |bytes: &[u8]| {
        copy_checked(bytes, io::sink()).is_err_and(|it| it.kind() == ErrorKind::InvalidData)
    };
    assert!(is_refused(&[&bytes[..], &[0]].concat()));
    for at in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[at] ^= 0x80;
        assert!(is_refused(&damaged) && is_refused(&bytes[..at]), "at {at}");
    }
}
