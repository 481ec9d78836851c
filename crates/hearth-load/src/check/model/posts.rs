//! Posts, and what is done to them: revisions, reactions, hiding, retraction and pins.

use foldhash::{HashMap, HashSet};
use hearth_core::log::entry::{Cleared, Posted, Reacted, Revised};
use hearth_core::{Action, EditId, Effect, Entry, Permission, PostAt, Reason, Seq, limits, text};

use super::{Judgment, Model, Print, Request};

#[derive(Default)]
pub(super) struct Posts {
    all: HashMap<Print, Post>,
    /// The post of each revision.
    revisions: HashMap<Print, Print>,
    /// The entry that replaced each version that is no longer current.
    replaced_by: HashMap<Print, Seq>,
    /// Each (kind of reaction, member) that is in force.
    reactions: HashSet<Print>,
    /// How many members give each [kind](Posts::kind) of reaction.
    givers: HashMap<Print, Givers>,
    /// Those of `reactions` that were given while their kind listed all the members that it can.
    unlisted: HashSet<Print>,
    /// The kinds that someone gives, on each post that has had any.
    kinds: HashMap<Print, Vec<Print>>,
    /// How the first of them spelled it, unless that is its key.
    spellings: HashMap<Print, String>,
    /// How often each (post, key of an emoji) has been cleared.
    clearings: HashMap<Print, u32>,
    /// The posts that are pinned in each list.
    lists: HashMap<String, HashSet<EditId>>,
}

#[derive(Clone, Copy, Default)]
struct Givers {
    all: u32,
    listed: u32,
}

/// There are tens of millions of these, so numbers take 32 bits and 0 stands for none.
pub(in crate::check) struct Post {
    pub(super) owner: Print,
    /// The current version's CID.
    pub(in crate::check) body: Print,
    at: PostAt,
    retracted: u32,
    hidden: u32,
    revisions: u16,
}

impl Post {
    /// The entry that retracted it.
    pub(in crate::check) fn retracted(&self) -> Option<Seq> {
        (self.retracted != 0).then_some(self.retracted.into())
    }

    /// The entry that hid it, while it is hidden.
    pub(super) fn hidden(&self) -> Option<Seq> {
        (self.hidden != 0).then_some(self.hidden.into())
    }

    /// Objects unless the post can be seen.
    fn judge_visible(&self, model: &Model, judgment: &mut Judgment) {
        if let Some(seq) = self.retracted() {
            judgment.object_naming(Reason::Retracted, seq);
        }
        if let Some(seq) = model.hider(self) {
            judgment.object_naming(Reason::Hidden, seq);
        }
    }
}

impl Posts {
    pub(super) fn get(&self, id: &EditId) -> Option<&Post> {
        self.all.get(&Print::of(id))
    }

    fn get_mut(&mut self, id: &EditId) -> Option<&mut Post> {
        self.all.get_mut(&Print::of(id))
    }

    /// The post, with an objection if `id` names something else.
    fn target(&self, id: &EditId, judgment: &mut Judgment) -> Option<&Post> {
        let post = self.get(id);
        judgment.object_if(post.is_none(), Reason::WrongTarget);
        post
    }

    /// Objects unless `replaces` is the current version of `post`.
    fn judge_version(&self, post: &EditId, replaces: &EditId, judgment: &mut Judgment) {
        let version = Print::of(replaces);
        if replaces != post && self.revisions.get(&version) != Some(&Print::of(post)) {
            judgment.object(Reason::WrongTarget);
        } else if let Some(&seq) = self.replaced_by.get(&version) {
            judgment.object_naming(Reason::Conflict, seq);
        }
    }

    /// What stands for the reactions to a post that read as `emoji`, since they were last cleared.
    fn kind(&self, post: &EditId, emoji: &str) -> Print {
        let name = Print::of(&(post, text::key(emoji)));
        Print::of(&(name, self.clearings.get(&name)))
    }

    /// Whether a post can take one more giver of a kind. A kind that lists only `hidden` members, and
    /// has no more givers than there are of those, takes no room, up to a higher limit.
    fn has_room(&self, post: &EditId, kind: Print, hidden: &HashMap<Print, Seq>) -> bool {
        let kinds = self
            .kinds
            .get(&Print::of(post))
            .map_or(&[][..], Vec::as_slice);
        let takes_room = |kind: &&Print| {
            let Givers { all, listed } = self.givers.get(kind).copied().unwrap_or_default();
            let is_listed = |member: &&Print| {
                let reaction = Print::of(&(kind, member));
                self.reactions.contains(&reaction) && !self.unlisted.contains(&reaction)
            };
            all as usize > hidden.len() || listed as usize > hidden.keys().filter(is_listed).count()
        };
        if kinds.len() < limits::EMOJIS || takes_room(&&kind) {
            return true;
        }
        let fits = kinds.len() < limits::HELD_EMOJIS || kinds.contains(&kind);
        fits && kinds.iter().filter(takes_room).count() < limits::EMOJIS
    }

