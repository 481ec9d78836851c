//! A log as a file: one line that names the format, the [`Heading`], then the [`Part`]s in order.
//! Each object is DAG-CBOR, after its length in four big-endian bytes. No body is ever in it.

use std::io::{self, BufRead, Read, Write};

use hearth_core::{cbor, limits};
use serde::{Serialize, de::DeserializeOwned};

use super::{Failure, Heading, Part, Source, stubs};

/// The first line is this and the format's number.
const TITLE: &str = "hearth-export-";
/// Format 1 has no [stubs].
const FORMAT: u32 = 2;

/// A log that [`export`](super::export) wrote.
pub struct ExportFile<R> {
    heading: Heading,
    input: R,
}

impl<R: BufRead> ExportFile<R> {
    /// Reads as far as the heading.
    pub fn open(mut input: R) -> io::Result<Self> {
        let mut line = Vec::new();
        input.by_ref().take(32).read_until(b'\n', &mut line)?;
        let line = str::from_utf8(&line).unwrap_or_default();
        match line.strip_prefix(TITLE).map(|rest| rest.trim_end().parse()) {
            Some(Ok(1..=FORMAT)) => {}
            Some(Ok(format)) if format > FORMAT => {
                return Err(damaged(format!(
                    "a newer version of Hearth wrote it, in format {format}; use that version"
                )));
            }
            _ => return Err(damaged("this is not a file that `hearth export` wrote")),
        }
        let heading = read_object(&mut input)?;
        Ok(Self { heading, input })
    }
}

impl<R: BufRead> Source for ExportFile<R> {
    fn heading(&self) -> &Heading {
        &self.heading
    }

    fn next_part(&mut self) -> Result<Option<Part>, Failure> {
        let more = !self.input.fill_buf()?.is_empty();
        Ok(more.then(|| read_object(&mut self.input)).transpose()?)
    }
}

/// A source that writes down what passes through it.
pub(super) struct Copying<'a, W> {
    source: &'a mut dyn Source,
    out: W,
}

impl<'a, W: Write> Copying<'a, W> {
    pub(super) fn new(source: &'a mut dyn Source, mut out: W) -> io::Result<Self> {
        writeln!(out, "{TITLE}{FORMAT}")?;
        write_object(&mut out, source.heading())?;
        Ok(Self { source, out })
    }

    pub(super) fn finish(mut self) -> io::Result<()> {
        self.out.flush()
    }
}

impl<W: Write> Source for Copying<'_, W> {
    fn heading(&self) -> &Heading {
        self.source.heading()
    }

    fn next_part(&mut self) -> Result<Option<Part>, Failure> {
        let mut part = self.source.next_part()?;
        if let Some(part) = &mut part {
            (part.frame.sections.iter_mut()).for_each(|section| section.bodies = None);
            let first = part.frame.header.unverified().map_or(0, |it| it.first);
            stubs::strip(part).map_err(|invalid| Failure::at(first, invalid))?;
            write_object(&mut self.out, part)?;
        }
        Ok(part)
    }
}

fn write_object(out: &mut impl Write, object: &impl Serialize) -> io::Result<()> {
    let bytes = cbor::encode(object);
    let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
    out.write_all(&length.to_be_bytes())?;
    out.write_all(&bytes)
}

fn read_object<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut read = |bytes: &mut [u8]| {
        input.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => damaged("the file is cut short; export it again"),
            _ => error,
        })
    };
    let mut length = [0; 4];
    read(&mut length)?;
    let length = u32::from_be_bytes(length) as usize;
    if length > limits::SERVER_MESSAGE_BYTES {
        return Err(damaged(
            "the file is damaged: an object's length is too great",
        ));
    }
    let mut bytes = vec![0; length];
    read(&mut bytes)?;
    cbor::decode(&bytes).map_err(|invalid| damaged(format!("the file is damaged: {invalid}")))
}

fn damaged(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}
