//! Finding the log that has a post. Its address names only its owner.

use std::collections::BTreeSet;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use hearth_client::View;
use hearth_client::home::INQUIRIES_AT_ONCE;
use hearth_core::wire::ProblemCode;
use hearth_core::wire::call::GetOwnPosts;
use hearth_core::{Did, GroupId, PageKey, PostUri};
use tokio::time::timeout;

use super::locate::CHECK_PATIENCE;
use super::{CONFIRM_PATIENCE, OFFLINE_PATIENCE, Sought, Views, place_in};
use crate::Error;
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::recovered;

impl Views {
    /// The same as [`Self::log_with`], for a group's id or name.
    pub(super) async fn log_named(
        &self,
        member: &Member,
        group: Option<String>,
        uri: PostUri,
    ) -> Result<GroupId, Error> {
        let named = match group {
            Some(text) => Some(self.group_named(member, &text).await?),
            None => None,
        };
        self.log_with(member, named, uri).await
    }

    /// The log of a post that is to be read, in the group that is `named` or else in any of the member's.
    pub(crate) async fn log_with(
        &self,
        member: &Member,
        named: Option<GroupId>,
        uri: PostUri,
    ) -> Result<GroupId, Error> {
        let seek = async {
            if self.holder(member, named, uri).await?.is_none() {
                self.await_connection().await;
            }
            match named {
                Some(named) => self.seek_in(member, named, uri).await,
                None => self.seek(member, uri).await,
            }
        };
        let sought = self.link.unless_silent(CONFIRM_PATIENCE, seek).await;
        let sought = sought.unwrap_or(Ok(Sought::Unknown))?;
        if let (Sought::Unknown, Some(named)) = (sought, named) {
            // A seal, say, is the better explanation.
            let visit = self.visit(member, named, OFFLINE_PATIENCE).await?;
            visit.view(&mut self.link.lock())?;
        }
        match (sought, named) {
            (Sought::Found(log), None) => Ok(log),
            (Sought::Found(log), Some(named)) if named.contains_log(&log) => Ok(log),
            // Reading the group tells whether it is the post that is missing, or the member's right to read.
            (Sought::Found(_) | Sought::Absent, Some(named)) => Ok(named),
            (Sought::Absent, None) => Err(Error::NotFound(format!(
                "the post {uri} is in none of your groups that can be read now; check the \
                 address, or name its group with --group"
            ))),
            (Sought::Unknown, _) => Err(Error::Unavailable(format!(
                "the post {uri} is not on this server, and the host cannot say now where it is; try \
                 again when `hearth status` says connected"
            ))),
        }
    }

    /// Looks for a post in all the logs of the group that is `named`. What this server holds may show it in another group.
    pub(crate) async fn seek_in(
        &self,
        member: &Member,
        named: GroupId,
        uri: PostUri,
    ) -> Result<Sought<GroupId>, Error> {
        match self.seek_held(member, named, uri).await? {
            Sought::Found(log) => Ok(Sought::Found(log)),
            Sought::Absent | Sought::Unknown => self.seek_at_host(member, named, uri).await,
        }
    }

    /// The first half of that, which waits for this server's disk however slow it is.
    pub(crate) async fn seek_held(
        &self,
        member: &Member,
        named: GroupId,
        uri: PostUri,
    ) -> Result<Sought<GroupId>, Error> {
        match self.holder(member, Some(named), uri).await? {
            Some(log) => self.owned(member, log, uri).await,
            None => Ok(Sought::Unknown),
        }
    }

    /// The second half, for a post that this server does not hold.
    pub(crate) async fn seek_at_host(
        &self,
        member: &Member,
        named: GroupId,
        uri: PostUri,
    ) -> Result<Sought<GroupId>, Error> {
        let followed = self.link.lock().followed_logs(named, &member.did);
        let asked = BTreeSet::from_iter(followed.all());
        // A relay usually knows this answer, which also says whose the post is.
        let ask =
            |log| async move { (self.find_post(member, log, uri.post).await).map(|it| (log, it)) };
        if let Sought::Found((log, post)) = first(&asked, ask).await {
            return check_address(uri, post.owner).map(|()| Sought::Found(log));
        }
        let logs = self.logs(member, named).await;
        match self.ask_each(member, &logs.all().collect(), uri).await {
            Sought::Found(log) => self.owned(member, log, uri).await,
            unfound => Ok(unfound.or(Sought::unfound(logs.is_whole))),
        }
    }

    /// Looks for a post in all of a member's groups. For one of their own, that includes groups which only the host knows of.
    pub(crate) async fn seek(
        &self,
        member: &Member,
        uri: PostUri,
    ) -> Result<Sought<GroupId>, Error> {
        if let Some(log) = self.holder(member, None, uri).await? {
            return self.owned(member, log, uri).await;
        }
        let memberships = self.link.lock().memberships(&member.did);
        let asked = BTreeSet::from_iter(memberships.iter().map(|it| it.group));
        let mut sought = self.ask_each(member, &asked, uri).await;
        if sought.found().is_none() {
            let (rest, is_whole) = self.other_logs(member, &asked, uri.owner).await;
            sought = sought.or(self.ask_each(member, &rest, uri).await);
            sought = sought.or(Sought::unfound(is_whole));
        }
        match sought {
            Sought::Found(log) => self.owned(member, log, uri).await,
            unfound => Ok(unfound),
        }
    }

