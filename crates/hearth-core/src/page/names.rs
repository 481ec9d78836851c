//! Display names. A wrapper names its owner by DID, so a name's page follows from the DID alone.

use serde_tuple::{Deserialize_tuple, Serialize_tuple};

use crate::Did;

/// What one member is called.
#[derive(Clone, Debug, PartialEq, Eq, Serialize_tuple, Deserialize_tuple)]
pub struct DisplayName {
    /// The member.
    pub did: Did,
    /// Their name, which others may have too.
    pub name: String,
}

pub(super) fn find(rows: &[DisplayName], did: &Did) -> Result<usize, usize> {
    rows.binary_search_by(|row| row.did.as_str().cmp(did.as_str()))
}

pub(super) fn apply(rows: &mut Vec<DisplayName>, did: Did, name: &str) {
    let place = find(rows, &did);
    if let Ok(place) = place {
        rows.remove(place);
    }
    if !name.is_empty() {
        let (Ok(place) | Err(place)) = place;
        rows.insert(
            place,
            DisplayName {
                did,
                name: name.into(),
            },
        );
    }
}
