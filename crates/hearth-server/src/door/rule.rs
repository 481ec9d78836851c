//! Whether a body may leave. Every reason that it may not is in [`Door::permits`].
//!
//! A new reason goes there. If an entry can bring it about for bodies that have already left in a
//! frame, that entry is a [`Withdrawal`](super::Withdrawal) too.

use hearth_core::page::{Mark, Seal, Wrapper};
use hearth_core::rules::seal::Lineage;
use hearth_core::wire::call::{Absent, BodyRef};
use hearth_core::{EditId, Entry, PostUri, Seq};

use super::{Door, Shown};

/// Why a body is not given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// Its post is retracted or hidden, or a ban hides its owner's posts.
    Withdrawn,
    /// Its post has another version now.
    Replaced,
    /// The operator, the group's seal or the host's halt keeps it back, though its post stands.
    Withheld,
    /// This node does not have it, or cannot tell whether it may be shown. Only this is worth a
    /// wait or a search.
    NotAtHand,
}

impl Refusal {
    /// What the reader is told, if asking again soon cannot help. A `stale` replica cannot tell a version that was
    /// replaced from one that it has yet to hear of.
    pub(super) fn told(self, stale: bool) -> Option<Absent> {
        match self {
            Self::Withdrawn => Some(Absent::Withdrawn),
            Self::Replaced => (!stale).then_some(Absent::Replaced),
            Self::Withheld => Some(Absent::Withheld),
            Self::NotAtHand => None,
        }
    }
}

/// Whom a body is for.
#[derive(Clone, Copy)]
pub(super) enum Taker {
    Reader,
    /// Its owner, who is fetching their records. A hiding takes a post from readers, and not from them.
    Owner,
}

/// One version of a post, as far as the rule needs to know it.
#[derive(Clone, Copy)]
pub(crate) struct Version {
    pub(crate) shown: Shown,
    /// The entry that made it.
    pub(crate) seq: Seq,
    /// Whether the post is known to be retracted or hidden.
    pub(super) is_withdrawn: bool,
    /// Whether it is known to be retracted, which alone cannot be undone.
    is_retracted: bool,
}

impl Version {
    /// A post's current version.
    pub(crate) fn current(wrapper: &Wrapper, mark: Option<&Mark>) -> Self {
        let (edit, content) = wrapper.current(mark);
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        Self {
            shown: Shown::record(wrapper.uri(), edit, content),
            seq: revised.copied().unwrap_or(wrapper.seq),
            is_withdrawn: mark.is_some_and(|mark| mark.retracted.or(mark.hidden).is_some()),
            is_retracted: mark.is_some_and(|mark| mark.retracted.is_some()),
        }
    }

    /// The version that an entry made. An entry does not say what has become of it since.
    pub(super) fn made_by(entry: &Entry) -> Option<Self> {
        let ((post, content), owner) = (entry.content()?, entry.author);
        Some(Self {
            shown: Shown::record(PostUri { owner, post }, entry.id, content),
            seq: entry.seq,
            is_withdrawn: false,
            is_retracted: false,
        })
    }
}

/// Whether a group's shard may have lost entries, and no seal has seen that through yet. A retraction or
/// a ban may then be on its way back, so the bodies that owners give are kept, and shown to no reader.
pub(super) fn awaits_losses(lineage: &Lineage, seal: Option<&Seal>, whole_since: u32) -> bool {
    let open = seal.filter(|it| it.withholds_all());
    lineage.epoch_at(open.map_or(Seq::MAX, |it| it.after)) < whole_since
}

