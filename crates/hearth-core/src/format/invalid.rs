//! Why bytes or text were refused before any rule saw them.

/// A fault in the input itself. It never becomes a verdict, so a damaged copy of an edit cannot
/// condemn the good one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The bytes are not the expected object in strict DAG-CBOR.
    #[error("not the expected DAG-CBOR object: {0}")]
    Encoding(String),
    /// The object is of a format version that this program does not know.
    #[error("format version {0} is not supported; this program speaks version 1")]
    Version(u8),
    /// Something is past its limit.
    #[error("{what} is {size}, and the limit is {limit}")]
    TooLarge {
        /// What was measured, with its unit.
        what: &'static str,
        /// What was found.
        size: usize,
        /// The most that is allowed.
        limit: usize,
    },
    /// Text does not spell the kind of name that was expected.
    #[error("this is not {0}")]
    Syntax(&'static str),
    /// The fields do not fit together.
    #[error("{0}")]
    Shape(&'static str),
    /// A signature or a hash does not match what it covers.
    #[error("{0} does not match; the bytes were altered or the wrong key was used")]
    Mismatch(&'static str),
}

impl Invalid {
    /// Refuses `size` if it is past `limit`.
    pub fn within(what: &'static str, size: usize, limit: usize) -> Result<(), Self> {
        if size > limit {
            return Err(Self::TooLarge { what, size, limit });
        }
        Ok(())
    }

    /// Refuses any format version but ours.
    pub fn known_version(version: u8) -> Result<(), Self> {
        if version != crate::FORMAT_VERSION {
            return Err(Self::Version(version));
        }
        Ok(())
    }
}
