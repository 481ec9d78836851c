//! The frames that a worker has verified, for its readers to compare theirs with.
//!
//! A frame passes if its bytes are those of a copy. Any other is verified as a view would verify
//! it, and then becomes a copy. So relays may frame one log differently, and a wrong byte is found
//! by whichever reader gets it, first or last.
//!
//! A compact frame ends with definitions of authors, of which each reader gets a prefix. Each line
//! notes those that it got, since it may be the first to receive a later frame that rests on them.

use std::hash::BuildHasher;
use std::rc::Rc;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use hearth_client::count;
use hearth_core::log::compact::{CompactFrame, Legend, Rebuilt, tag_of};
use hearth_core::log::frame::Incoming;
use hearth_core::{
    Blob, ChannelNo, Cid, EditId, Effect, Frame, GroupId, Invalid, PublicKey, Seq, cbor,
};
use indexmap::IndexSet;

/// How a plain frame's message begins: `{t: "#frame", op: 1}`.
const PLAIN_MARK: &[u8] = b"\xa2\x61t\x66#frame\x62op\x01";
const COMPACT_MARK: u8 = 1;
/// A compact frame's mark, tag and signature.
const PREAMBLE_BYTES: usize = 1 + 4 + 64;
/// The most entries that one compact frame may have.
const MOST_ENTRIES: usize = 4096;
/// Stands in place of a slot before the definition of the signing key.
const SIGNER_MARK: &[u8] = b"\xff\xff";
/// Copies are forgotten once twice this much is newer. That is a minute of a hot group.
const GENERATION_BYTES: usize = 32 << 20;

const MALFORMED: Invalid = Invalid::Shape("a compact frame is malformed");
const UNDEFINED: Invalid = Invalid::Shape("a compact frame rests on something undefined");

/// A slot, and the author in it.
type Definition = [u8; 35];

/// What a reader follows. Readers that agree on all of it can share copies.
#[derive(PartialEq, Eq, Hash)]
pub(in crate::worker) struct Subject {
    pub(in crate::worker) host: PublicKey,
    pub(in crate::worker) group: GroupId,
    pub(in crate::worker) channels: Option<Vec<ChannelNo>>,
}

/// A subject's place among those of one worker.
pub(super) type SubjectNo = usize;

/// What the compact frames on one line have defined.
#[derive(Default)]
pub(super) struct Learned {
    /// For each slot, its place in [`Copies::definitions`], or `u32::MAX`.
    authors: Vec<u32>,
    signer: Vec<u8>,
}

impl Learned {
    /// `definitions` are all that one message has. `places` begin with those of its authors.
    fn learn(&mut self, definitions: &[u8], places: &[(u16, u32)]) {
        let places = &places[..places
            .len()
            .min(definitions.len() / size_of::<Definition>())];
        for &(slot, place) in places {
            let slot = usize::from(slot);
            (self.authors).resize(self.authors.len().max(slot + 1), u32::MAX);
            self.authors[slot] = place;
        }
        let signer = &definitions[places.len() * size_of::<Definition>()..];
        if !signer.is_empty() {
            self.signer = signer.to_vec();
        }
    }
}

/// The numbers that one or more compact frames cover.
#[derive(Clone, Copy)]
pub(super) struct Span {
    epoch: u32,
    first: Seq,
    last: Seq,
    entries: usize,
}

impl Span {
    /// Takes in `next` if that follows exactly. Any other order is for the client to judge.
    pub(super) fn extend(&mut self, next: &Self) -> bool {
        let follows = next.epoch == self.epoch && next.first == self.last + 1;
        let fits = follows && self.entries + next.entries <= MOST_ENTRIES;
        if fits {
            (self.last, self.entries) = (next.last, self.entries + next.entries);
        }
        fits
    }

    /// A compact frame with only what a light follower reads of it.
    pub(super) fn message(&self, group: GroupId) -> Vec<u8> {
        let preamble = [&[COMPACT_MARK][..], &tag_of(&group), &[0; 64]].concat();
        let span = self.last - self.first;
        let fields: Fields = (self.epoch, self.first, span, self.entries, 0, &[]);
        postcard::to_extend(&fields, preamble).expect("they are plain data")
    }
}

