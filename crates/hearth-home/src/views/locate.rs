//! Finding a post from its address, which names its owner but not its group or channel.

use futures_util::future::join_all;
use hearth_client::View;
use hearth_core::page::PAGE_ROWS;
use hearth_core::wire::call::{GetLog, GetVerdicts};
use hearth_core::{EditId, Effect, GroupId, Page, PageKey, PostAt, PostUri, Seq, Verdict};

use super::Visit;
use crate::Error;
use crate::home::Home;
use crate::members::Member;
use crate::store::edits;

impl Home {
    /// Which of a member's groups a post is in: by what this server holds, or else by asking.
    pub(crate) async fn group_of(&self, member: &Member, uri: PostUri) -> Result<GroupId, Error> {
        if uri.owner == member.did
            && let Some(made) = self
                .db
                .read(move |db| edits::of_post(db, &uri))
                .await?
                .first()
        {
            return Ok(made.group);
        }
        let memberships = self.link.lock().memberships(&member.did);
        let groups = || memberships.iter().map(|membership| membership.group);
        let holds = |&group: &GroupId| {
            let mut link = self.link.lock();
            link.view_for(group, &member.did)
                .and_then(|view| place_in(view, uri.post))
                .is_some()
        };
        if let Some(group) = groups().find(holds) {
            return Ok(group);
        }
        let asked = join_all(groups().map(|group| self.seq_of(member, group, uri.post))).await;
        let found = groups().zip(asked).find(|(_, seq)| seq.is_some());
        found.map(|(group, _)| group).ok_or_else(|| {
            Error::NotFound(format!(
                "the post {uri} is in none of your groups that can be read now; check the \
                 address, or name its group with --group"
            ))
        })
    }

    /// A post's current version and the number of that version's entry, if they can be had.
    pub(crate) async fn version_of(&self, visit: Visit<'_>, post: EditId) -> Option<(EditId, Seq)> {
        let at = self.place_of(visit, post).await?;
        self.load(visit, &[PageKey::timeline(at), PageKey::marks(at)])
            .await;
        let mut link = self.link.lock();
        let view = visit.view(&mut link).ok()?.0;
        let wrapper = view.page(PageKey::timeline(at))?.wrapper(at)?;
        let mark = view.page(PageKey::marks(at))?.mark(at);
        let revised = mark.and_then(|mark| mark.revision.as_ref()?.history.last());
        Some((wrapper.current(mark).0, *revised.unwrap_or(&wrapper.seq)))
    }

    /// Where a post is: by the view, or else by asking.
    pub(crate) async fn place_of(&self, visit: Visit<'_>, post: EditId) -> Option<PostAt> {
        let held = place_in(visit.view(&mut self.link.lock()).ok()?.0, post);
        match held {
            None if visit.confirmed => self.locate(visit, post).await,
            held => held,
        }
    }

    /// Asks the host where a post is. The answer is only a hint, for loading pages with proofs.
    async fn locate(&self, visit: Visit<'_>, post: EditId) -> Option<PostAt> {
        let Visit { member, group, .. } = visit;
        let after = self.seq_of(member, group, post).await?.checked_sub(1)?;
        let request = GetLog {
            group,
            after,
            limit: Some(1),
            evidence: false,
        };
        let frame = self.call(&member.device, request).await.ok()?.frame?;
        let entries = frame.entries(&frame.header.unverified().ok()?, None).ok()?;
        entries.iter().find_map(|found| match found.entry.effect {
            Effect::Post(posted) if found.entry.id == post => Some(posted.at),
            _ => None,
        })
    }

    async fn seq_of(&self, member: &Member, group: GroupId, edit: EditId) -> Option<Seq> {
        let request = GetVerdicts {
            group,
            ids: vec![edit],
            runs: Vec::new(),
            signed: false,
        };
        match self
            .call(&member.device, request)
            .await
            .ok()?
            .verdicts
            .first()?
            .verdict
        {
            Verdict::Saved(seq) => Some(seq),
            Verdict::Rejected(_) => None,
        }
    }
}

/// Where a post is, if the view holds its page.
fn place_in(view: &View, post: EditId) -> Option<PostAt> {
    view.pages().find_map(|page| {
        let (PageKey::Timeline(channel, number), Page::Timeline(rows)) = page else {
            return None;
        };
        let index = number * PAGE_ROWS + rows.iter().position(|row| row.id == post)? as u32;
        Some(PostAt { channel, index })
    })
}
