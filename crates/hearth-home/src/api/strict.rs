//! Reading a request so that no field is passed over, since its caller would take it to be obeyed.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Refuses a field that `T` does not know. It cannot see into an enum that is untagged or has its tag
/// among its fields, so such an enum must refuse them itself.
pub(crate) fn strictly<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    reader: D,
) -> Result<T, D::Error> {
    let mut unknown = None;
    let input = serde_ignored::deserialize(reader, |field| {
        unknown.get_or_insert_with(|| format!("it has no field `{field}`"));
    })?;
    unknown.map_or(Ok(input), |why| Err(D::Error::custom(why)))
}