/// A compact frame's epoch, first, span, count, lacking and contents. Its numbers and strings are
/// written as postcard writes them.
type Fields<'a> = (u32, Seq, u64, usize, usize, &'a [u8]);

/// The start of the contents: the omitted sections, and the authors' slots.
type ContentsStart<'a> = (Vec<(u64, [u8; 32])>, &'a [u8]);

/// What a verified frame means to a reader without a view.
pub(super) struct Gist {
    /// Present if the frame is compact.
    pub(super) span: Option<Span>,
    pub(super) lacks_a_body: bool,
    /// Each post whose shown version has ended or lacks its body at the frame's end, and the body that it lacks.
    pub(super) changes: Vec<(EditId, Option<Cid>)>,
}

impl Gist {
    fn of(span: Option<Span>, entries: &[Incoming]) -> Self {
        let change =
            |Incoming { entry, body, .. }: &Incoming| match (&entry.effect, entry.content()) {
                (_, Some((post, content))) if body.is_none() => Some((post, Some(content.cid))),
                (Effect::Revise(revised), _) => Some((revised.post, None)),
                (
                    Effect::Retract { post, at: Some(_) } | Effect::Hide { post, on: true, .. },
                    _,
                ) => Some((*post, None)),
                _ => None,
            };
        // A client forgets at once a lack that the same frame explains, and asks for nothing.
        let last: HashMap<_, _> = entries.iter().filter_map(change).collect();
        let changes = Vec::from_iter(last);
        Self {
            span,
            lacks_a_body: changes.iter().any(|(_, lacking)| lacking.is_some()),
            changes,
        }
    }
}

/// A frame that is what the host signed.
pub(super) struct Verified {
    pub(super) bytes: Vec<u8>,
    /// Where the definitions begin. A plain frame ends there.
    definitions_at: usize,
    /// The slot of each author that it defines, and the definition's place in [`Copies::definitions`].
    places: Vec<(u16, u32)>,
    pub(super) gist: Gist,
}

impl Verified {
    /// Whether `message` is this, or this without some whole definitions at its end.
    fn covers(&self, message: &[u8]) -> bool {
        let is_whole = |bytes: usize| {
            let count = bytes / size_of::<Definition>();
            count <= self.places.len() && bytes.is_multiple_of(size_of::<Definition>())
        };
        let defining_bytes = message.len().checked_sub(self.definitions_at);
        (message.len() == self.bytes.len() || defining_bytes.is_some_and(is_whole))
            && self.bytes.starts_with(message)
    }
}

/// By a subject and a hash of how the message begins.
type Generation = HashMap<(SubjectNo, u64), Vec<Rc<Verified>>>;

#[derive(Default)]
pub(super) struct Copies {
    subjects: IndexSet<Subject>,
    definitions: IndexSet<Definition, FixedState>,
    /// The newer is first.
    generations: [Generation; 2],
    newer_bytes: usize,
    /// Is taught anew what each frame needs.
    legend: Legend,
}

impl Copies {
    pub(super) fn number(&mut self, subject: Subject) -> SubjectNo {
        self.subjects.insert_full(subject).0
    }

    /// Checks a message that came on a line that has `learned` this much, if it is a frame.
    pub(super) fn check(
        &mut self,
        subject: SubjectNo,
        message: &[u8],
        learned: &mut Learned,
    ) -> Result<Option<Rc<Verified>>, Invalid> {
        let start = match message {
            [COMPACT_MARK, ..] => message.get(..PREAMBLE_BYTES).ok_or(MALFORMED)?,
            _ if message.starts_with(PLAIN_MARK) => message,
            _ => return Ok(None),
        };
        let key = (subject, FixedState::default().hash_one(start));
        let mut alike = self
            .generations
            .iter()
            .filter_map(|it| it.get(&key))
            .flatten();
        let copy = match alike.find(|copy| copy.covers(message)).cloned() {
            Some(copy) => {
                learned.learn(&message[copy.definitions_at..], &copy.places);
                copy
            }
            None => {
                count!("frames_verified");
                let copy = Rc::new(match CompactFrame::parse(message) {
                    Some(frame) => self.verify_compact(subject, message, &frame?, learned)?,
                    None => verify_plain(&self.subjects[subject], message)?,
                });
                self.keep(key, Rc::clone(&copy));
                copy
            }
        };
        Ok(Some(copy))
    }

