//! Making a member's file fit to be attached.
//!
//! Only new attachments are [cleaned](hearth_media): a stored record is pinned by its hash.

use hearth_core::{Attachment, Blob, limits};

use crate::Error;
use crate::api::File;

/// A longer end of a name is no extension.
const EXTENSION_BYTES: usize = 16;

impl File {
    /// The file as it will be published. Doing this twice changes nothing more.
    pub fn cleaned(self) -> Result<Self, Error> {
        let name = fitted(&self.name);
        let cleaner =
            hearth_media::cleaner(&self.bytes, &self.kind).filter(|_| !self.keep_metadata);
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
#[expect(clippy::string_slice, reason = "it is cut between letters")]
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

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(kind: &str) -> Vec<u8> {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../hearth-media/tests/photos");
        std::fs::read(format!("{folder}/porch.{kind}")).unwrap()
    }

    #[test]
    fn what_cannot_be_cleaned_is_refused_by_name_unless_it_is_to_be_kept() {
        let file = |bytes: &[u8], keep_metadata| File {
            name: "notes.txt".into(),
            kind: "text/plain".into(),
            bytes: bytes.to_vec().into(),
            keep_metadata,
        };
        let cut_short = |kind| sample(kind)[..100].to_vec();
        for bytes in [sample("tiff"), cut_short("jpg"), cut_short("heic")] {
            let refusal = attach(file(&bytes, false)).unwrap_err().to_string();
            assert!(refusal.starts_with("notes.txt may hold the position"));
            let (attachment, parts) = attach(file(&bytes, true)).unwrap();
            assert_eq!(attachment.join(&parts).unwrap(), bytes);
        }
    }

    #[test]
    fn any_name_is_made_to_fit() {
        let long = fitted(&format!("{}.txt", "Смета ".repeat(30)));
        assert!(long.starts_with("Смета") && long.ends_with("….txt"));
        assert_eq!(fitted(" a\nb.txt "), "a b.txt");
        for name in [
            &*long,
            "",
            "\t",
            &"😀".repeat(99),
            &format!("a.{}", "b".repeat(300)),
        ] {
            let (attachment, _) = Attachment::cut(fitted(name), "text/plain".into(), b"");
            assert_eq!(Attachment::validate(&[attachment]), Ok(()), "{name}");
        }
    }
}
