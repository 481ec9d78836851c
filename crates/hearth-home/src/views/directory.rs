//! Finding members by name. The host has no index of names, so all of a group's members are read and then sifted.

use hearth_core::{MemberNo, text};

use super::Views;
use crate::Error;
use crate::api::{AsOf, FindMembers, ListMembers, MemberInfo, Members, PAGE_ITEMS};
use crate::members::Member;

/// The fewest of a DID's last letters that find its member. They are shown beside each name.
pub(crate) const TAG_LETTERS: usize = 6;

/// Everyone whom a group knows.
pub(crate) struct Directory {
    /// It is stale if any part is, and may then lack names.
    pub(crate) as_of: AsOf,
    /// By number.
    rows: Vec<Listed>,
}

/// One of them.
pub(crate) struct Listed {
    pub(crate) number: MemberNo,
    pub(crate) info: MemberInfo,
    /// Their name and then their tag, [folded](text::fold).
    words: String,
}

/// The words of a query, folded and without quotation marks.
pub(crate) fn words_of(query: &str) -> Vec<String> {
    let folded = text::fold(query);
    let words = folded
        .split_whitespace()
        .map(|word| word.trim_matches(['"', '“', '”', '„', '«', '»']));
    words
        .filter(|word| !word.is_empty())
        .map(Into::into)
        .collect()
}

impl Directory {
    /// Those who have each word of a query in their name or tag, or whose DID it is.
    pub(crate) fn find<'a>(&'a self, query: &'a str) -> impl Iterator<Item = &'a Listed> {
        let words = words_of(query);
        self.rows.iter().filter(move |it| {
            words.iter().all(|word| it.words.contains(word)) || it.info.did.as_str() == query.trim()
        })
    }
}

impl Listed {
    /// What they are shown as, folded: their name, or else their tag.
    pub(crate) fn shown(&self) -> &str {
        self.words.rsplit_once(' ').map_or(&self.words, |it| it.0)
    }

    fn new((number, info): (MemberNo, MemberInfo)) -> Self {
        let (did, name) = (info.did.as_str(), info.name.as_deref().unwrap_or_default());
        let tag = did
            .get(did.len().saturating_sub(TAG_LETTERS)..)
            .unwrap_or(did);
        let words = text::fold(&format!("{name} {tag}"));
        Self {
            number,
            info,
            words,
        }
    }
}

impl Views {
    /// It fails unless every member's row can be had.
    pub(crate) async fn directory(&self, member: &Member, group: &str) -> Result<Directory, Error> {
        let (mut rows, mut is_stale) = (Vec::new(), false);
        loop {
            let (group, from, limit) = (group.into(), rows.len() as MemberNo, PAGE_ITEMS as u32);
            let page = self
                .list_members(member, ListMembers { group, from, limit })
                .await?;
            is_stale |= page.as_of.stale;
            rows.extend((from..).zip(page.members).map(Listed::new));
            match page.next {
                Some(next) if next > from => {}
                Some(_) => {
                    let why = "the members are not all on your server, and cannot be fetched now";
                    return Err(Error::Unavailable(why.into()));
                }
                None => {
                    let as_of = AsOf {
                        stale: is_stale,
                        ..page.as_of
                    };
                    return Ok(Directory { as_of, rows });
                }
            }
        }
    }

    pub(crate) async fn find_members(
        &self,
        member: &Member,
        request: FindMembers,
    ) -> Result<Members, Error> {
        let directory = self.directory(member, &request.group).await?;
        let mut found = directory
            .find(&request.query)
            .filter(|it| it.number >= request.from);
        let page = found.by_ref().take(PAGE_ITEMS.min(request.limit as usize));
        Ok(Members {
            as_of: directory.as_of,
            members: page.map(|it| it.info.clone()).collect(),
            next: found.next().map(|it| it.number),
        })
    }
}
