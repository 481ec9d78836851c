//! The outcome of looking for something.

/// What a search came to. A failure to find out is never an absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sought<T> {
    Found(T),
    /// Every place that could have it gave a fresh and complete answer.
    Absent,
    Unknown,
}

impl<T> Sought<T> {
    /// Not found, by answers that are all there and fresh or else are not.
    pub(crate) fn unfound(is_certain: bool) -> Self {
        match is_certain {
            true => Self::Absent,
            false => Self::Unknown,
        }
    }

    /// For a caller who does the same about an absence as about a doubt, and tells of neither.
    pub(crate) fn found(self) -> Option<T> {
        match self {
            Self::Found(it) => Some(it),
            Self::Absent | Self::Unknown => None,
        }
    }

    pub(crate) fn map<U>(self, change: impl FnOnce(T) -> U) -> Sought<U> {
        match self {
            Self::Found(it) => Sought::Found(change(it)),
            Self::Absent => Sought::Absent,
            Self::Unknown => Sought::Unknown,
        }
    }

    /// The outcome of looking in two places.
    pub(crate) fn or(self, other: Self) -> Self {
        match (self, other) {
            (found @ Self::Found(_), _) | (_, found @ Self::Found(_)) => found,
            (Self::Absent, Self::Absent) => Self::Absent,
            _ => Self::Unknown,
        }
    }
}
