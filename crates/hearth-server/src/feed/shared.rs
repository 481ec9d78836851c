//! One frame, encoded once for each kind of reader.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hearth_core::log::frame::follows;
use hearth_core::wire::ServerMessage;
use hearth_core::{ChannelNo, Frame, Section, Seq};
use parking_lot::Mutex;

use crate::api::Outgoing;

/// A frame keeps encodings of up to this many times its own size. Past that, a reader with a
/// filter of its own pays for it alone.
const KEPT_COPIES: usize = 4;
/// A message that this many readers have taken is being sent to a crowd.
const CROWD_READERS: usize = 16;
/// About what a frame takes beside its header's bytes and its sections.
const ENVELOPE_BYTES: usize = 200;

/// The part of each frame that a reader wants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Filter {
    /// Sorted; all channels, if absent.
    channels: Option<Arc<[ChannelNo]>>,
    /// Whether bodies are wanted.
    pub(super) bodies: bool,
}

impl Filter {
    /// Lists of the same channels make equal filters, in whatever order.
    pub(crate) fn new(channels: Option<Vec<ChannelNo>>, bodies: bool) -> Self {
        let channels = channels.map(|mut channels| {
            channels.sort_unstable();
            channels.dedup();
            channels.into()
        });
        Self { channels, bodies }
    }

    /// The same channels, and bodies only if those are `allowed`.
    pub(super) fn with_bodies(&self, allowed: bool) -> Self {
        Self {
            channels: self.channels.clone(),
            bodies: self.bodies && allowed,
        }
    }

    /// The message that carries this part of `frame`.
    pub(super) fn encode(&self, frame: &Frame) -> Bytes {
        let sections = frame
            .sections
            .iter()
            .filter(|section| follows(self.channels.as_deref(), section.channel))
            .map(|section| Section {
                bodies: section.bodies.clone().filter(|_| self.bodies),
                ..section.clone()
            });
        let frame = Frame {
            header: frame.header.clone(),
            sections: sections.collect(),
        };
        ServerMessage::Frame(frame).encode().into()
    }
}

/// About the size of a frame's longest message.
pub(super) fn size_bytes_of(frame: &Frame) -> usize {
    let sections = frame.sections.iter().map(|section| {
        section.entries.len() + section.bodies.as_ref().map_or(0, |bodies| bodies.len())
    });
    ENVELOPE_BYTES + frame.header.bytes.len() + sections.sum::<usize>()
}

/// A whole frame, with the messages that have been made of it.
pub(super) struct SharedFrame {
    /// The last number covered.
    pub(super) last: Seq,
    /// When it entered the buffer.
    pub(super) made: Instant,
    /// About the size of its longest message.
    pub(super) size_bytes: usize,
    forms: Mutex<Forms>,
}

struct Forms {
    frame: Frame,
    messages: Vec<Kept>,
    /// Whether the frame is among the newest, which a crowd is still being sent.
    is_new: bool,
    kept_bytes: usize,
}

struct Kept {
    filter: Filter,
    message: Outgoing,
    /// How many readers have taken it.
    readers: usize,
}

impl SharedFrame {
    pub(super) fn new(frame: Frame, last: Seq, made: Instant) -> Self {
        Self {
            last,
            made,
            size_bytes: size_bytes_of(&frame),
            forms: Mutex::new(Forms {
                frame,
                messages: Vec::new(),
                is_new: true,
                kept_bytes: 0,
            }),
        }
    }

    /// The message for readers with this filter. They all get the same memory.
    pub(super) fn message(&self, filter: &Filter) -> Outgoing {
        let forms = &mut *self.forms.lock();
        if let Some(kept) = forms.messages.iter_mut().find(|it| it.filter == *filter) {
            kept.readers += 1;
            if kept.readers == CROWD_READERS && forms.is_new {
                kept.message = Outgoing::for_crowd(kept.message.bytes.clone());
            }
            return kept.message.clone();
        }
        let message = Outgoing::from(filter.encode(&forms.frame));
        if forms.kept_bytes < KEPT_COPIES * self.size_bytes {
            forms.kept_bytes += message.bytes.len();
            forms.messages.push(Kept {
                filter: filter.clone(),
                message: message.clone(),
                readers: 1,
            });
        }
        message
    }

    /// Lets go of what is worth keeping only while a crowd is being sent the frame.
    pub(super) fn age(&self) {
        let forms = &mut *self.forms.lock();
        forms.is_new = false;
        forms.messages.iter_mut().for_each(|it| it.message.unfile());
    }

    /// Takes out the body of entry `seq`, and forgets every message that held it.
    pub(super) fn drop_body(&self, channel: ChannelNo, seq: Seq) {
        let forms = &mut *self.forms.lock();
        let mut sections = forms.frame.sections.iter_mut();
        let Some(section) = sections.find(|section| section.channel == Some(channel)) else {
            return;
        };
        let mut bodies = section.bodies().unwrap_or_default();
        bodies.retain(|(pinned_by, _)| *pinned_by != seq);
        section.bodies = Section::pack_bodies(bodies);
        forms.messages.retain(|kept| !kept.filter.bodies);
        forms.kept_bytes = forms.messages.iter().map(|it| it.message.bytes.len()).sum();
    }
}