    fn keep(&mut self, key: (SubjectNo, u64), copy: Rc<Verified>) {
        if self.newer_bytes > GENERATION_BYTES {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.newer_bytes = 0;
        }
        self.newer_bytes += size_of::<Verified>() + copy.bytes.len();
        self.generations[0].entry(key).or_default().push(copy);
    }

    fn verify_compact(
        &mut self,
        subject: SubjectNo,
        message: &[u8],
        compact: &CompactFrame,
        learned: &mut Learned,
    ) -> Result<Verified, Invalid> {
        let ((.., contents), definitions): (Fields, _) =
            postcard::take_from_bytes(&message[PREAMBLE_BYTES..]).or(Err(MALFORMED))?;
        let ((_, slots), _): (ContentsStart, _) =
            postcard::take_from_bytes(contents).or(Err(MALFORMED))?;
        let slot_of = |bytes: &[u8]| u16::from_be_bytes([bytes[0], bytes[1]]);
        let slots = Vec::from_iter(slots.chunks_exact(2).map(slot_of));

        let authors = definitions.as_chunks().0.iter();
        let authors = authors.take_while(|it| !it.starts_with(SIGNER_MARK));
        let place = |it: &Definition| (slot_of(it), self.definitions.insert_full(*it).0 as u32);
        let places = Vec::from_iter(authors.map(place));
        // The signature would not vouch for any other.
        if !places.iter().all(|(slot, _)| slots.contains(slot)) {
            return Err(Invalid::Shape(
                "a compact frame defines an author that it does not name",
            ));
        }
        learned.learn(definitions, &places);

        // The same frame, as it would be sent to a reader that knew nothing.
        let definitions_at = message.len() - definitions.len();
        let mut alone = message[..definitions_at].to_vec();
        for slot in slots {
            let place = *learned.authors.get(usize::from(slot)).ok_or(UNDEFINED)?;
            alone.extend(
                self.definitions
                    .get_index(place as usize)
                    .ok_or(UNDEFINED)?,
            );
        }
        if learned.signer.is_empty() {
            return Err(UNDEFINED);
        }
        alone.extend(&learned.signer);
        (CompactFrame::parse(&alone).ok_or(MALFORMED)??).teach(&mut self.legend)?;

        let (subject, mut buffer) = (&self.subjects[subject], Blob::default());
        let Rebuilt {
            frame,
            header,
            entries,
        } = compact.rebuild(subject.group, &self.legend, &mut buffer.0)?;
        frame.header.check(subject.host)?;
        frame.check_rebuilt(&header, &entries, subject.channels.as_deref())?;
        let span = Span {
            epoch: header.epoch,
            first: header.first,
            last: header.last,
            entries: entries.len(),
        };
        let gist = Gist::of(Some(span), &entries);
        let lacks = |it: &&Incoming| it.entry.content().is_some() && it.body.is_none();
        let lacking = entries.iter().filter(lacks).count();
        if compact.tag != tag_of(&subject.group) || compact.lacking != lacking {
            return Err(Invalid::Mismatch(
                "a compact frame's tag, or its count of missing bodies",
            ));
        }
        Ok(Verified {
            bytes: message.to_vec(),
            definitions_at,
            places,
            gist,
        })
    }
}

fn verify_plain(subject: &Subject, message: &[u8]) -> Result<Verified, Invalid> {
    let frame: Frame = cbor::decode(&message[PLAIN_MARK.len()..])?;
    let header = frame.header.verify(subject.host)?;
    let entries = frame.entries(&header, subject.channels.as_deref())?;
    let mut sent_bodies = 0;
    for section in &frame.sections {
        sent_bodies += section.bodies()?.len();
    }
    let sound_bodies = entries.iter().filter(|it| it.body.is_some()).count();
    if header.group != subject.group || sound_bodies != sent_bodies {
        return Err(Invalid::Mismatch("a frame's group, or one of its bodies"));
    }
    Ok(Verified {
        bytes: message.to_vec(),
        definitions_at: message.len(),
        places: Vec::new(),
        gist: Gist::of(None, &entries),
    })
}
