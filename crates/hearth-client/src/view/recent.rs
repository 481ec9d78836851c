//! The newest frames of a view, with the host's signatures and without bodies, for peers.

use std::collections::{BTreeMap, VecDeque};

use hearth_core::{Frame, Section};
use serde::{Deserialize, Serialize};

/// How many frames are stored together.
const STRETCH_FRAMES: u64 = 8;

/// Frames that follow one another without a gap, up to the view's number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recent {
    pub(crate) frames: VecDeque<Frame>,
    bytes: usize,
    /// How many have left.
    #[serde(skip)]
    pub(super) passed: u64,
}

impl Recent {
    pub(crate) fn push(&mut self, frame: &Frame, max_bytes: usize) {
        // The bytes are copied, since they may be a slice of a message that has the bodies too.
        let bare = |section: &Section| Section {
            channel: section.channel,
            entries: section.entries.to_vec().into(),
            bodies: None,
        };
        let mut header = frame.header.clone();
        header.bytes = header.bytes.to_vec().into();
        let sections = frame.sections.iter().map(bare).collect();
        self.bytes += cost(frame);
        self.frames.push_back(Frame { header, sections });
        self.trim(max_bytes);
    }

    pub(super) fn trim(&mut self, max_bytes: usize) {
        while self.bytes > max_bytes
            && let Some(oldest) = self.frames.pop_front()
        {
            self.bytes -= cost(&oldest);
            self.passed += 1;
        }
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// The frames that are stored together, by a number that they keep.
    pub(super) fn stretches(&self) -> BTreeMap<u64, Vec<&Frame>> {
        let mut stretches = BTreeMap::<_, Vec<_>>::new();
        for (number, frame) in (self.passed..).zip(&self.frames) {
            (stretches.entry(number / STRETCH_FRAMES).or_default()).push(frame);
        }
        stretches
    }
}

fn cost(frame: &Frame) -> usize {
    let entries = frame.sections.iter().map(|section| section.entries.len());
    size_of::<Frame>() + frame.header.bytes.len() + entries.sum::<usize>()
}
