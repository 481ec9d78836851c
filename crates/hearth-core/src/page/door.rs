//! Who is let into a group, and how fast. New identities are free, so these are a group's defence
//! against a raid.

use serde::{Deserialize, Serialize};

use crate::{Did, Effect, Entry, Standing};

const MINUTE_MS: u64 = 60_000;

/// The part of the core that governs joining.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Door {
    /// Whether someone without an invite must ask, and be approved.
    pub approval: bool,
    /// How many may join or ask in any minute; 0 means any number.
    pub joins_per_minute: u16,
    /// While there is a limit, when each did so, within the minute up to the last of them.
    pub recent: Vec<u64>,
    /// The requests that wait for an answer, oldest first.
    pub requests: Vec<JoinRequest>,
}

/// Someone who asked to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct JoinRequest {
    /// Who they are.
    pub did: Did,
    /// When they asked, in milliseconds since 1970.
    pub time: u64,
}

impl Door {
    /// From when the next person may join or ask, in milliseconds since 1970.
    pub(crate) fn opens_ms(&self) -> u64 {
        let place = usize::from(self.joins_per_minute).checked_sub(1);
        let oldest = place.and_then(|place| self.recent.iter().nth_back(place));
        oldest.map_or(0, |time| time.saturating_add(MINUTE_MS))
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        let time = entry.time_ms;
        match entry.effect {
            Effect::Door { .. } if entry.is_reset() => self.recent.retain(|then| *then <= time),
            Effect::Door {
                approval,
                joins_per_minute,
            } => {
                (self.approval, self.joins_per_minute) = (approval, joins_per_minute);
                if joins_per_minute == 0 {
                    self.recent.clear();
                }
            }
            Effect::Standing { did, from, to, .. } => {
                if from == Some(Standing::Requested) {
                    self.requests.retain(|request| request.did != did);
                }
                if to == Standing::Requested {
                    self.requests.push(JoinRequest { did, time });
                }
                let enters = matches!(to, Standing::Active | Standing::Requested);
                if self.joins_per_minute > 0 && enters && did == entry.author {
                    self.recent
                        .retain(|then| then.saturating_add(MINUTE_MS) > time);
                    self.recent.push(time);
                }
            }
            _ => {}
        }
    }
}
