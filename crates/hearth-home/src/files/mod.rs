//! Making a member's file fit to be attached.
//!
//! A photo or video says where it was taken, in any of many places. So each cleaner begins with
//! nothing, and copies what it knows to be needed to show the picture. One that meets something which
//! may be needed, and which it does not know, gives `None`, and the file is refused. The pixels are
//! never coded again. Only new attachments come this way: a stored record is pinned by its hash.

mod bmp;
mod boxes;
mod frames;
mod gif;
mod jpeg;
mod kinds;
mod matroska;
mod png;
mod stencil;
mod svg;
mod tags;
#[cfg(test)]
mod tests;
mod webp;

use hearth_core::{Attachment, Blob, limits};

use crate::Error;
use crate::api::File;

/// A longer end of a name is no extension.
const EXTENSION_BYTES: usize = 16;

impl File {
    /// The file as it will be published. Doing this twice changes nothing more.
    pub fn cleaned(self) -> Result<Self, Error> {
        let name = fitted(&self.name);
        let cleaner = kinds::cleaner(&self.bytes, &self.kind).filter(|_| !self.keep_metadata);
        let Some(clean) = cleaner else {
            return Ok(Self { name, ..self });
        };
        let bytes = clean(&self.bytes).map(Blob::from).ok_or_else(|| {
            Error::Invalid(format!(
                "{name} may hold the position where it was taken, and that cannot be removed from \
                 a file of its kind or from a damaged one; save it as JPEG, PNG or MP4, or choose \
                 to keep its metadata (--keep-metadata on the command line)"
            ))
        })?;
        Ok(Self {
            name,
            bytes,
            ..self
        })
    }
}

/// Describes a file as it will be published, and gives its parts.
pub(crate) fn attach(file: File) -> Result<(Attachment, Vec<Blob>), Error> {
    let File {
        name, kind, bytes, ..
    } = file.cleaned()?;
    Ok(Attachment::cut(name, kind, &bytes))
}

/// A name that a record can hold. One that is too long loses its middle, and keeps its extension.
fn fitted(name: &str) -> String {
    let name = name.replace(char::is_control, " ");
    let name = Some(name.trim()).filter(|it| !it.is_empty());
    let name = name.unwrap_or("file");
    if name.len() <= limits::NAME_BYTES {
        return name.into();
    }
    let extension = name.rfind('.').map(|dot| &name[dot..]);
    let extension = extension.filter(|it| it.len() <= EXTENSION_BYTES);
    let end = format!("…{}", extension.unwrap_or_default());
    name[..name.floor_char_boundary(limits::NAME_BYTES - end.len())].to_owned() + &end
}
