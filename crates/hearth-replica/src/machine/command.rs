//! What a leader proposes: runs, and the terms on which every replica admits them.

use bytes::Bytes;
use hearth_core::rules::{RULES_VERSION, seal};
use hearth_store::state::{Admission, Stamp};

/// A batch of encoded runs whose signatures have been checked.
///
/// It is the version of the rules (2 bytes), the stamp's floor (8) and ceiling (8), the strangers'
/// allowance (2), whether it is live (1), the epoch (4), the [`whole_since`](Admission::whole_since) (4), and then each run behind its length (4), all
/// little-endian. Under version 1 there is no ceiling, and the floor is the leader's own clock.
/// Before version 3 there is no epoch, and before version 7 no `whole_since`.
#[derive(Clone, Debug)]
pub struct Command<'a> {
    /// The leader's terms.
    pub admission: Admission,
    /// Whether members are waiting on it. This changes no verdict, only when it is applied.
    pub live: bool,
    runs: &'a [u8],
}

impl<'a> Command<'a> {
    /// Encodes a command of the first epoch.
    pub fn encode<'r>(
        stamp: impl Into<Stamp>,
        strangers: u16,
        live: bool,
        runs: impl IntoIterator<Item = &'r [u8]>,
    ) -> Bytes {
        Self::encode_in((1, 1), stamp, strangers, live, runs)
    }

    /// Encodes a command. `strangers` is how many rejections of people who never joined it may
    /// store in each group; past that, they are told to retry.
    pub fn encode_in<'r>(
        (epoch, whole_since): (u32, u32),
        stamp: impl Into<Stamp>,
        strangers: u16,
        live: bool,
        runs: impl IntoIterator<Item = &'r [u8]>,
    ) -> Bytes {
        let runs: Vec<_> = runs.into_iter().collect();
        let size_bytes: usize = runs.iter().map(|run| 4 + run.len()).sum();
        let mut bytes = Vec::with_capacity(29 + size_bytes);
        bytes.extend(RULES_VERSION.to_le_bytes());
        let stamp = stamp.into();
        bytes.extend(stamp.floor_ms.to_le_bytes());
        bytes.extend(stamp.ceiling_ms.to_le_bytes());
        bytes.extend(strangers.to_le_bytes());
        bytes.push(live.into());
        bytes.extend(epoch.to_le_bytes());
        bytes.extend(whole_since.to_le_bytes());
        for run in runs {
            bytes.extend((run.len() as u32).to_le_bytes());
            bytes.extend_from_slice(run);
        }
        bytes.into()
    }

    /// Reads a command's terms.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (rules, bytes) = bytes.split_first_chunk()?;
        let rules = u16::from_le_bytes(*rules);
        let (floor_ms, bytes) = bytes.split_first_chunk()?;
        let (ceiling_ms, bytes) = match rules {
            ..2 => (&[0xff; 8], bytes),
            _ => bytes.split_first_chunk()?,
        };
        let (strangers, bytes) = bytes.split_first_chunk()?;
        let (live, bytes) = bytes.split_first()?;
        let (epoch, bytes) = match rules {
            ..seal::SINCE_RULES => (&[1, 0, 0, 0], bytes),
            _ => bytes.split_first_chunk()?,
        };
        let (whole_since, runs) = match rules {
            ..seal::vouching::SINCE_RULES => (&[1, 0, 0, 0], bytes),
            _ => bytes.split_first_chunk()?,
        };
        let admission = Admission {
            stamp: Stamp {
                floor_ms: u64::from_le_bytes(*floor_ms),
                ceiling_ms: u64::from_le_bytes(*ceiling_ms),
            },
            rules,
            epoch: u32::from_le_bytes(*epoch),
            whole_since: u32::from_le_bytes(*whole_since),
            strangers: u16::from_le_bytes(*strangers),
        };
        Some(Self {
            admission,
            live: *live != 0,
            runs,
        })
    }

    /// The encoded runs.
    pub fn runs(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut rest = self.runs;
        std::iter::from_fn(move || {
            let (length, bytes) = rest.split_first_chunk()?;
            let run;
            (run, rest) = bytes.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            Some(run)
        })
    }
}