impl Door<'_> {
    /// The rule. It runs for every post of every frame, so it reads nothing but the door's fields.
    pub(crate) fn permits(&self, version: &Version) -> Result<(), Refusal> {
        self.permits_to(version, Taker::Reader)
    }

    fn permits_to(&self, version: &Version, taker: Taker) -> Result<(), Refusal> {
        let core = self.core.core().ok_or(Refusal::NotAtHand)?;
        let PostUri { owner, post } = &version.shown.reference.uri;
        let is_withdrawn = match taker {
            Taker::Reader => version.is_withdrawn || core.hides(owner).is_some(),
            // A purge is as final as a retraction, so they must not be told to ask again.
            Taker::Owner => !self.may_keep(version),
        };
        if is_withdrawn {
            return Err(Refusal::Withdrawn);
        }
        if core.withholds(version.seq)
            || self.awaits_losses && matches!(taker, Taker::Reader)
            || self.catalog.is_halted()
            || self.catalog.orders().withhold(&self.id, post)
        {
            return Err(Refusal::Withheld);
        }
        Ok(())
    }

    /// Each post's current version, if the rule permits it. This may read the disk.
    pub(crate) fn current(&self, posts: &[EditId]) -> Vec<Result<Shown, Refusal>> {
        let judge = |version: Option<Version>| {
            let version = version.ok_or(Refusal::NotAtHand)?;
            self.permits(&version).map(|()| version.shown)
        };
        self.versions(posts).into_iter().map(judge).collect()
    }

    fn versions(&self, posts: &[EditId]) -> Vec<Option<Version>> {
        (self.read_versions(posts)).unwrap_or_else(|| vec![None; posts.len()])
    }

    fn read_versions(&self, posts: &[EditId]) -> Option<Vec<Option<Version>>> {
        if posts.is_empty() {
            return Some(Vec::new());
        }
        let found = self.group.posts(posts).ok()?.1.into_iter();
        Some(
            found
                .map(|it| it.map(|it| Version::current(&it.wrapper, it.mark.as_ref())))
                .collect(),
        )
    }

    /// Each version that a reader names, if it is its post's current one and the rule permits it.
    pub(super) fn named(&self, refs: &[BodyRef], taker: Taker) -> Vec<Result<Shown, Refusal>> {
        let posts = Vec::from_iter(refs.iter().map(|asked| asked.uri.post));
        let judge = |(asked, now): (&BodyRef, Option<Version>)| {
            // With another owner in it, a URI names no post.
            let now = now.filter(|now| now.shown.reference.uri == asked.uri);
            let now = now.ok_or(Refusal::NotAtHand)?;
            self.permits_to(&now, taker)?;
            (now.shown.reference == *asked)
                .then_some(now.shown)
                .ok_or(Refusal::Replaced)
        };
        refs.iter().zip(self.versions(&posts)).map(judge).collect()
    }

    /// The same for an owner's offer, which takes what replicas [may keep](Self::kept) too. But a
    /// text that a seal withholds is not asked for, and a halted host asks for none.
    pub(crate) fn taken(&self, refs: &[BodyRef]) -> Vec<Result<Shown, Refusal>> {
        let posts = Vec::from_iter(refs.iter().map(|asked| asked.uri.post));
        let judge = |(asked, now): (&BodyRef, Option<Version>)| {
            let now = now.filter(|now| now.shown.reference == *asked);
            let (now, core) = now.zip(self.core.core()).ok_or(Refusal::NotAtHand)?;
            let is_taken =
                self.may_keep(&now) && !core.withholds(now.seq) && !self.catalog.is_halted();
            is_taken.then_some(now.shown).ok_or(Refusal::Withheld)
        };
        refs.iter().zip(self.versions(&posts)).map(judge).collect()
    }

    /// Whether replicas may keep a version's body.
    pub(crate) fn may_keep(&self, version: &Version) -> bool {
        let post = &version.shown.reference.uri.post;
        !version.is_retracted && !self.catalog.orders().purged.contains_key(post)
    }

    /// Each post's current version, if replicas may keep its body, or `None` if the state cannot be
    /// read. They keep what is only held back for now, by a suspension, a seal, a hiding or a ban.
    pub(crate) fn kept(&self, posts: &[EditId]) -> Option<Vec<Option<Shown>>> {
        let versions = self.read_versions(posts)?.into_iter();
        Some(
            versions
                .map(|it| Some(it.filter(|it| self.may_keep(it))?.shown))
                .collect(),
        )
    }

    /// Those of `items` whose posts' bodies may still be kept, at the same version.
    pub(crate) fn still_kept<T>(&self, mut items: Vec<(Shown, T)>) -> Option<Vec<(Shown, T)>> {
        let posts = Vec::from_iter(items.iter().map(|(it, _)| it.reference.uri.post));
        let mut states = self.kept(&posts)?.into_iter();
        items.retain(
            |(then, _)| matches!(states.next(), Some(Some(now)) if now.version == then.version),
        );
        Some(items)
    }
}