    fn spelling(&self, kind: Print, emoji: &str) -> String {
        let unusual = self.spellings.get(&kind).cloned();
        unusual.unwrap_or_else(|| text::key(emoji).into())
    }

    /// A list's name as its first pin spelled it.
    fn list(&self, name: &str) -> String {
        let known = self.lists.keys().find(|it| text::same(it, name));
        known.map_or(name, String::as_str).into()
    }

    fn is_pinned(&self, list: &str, post: &EditId) -> bool {
        self.lists
            .get(&self.list(list))
            .is_some_and(|pins| pins.contains(post))
    }
}

impl Model {
    pub(super) fn judge_posts(&self, request: &Request, judgment: &mut Judgment) -> Option<()> {
        let (posts, author) = (&self.posts, request.author);
        match &request.edit.action {
            Action::Post {
                channel, parent, ..
            } => {
                self.judge_open(channel, judgment);
                let parent = posts.target(parent.as_ref()?, judgment)?;
                let elsewhere = self.settings.channels.get(channel)?.number != parent.at.channel;
                judgment.object_if(elsewhere, Reason::WrongTarget);
            }
            Action::Revise {
                post: id, replaces, ..
            } => {
                let post = posts.target(id, judgment)?;
                post.judge_visible(self, judgment);
                judgment.object_if(post.owner != author, Reason::NotOwner);
                posts.judge_version(id, replaces, judgment);
                let full = usize::from(post.revisions) >= limits::REVISIONS;
                judgment.object_if(full, Reason::LimitReached);
            }
            Action::React {
                post: id,
                emoji,
                on,
            } => {
                let post = posts.target(id, judgment)?;
                post.judge_visible(self, judgment);
                let kind = posts.kind(id, emoji);
                let given = posts.reactions.contains(&Print::of(&(kind, author)));
                judgment.object_if(given == *on, Reason::NoChange);
                let is_full = *on && !posts.has_room(id, kind, &self.guards.hidden);
                judgment.object_if(is_full, Reason::LimitReached);
            }
            Action::ClearReaction { post: id, emoji } => {
                self.require(author, Permission::Hide, judgment);
                posts.target(id, judgment)?.judge_visible(self, judgment);
                let is_given = posts.givers.contains_key(&posts.kind(id, emoji));
                judgment.object_if(!is_given, Reason::NoChange);
            }
            Action::Hide { post, on } => {
                self.require(author, Permission::Hide, judgment);
                let post = posts.target(post, judgment)?;
                if let Some(seq) = post.retracted() {
                    judgment.object_naming(Reason::Retracted, seq);
                }
                judgment.object_if(post.hidden().is_some() == *on, Reason::NoChange);
            }
            Action::Pin { list, post, below } => {
                self.judge_place(request, post, below, judgment);
                if let Some(post) = posts.get(post) {
                    post.judge_visible(self, judgment);
                }
                judgment.object_if(posts.is_pinned(list, post), Reason::NoChange);
                let full = match posts.lists.get(&posts.list(list)) {
                    Some(pins) => pins.len() >= limits::PINS,
                    None => posts.lists.len() >= limits::LISTS,
                };
                judgment.object_if(full, Reason::LimitReached);
            }
            Action::MovePin { list, post, below } => {
                self.judge_place(request, post, below, judgment);
                judgment.object_if(!posts.is_pinned(list, post), Reason::NotPinned);
            }
            Action::Unpin { list, post } => {
                self.require(author, Permission::Pin, judgment);
                posts.target(post, judgment);
                judgment.object_if(!posts.is_pinned(list, post), Reason::NotPinned);
            }
            _ => {}
        }
        Some(())
    }

    /// Objects unless the author may put `post` below `below` in a list.
    fn judge_place(
        &self,
        request: &Request,
        post: &EditId,
        below: &Option<EditId>,
        judgment: &mut Judgment,
    ) {
        self.require(request.author, Permission::Pin, judgment);
        self.posts.target(post, judgment);
        if let Some(below) = below {
            self.posts.target(below, judgment);
        }
    }

