//! Members' keys, which follow from the seed, so that any process can work them out.

use hearth_core::{Device, Did, SecretKey};

use crate::draw;
use crate::population::Member;

fn root(seed: u64, member: Member) -> SecretKey {
    SecretKey::from_seed(&draw::secret(seed, "root key", member.into()))
}

pub(crate) fn did(seed: u64, member: Member) -> Did {
    Did::of(&root(seed, member).public())
}

/// The key on the member's personal server, with its grant.
pub(crate) fn device(seed: u64, member: Member) -> Device {
    let key = SecretKey::from_seed(&draw::secret(seed, "device key", member.into()));
    Device::granted(&root(seed, member), key)
}
