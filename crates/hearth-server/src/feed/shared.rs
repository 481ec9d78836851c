//! One frame, encoded once for each kind of reader.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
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
    fn encode(&self, frame: &Cleared<Frame>, cast: Option<&Cast>) -> Arc<Encoded> {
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
        let form = match self.compact.then(pack).flatten() {
            Some(packed) => Form::Compact(packed),
            None => Form::Plain(ServerMessage::Frame(frame).encode().into()),
        };
        let readers = AtomicUsize::new(0);
        Arc::new(Encoded { form, readers })
    }
}

/// A frame as it goes to the readers with one filter.
pub(super) struct Encoded {
    form: Form,
    /// How many readers have had it, until they are a crowd.
    readers: AtomicUsize,
}

enum Form {
    Plain(Bytes),
    Compact(Packed),
}

/// A message that is so many bytes at the start of some shared memory.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a>(pub(super) &'a Bytes, pub(super) usize);

impl Piece<'_> {
    pub(super) fn to_bytes(self) -> Bytes {
        self.0.slice(..self.1)
    }

    /// Whether `message` is this very memory.
    pub(super) fn is(self, message: &Bytes) -> bool {
        message.as_ptr() == self.0.as_ptr() && message.len() == self.1
    }
}

impl Encoded {
    fn size_bytes(&self) -> usize {
        match &self.form {
            Form::Plain(message) => message.len(),
            Form::Compact(packed) => packed.size_bytes(),
        }
    }

    fn has_crowd(&self) -> bool {
        self.readers.load(Relaxed) > FEW_READERS
    }

    /// The message for a reader. `told` is the reader's own, and is brought up to date, so the message must be sent.
    pub(super) fn piece(&self, told: &mut Told) -> Piece<'_> {
        // A write would take the line out of the other walkers' caches.
        if !self.has_crowd() {
            self.readers.fetch_add(1, Relaxed);
        }
        match &self.form {
            Form::Plain(message) => Piece(message, message.len()),
            Form::Compact(packed) => Piece(packed.bytes(), packed.length_for(told)),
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
    /// The serial of the key that signed it.
    pub(super) serial: u32,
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
    messages: Vec<(Filter, Arc<Encoded>)>,
    kept_bytes: usize,
    is_retired: bool,
}

impl Forms {
    fn encode(&mut self, filter: &Filter, frame_bytes: usize) -> Arc<Encoded> {
        let encoded = filter.encode(&self.frame, self.cast.as_ref());
        if self.is_retired {
            self.messages = vec![(filter.clone(), encoded.clone())];
        } else if self.kept_bytes < KEPT_COPIES * frame_bytes {
            self.kept_bytes += encoded.size_bytes();
            self.messages.push((filter.clone(), encoded.clone()));
        }
        encoded
    }
}

impl SharedFrame {
    pub(super) fn new(frame: Cleared<Frame>, cast: Option<Cast>, last: Seq, made: Instant) -> Self {
        Self {
            last,
            serial: frame.header.serial(),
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
        Ok(self.form(filter).piece(told).to_bytes().into())
    }

    /// Its encoding for readers with this filter, which is made if they are the first to ask.
    pub(super) fn form(&self, filter: &Filter) -> Arc<Encoded> {
        let forms = &mut *self.forms.lock();
        let kept = forms.messages.iter().find(|it| it.0 == *filter);
        let kept = kept.map(|it| it.1.clone());
        kept.unwrap_or_else(|| forms.encode(filter, self.size_bytes))
    }

    /// The filters with which a crowd has had it.
    pub(super) fn crowds_filters(&self) -> Vec<Filter> {
        let forms = self.forms.lock();
        let common = forms.messages.iter().filter(|it| it.1.has_crowd());
        common.map(|it| it.0.clone()).collect()
    }

    /// Takes out the body of entry `seq`, and forgets every message that held it.
    pub(super) fn drop_body(&self, channel: ChannelNo, seq: Seq) {
        self.change(|frame| frame.drop_body(channel, seq));
    }

    /// The same for every body.
    pub(super) fn drop_bodies(&self) {
        self.change(Cleared::drop_bodies);
    }

    /// Few will want it from now on, so it keeps only the message that was last asked for.
    pub(super) fn retire(&self) {
        let forms = &mut *self.forms.lock();
        (forms.messages, forms.is_retired) = (Vec::new(), true);
    }

    fn change(&self, take_out: impl FnOnce(&mut Cleared<Frame>)) {
        let forms = &mut *self.forms.lock();
        take_out(&mut forms.frame);
        forms.messages.retain(|kept| !kept.0.bodies);
        forms.kept_bytes = forms.messages.iter().map(|it| it.1.size_bytes()).sum();
    }
}