    pub(super) fn apply_to_posts(&mut self, request: &Request, entry: &Entry) -> Option<Effect> {
        let posts = &mut self.posts;
        let seq = u32::try_from(entry.seq).ok()?;
        Some(match request.edit.action {
            Action::Post {
                channel,
                content,
                parent,
            } => {
                let channel = self.settings.channels.get_mut(&channel)?;
                let at = PostAt {
                    channel: channel.number,
                    index: channel.posts,
                };
                channel.posts += 1;
                let post = Post {
                    owner: request.author,
                    body: Print::of(&content.cid),
                    at,
                    retracted: 0,
                    hidden: 0,
                    revisions: 0,
                };
                posts.all.insert(Print::of(&entry.id), post);
                Effect::Post(Posted {
                    at,
                    cid: content.cid,
                    size: content.size,
                    parent: parent.and_then(|id| Some(posts.get(&id)?.at.index)),
                })
            }
            Action::Revise {
                post,
                replaces,
                content,
            } => {
                posts
                    .revisions
                    .insert(Print::of(&entry.id), Print::of(&post));
                posts.replaced_by.insert(Print::of(&replaces), entry.seq);
                let revised = posts.get_mut(&post)?;
                revised.body = Print::of(&content.cid);
                revised.revisions = revised.revisions.saturating_add(1);
                Effect::Revise(Revised {
                    at: revised.at,
                    post,
                    cid: content.cid,
                    size: content.size,
                })
            }
            Action::React {
                post,
                ref emoji,
                on,
            } => Effect::React(Reacted {
                at: posts.react(&post, emoji, request.author, on)?,
                member: self.people.number(request.author)?,
                emoji: posts.spelling(posts.kind(&post, emoji), emoji),
                on,
                // Which page lists the member is no part of the rules.
                overflow: matches!(entry.effect, Effect::React(Reacted { overflow: true, .. })),
            }),
            Action::Hide { post, on } => {
                let hidden = posts.get_mut(&post)?;
                hidden.hidden = if on { seq } else { 0 };
                let at = hidden.at;
                Effect::Hide {
                    post,
                    at,
                    on,
                    clears: None,
                }
            }
            Action::ClearReaction { post, ref emoji } => {
                let kind = posts.kind(&post, emoji);
                posts.givers.remove(&kind)?;
                let name = Print::of(&(post, text::key(emoji)));
                *posts.clearings.entry(name).or_default() += 1;
                let emojis = vec![posts.spelling(kind, emoji)];
                let pages = match &entry.effect {
                    Effect::Hide {
                        clears: Some(cleared),
                        ..
                    } => cleared.pages.clone(),
                    _ => Vec::new(),
                };
                posts
                    .kinds
                    .get_mut(&Print::of(&post))?
                    .retain(|it| *it != kind);
                let cleared = posts.get(&post)?;
                let clears = Some(Box::new(Cleared {
                    emojis,
                    pages,
                    spares: Vec::new(),
                }));
                Effect::Hide {
                    post,
                    at: cleared.at,
                    on: false,
                    clears,
                }
            }
            Action::Retract { post } => {
                let at = posts.get_mut(&post).map(|retracted| {
                    retracted.retracted = seq;
                    retracted.at
                });
                Effect::Retract { post, at }
            }
            Action::Pin {
                ref list,
                post,
                below,
            }
            | Action::MovePin {
                ref list,
                post,
                below,
            } => {
                let list = posts.list(list);
                posts.lists.entry(list.clone()).or_default().insert(post);
                Effect::Pin {
                    list,
                    post,
                    at: posts.get(&post)?.at,
                    below,
                }
            }
            Action::Unpin { ref list, post } => {
                let list = posts.list(list);
                posts.lists.get_mut(&list)?.remove(&post);
                Effect::Unpin { list, post }
            }
            _ => return None,
        })
    }
}

impl Posts {
    /// Adds a reaction or takes it away, and returns where the post is.
    fn react(&mut self, id: &EditId, emoji: &str, member: Print, on: bool) -> Option<PostAt> {
        let kind = self.kind(id, emoji);
        let reaction = Print::of(&(kind, member));
        let post = self.all.get(&Print::of(id))?;
        let kinds = self.kinds.entry(Print::of(id)).or_default();
        if on && self.reactions.insert(reaction) {
            let givers = self.givers.entry(kind).or_default();
            if givers.all == 0 {
                kinds.push(kind);
                self.spellings.remove(&kind);
                self.spellings
                    .extend((text::key(emoji) != emoji).then(|| (kind, emoji.into())));
            }
            givers.all += 1;
            if (givers.listed as usize) < hearth_core::page::Reaction::LISTED {
                givers.listed += 1;
            } else {
                self.unlisted.insert(reaction);
            }
        } else if !on && self.reactions.remove(&reaction) {
            let givers = self.givers.get_mut(&kind)?;
            givers.all -= 1;
            givers.listed -= u32::from(!self.unlisted.remove(&reaction));
            if givers.all == 0 {
                self.givers.remove(&kind);
                kinds.retain(|it| *it != kind);
            }
        }
        Some(post.at)
    }
}
