//! A page of a search's results. The tab keeps only where the matches are, and their texts come from the view.

use hearth_core::{Hash, Seq};

use super::{Body, Group, Shown};
use crate::Error;
use crate::api::Coverage;
use crate::search::{Folding, Found, Query};
use crate::views::Visit;

/// Results shown.
pub(in crate::web) const FOUND: usize = 50;

pub(in crate::web) struct Results {
    /// Newest first.
    pub(in crate::web) posts: Vec<Shown>,
    /// How many more match, but cannot be fetched now.
    pub(in crate::web) unshown: usize,
    /// The entry before which the next page begins, if there is one.
    pub(in crate::web) next: Option<Seq>,
    pub(in crate::web) coverage: Coverage,
}

impl Group<'_> {
    /// The newest posts before an entry that match, or `None` while they are first being looked for.
    pub(in crate::web) async fn search(
        &self,
        query: &Query,
        before: Option<Seq>,
    ) -> Option<Result<Results, Error>> {
        let (app, group, asked) = (self.look.app, self.id, query.clone());
        let viewed = app
            .link
            .lock()
            .followed(group)
            .map_or(0, |it| it.upkeep.version());
        let version = viewed.wrapping_add(app.search.version(group) << 32);
        let words = Hash::of(&[self.look.place.q.as_bytes()]);
        let name = format!("search {group} {before:?} {words}");
        let found = self.look.fetch(name, version, async move |app, me| {
            let visit = Visit {
                member: &me,
                group,
                confirmed: true,
            };
            app.search.find(visit, &asked, before, FOUND).await
        });
        Some(match found? {
            Ok(found) => self.results(query, found).await,
            Err(error) => Err(error),
        })
    }

    async fn results(&self, query: &Query, found: Found) -> Result<Results, Error> {
        let places = || found.hits.iter().map(|it| it.at);
        let room = self.room_at(places()).min(found.hits.len());
        let mut posts = self.posts_at(places().take(room)).await?;
        let unavailable = posts
            .iter()
            .filter(|it| it.body == Body::Unavailable)
            .count();
        let unshown = if self.look.is_loading() {
            0
        } else {
            room - posts.len() + unavailable
        };
        let mut folding = Folding::default();
        posts.retain(|it| {
            let texts = it.post.texts().chain(it.text());
            it.text().is_some() && query.words.are_in(&folding.of(texts))
        });
        Ok(Results {
            posts,
            unshown,
            next: found.hits.get(room).map(|it| it.seq + 1).or(found.before),
            coverage: found.coverage,
        })
    }
}
