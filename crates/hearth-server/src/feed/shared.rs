//! One frame, encoded once for each kind of reader.

use std::sync::Arc;
use std::time::Instant;

use hearth_core::log::compact::{Cast, Packed, ROWS, Told};
use hearth_core::log::frame::follows;
use hearth_core::wire::{Problem, ServerMessage};
use hearth_core::{ChannelNo, Frame, Section, Seq};
use parking_lot::Mutex;

use super::follower::FEW_READERS;
use crate::api::Outgoing;
use crate::door::{Admitted, Cleared};

/// A frame keeps encodings of up to this many times its own size. Past that, a reader with a
/// filter of its own pays for it alone.
const KEPT_COPIES: usize = 4;
/// About what a frame takes beside its header's bytes and its sections.
const ENVELOPE_BYTES: usize = 200;

/// The part of each frame that a reader wants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Filter {
    /// Sorted; all channels, if absent.
    channels: Option<Arc<[ChannelNo]>>,
    /// Whether bodies are wanted.
    pub(super) bodies: bool,
    /// Whether compact frames are.
    compact: bool,
    /// The last kind of row that is known, if that is this version's own.
    rows: Option<u8>,
}

impl Filter {
    /// Lists of the same channels make equal filters, in whatever order.
    pub(crate) fn new(channels: Option<Vec<ChannelNo>>, bodies: bool, compact: bool) -> Self {
        let channels = channels.map(|mut channels| {
            channels.sort_unstable();
            channels.dedup();
            channels.into()
        });
        Self {
            channels,
            bodies,
            compact,
            rows: None,
        }
    }

    /// The same, for a reader that knows the kinds of row up to this one.
    pub(crate) fn with_rows(self, rows: Option<u8>) -> Self {
        let rows = ROWS.filter(|_| rows >= ROWS);
        Self { rows, ..self }
    }

    /// The same channels, and bodies only if those are `allowed`.
    pub(super) fn with_bodies(&self, allowed: bool) -> Self {
        Self {
            channels: self.channels.clone(),
            bodies: self.bodies && allowed,
            // A compact frame without bodies does not tell a light reader whose it should ask for.
            compact: self.compact && (allowed || !self.bodies),
            rows: self.rows,
        }
    }

    /// The message that carries this part of `frame`.
    fn encode(&self, frame: &Cleared<Frame>, cast: Option<&Cast>) -> Encoded {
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
        let pack = || {
            Packed::new(
                &frame,
                cast,
                self.channels.as_deref(),
                self.bodies,
                self.rows,
            )
        };
        match self.compact.then(pack).flatten() {
            Some(packed) => Encoded::Compact(packed),
            None => Encoded::Plain(ServerMessage::Frame(frame).encode().into()),
        }
    }
}

/// A frame as it goes to the readers with one filter.
enum Encoded {
    Plain(Outgoing),
    Compact(Packed),
}

impl Encoded {
    fn size_bytes(&self) -> usize {
        match self {
            Self::Plain(message) => message.bytes.len(),
            Self::Compact(packed) => packed.size_bytes(),
        }
    }

    fn message(&self, told: &mut Told) -> Outgoing {
        match self {
            Self::Plain(message) => message.clone(),
            Self::Compact(packed) => packed.message(told).into(),
        }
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
    frame: Cleared<Frame>,
    /// Its authors' slots in the feed's table, if it is in the buffer.
    cast: Option<Cast>,
    messages: Vec<Kept>,
    kept_bytes: usize,
    is_retired: bool,
}

struct Kept {
    filter: Filter,
    encoded: Encoded,
    /// How many readers have had it.
    readers: usize,
}

impl Forms {
    fn keep(&mut self, filter: Filter, encoded: Encoded, frame_bytes: usize) {
        if !self.is_retired && self.kept_bytes < KEPT_COPIES * frame_bytes {
            self.kept_bytes += encoded.size_bytes();
            self.messages.push(Kept {
                filter,
                encoded,
                readers: 0,
            });
        }
    }
}

impl SharedFrame {
    pub(super) fn new(frame: Cleared<Frame>, cast: Option<Cast>, last: Seq, made: Instant) -> Self {
        Self {
            last,
            made,
            size_bytes: size_bytes_of(&frame),
            forms: Mutex::new(Forms {
                frame,
                cast,
                messages: Vec::new(),
                kept_bytes: 0,
                is_retired: false,
            }),
        }
    }

    /// The message for readers with this filter. They all get the same memory. `told` is the reader's
    /// own, and is brought up to date, so the message must be sent.
    pub(super) fn message(
        &self,
        filter: &Filter,
        reader: Admitted,
        told: &mut Told,
    ) -> Result<Outgoing, Problem> {
        reader.check(self.last)?;
        let forms = &mut *self.forms.lock();
        if let Some(kept) = forms.messages.iter_mut().find(|it| it.filter == *filter) {
            kept.readers += 1;
            return Ok(kept.encoded.message(told));
        }
        let encoded = filter.encode(&forms.frame, forms.cast.as_ref());
        let message = encoded.message(told);
        forms.keep(filter.clone(), encoded, self.size_bytes);
        Ok(message)
    }

    /// The filters with which a crowd has had it.
    pub(super) fn crowds_filters(&self) -> Vec<Filter> {
        let forms = self.forms.lock();
        let common = forms.messages.iter().filter(|it| it.readers > FEW_READERS);
        common.map(|it| it.filter.clone()).collect()
    }

    /// Encodes it before any reader with this filter asks.
    pub(super) fn prepare(&self, filter: Filter) {
        let forms = &mut *self.forms.lock();
        let encoded = filter.encode(&forms.frame, forms.cast.as_ref());
        forms.keep(filter, encoded, self.size_bytes);
    }

    /// Takes out the body of entry `seq`, and forgets every message that held it.
    pub(super) fn drop_body(&self, channel: ChannelNo, seq: Seq) {
        self.change(|frame| frame.drop_body(channel, seq));
    }

    /// The same for every body.
    pub(super) fn drop_bodies(&self) {
        self.change(Cleared::drop_bodies);
    }

    /// Few will want it from now on, so it keeps no messages.
    pub(super) fn retire(&self) {
        let forms = &mut *self.forms.lock();
        (forms.messages, forms.is_retired) = (Vec::new(), true);
    }

    fn change(&self, take_out: impl FnOnce(&mut Cleared<Frame>)) {
        let forms = &mut *self.forms.lock();
        take_out(&mut forms.frame);
        forms.messages.retain(|kept| !kept.filter.bodies);
        forms.kept_bytes = forms
            .messages
            .iter()
            .map(|it| it.encoded.size_bytes())
            .sum();
    }
}