    /// The logs beside those `asked` in which a member may find a post of this `owner`'s, and whether that is all of them.
    async fn other_logs(
        &self,
        member: &Member,
        asked: &BTreeSet<GroupId>,
        owner: Did,
    ) -> (BTreeSet<GroupId>, bool) {
        if owner == member.did {
            let listing = self.listed_logs(member, usize::MAX).await;
            return (&listing.logs - asked, listing.is_whole);
        }
        let all = stream::iter(asked.clone()).map(|it| self.logs(member, it));
        let all: Vec<_> = all.buffer_unordered(INQUIRIES_AT_ONCE).collect().await;
        let logs = BTreeSet::from_iter(all.iter().flat_map(|it| it.all()));
        (&logs - asked, all.iter().all(|it| it.is_whole))
    }

    /// Asks the host which of these logs has a post.
    pub(crate) async fn ask_each(
        &self,
        member: &Member,
        logs: &BTreeSet<GroupId>,
        uri: PostUri,
    ) -> Sought<GroupId> {
        let ask = |log| async move { self.ask_log(member, log, uri).await.map(|()| log) };
        first(logs, ask).await
    }

    /// Whether a log has decided a post. Another's post counts as absent from a log that the member may not read.
    pub(crate) async fn ask_log(&self, member: &Member, log: GroupId, uri: PostUri) -> Sought<()> {
        match self.verdict_on(member, log, uri.post).await {
            Ok(reply) if reply.verdicts.is_empty() => Sought::unfound(!reply.stale),
            Ok(_) => Sought::Found(()),
            Err(problem) => match problem.error {
                ProblemCode::Forbidden if uri.owner == member.did => {
                    self.ask_own_posts(member, log, uri).await
                }
                ProblemCode::Forbidden => Sought::unfound(problem.awaits.is_none()),
                code => Sought::unfound(code == ProblemCode::NotFound),
            },
        }
    }

    /// The same for one of the member's posts, by the list that the host gives even those who may not read.
    async fn ask_own_posts(&self, member: &Member, log: GroupId, uri: PostUri) -> Sought<()> {
        let mut cursor = 0;
        loop {
            match (self.own_posts(member, GetOwnPosts::after(log, cursor))).await {
                Ok(list) if list.posts.iter().any(|it| it.id == uri.post) => {
                    return Sought::Found(());
                }
                Ok(list) if list.more => cursor = list.last,
                Ok(_) => return Sought::Absent,
                Err(problem) => return Sought::unfound(problem.error == ProblemCode::NotFound),
            }
        }
    }

    /// The log that the member posted it to, or else one whose view holds it. The one that is `named` comes first.
    async fn holder(
        &self,
        member: &Member,
        named: Option<GroupId>,
        uri: PostUri,
    ) -> Result<Option<GroupId>, Error> {
        if uri.owner == member.did {
            let own = self.db.read(move |db| edits::of_post(db, &uri)).await?;
            // Any other edit proves where the post is only by having been saved with a text.
            let proves = |it: &&Stored| {
                it.id() == uri.post || it.seq().and(it.edit.action.content()).is_some()
            };
            if let Some(made) = own.iter().find(proves) {
                return Ok(Some(made.group));
            }
            if let Some(log) = self.db.read(move |db| recovered::log_of(db, &uri)).await? {
                return Ok(Some(log));
            }
        }
        let memberships = self.link.lock().memberships(&member.did);
        let mut logs = named
            .into_iter()
            .chain(memberships.iter().map(|it| it.group));
        Ok(logs.find(|&log| self.shown_owner(member, log, uri).is_some()))
    }

    fn shown_owner(&self, member: &Member, log: GroupId, uri: PostUri) -> Option<Did> {
        let shown = |view: &View| {
            let at = place_in(view, uri.post)?;
            Some(view.page(PageKey::timeline(at)).ok()?.wrapper(at)?.owner)
        };
        self.link.lock().view_for(log, &member.did).and_then(shown)
    }

    /// A post is found in `log`, unless its address names another owner than it has. An edit names only the post,
    /// and so would act on that one.
    async fn owned(
        &self,
        member: &Member,
        log: GroupId,
        uri: PostUri,
    ) -> Result<Sought<GroupId>, Error> {
        let own = self.db.read(move |db| edits::get(db, uri.post)).await?;
        let own = own.map(|it| it.author).filter(|it| *it == member.did);
        let mut owner = own.or_else(|| self.shown_owner(member, log, uri));
        if owner.is_none() {
            let found = timeout(CHECK_PATIENCE, self.find_post(member, log, uri.post)).await;
            owner = found.ok().and_then(Sought::found).map(|it| it.owner);
        }
        owner.map_or(Ok(()), |owner| check_address(uri, owner))?;
        Ok(Sought::Found(log))
    }
}

/// Asks each log until one has what is sought. One that is slow does not hold up another's answer.
async fn first<T, F: Future<Output = Sought<T>>>(
    logs: &BTreeSet<GroupId>,
    ask: impl Fn(GroupId) -> F,
) -> Sought<T> {
    let mut answers = FuturesUnordered::from_iter(logs.iter().copied().map(ask));
    let mut so_far = Sought::Absent;
    while let Some(answer) = answers.next().await {
        so_far = so_far.or(answer);
        if matches!(so_far, Sought::Found(_)) {
            break;
        }
    }
    so_far
}

/// Refuses an address whose post is that of another `owner`.
fn check_address(uri: PostUri, owner: Did) -> Result<(), Error> {
    match owner == uri.owner {
        true => Ok(()),
        false => Err(Error::NotFound(format!(
            "there is no post {uri}, since another member wrote the one with that id; check the address"
        ))),
    }
}
