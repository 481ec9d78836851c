//! One view for all the readers who jump at about the same time.
//!
//! Readers fall behind together, and mostly when the nodes are full. So a relay asks in its own name, once for each list
//! of channels, and that call stands in no line that a storm fills.
//!
//! Safety: a round leaves after each of its readers asked, and nothing of it is kept for the next. So a node's door has
//! judged its bodies as it would have for each of them. Their access is judged here, as of the view's own number or later.

use std::cmp::Reverse;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::join_all;
use hearth_client::count;
use hearth_core::wire::call::{GetView, Method};
use hearth_core::wire::{Pass, Problem, Reply};
use tokio::time::timeout;

use crate::door::{Cleared, JointView};
use crate::feed::{Feed, REACH_WAIT};
use crate::pass::Asker;
use crate::read::{Caller, Reads, Rounds};
use crate::turns::Line;

/// The pause between rounds.
const REST: Duration = Duration::from_millis(500);
/// The most views in one round. Whoever wants a rarer one asks by themselves.
const VIEWS: usize = 16;

pub(super) type Jumps = Rounds<Arc<Views>, GetView>;

type Views = HashMap<GetView, Result<JointView, Problem>>;

impl Feed {
    /// The reply to a reader's [jump](GetView::is_jump), unless they must ask by themselves.
    pub(super) async fn jump(
        self: &Arc<Self>,
        caller: &Caller,
        pass: Option<&Pass>,
        get: &GetView,
    ) -> Option<Result<Cleared<Reply>, Problem>> {
        self.let_in_again(caller, pass, ready(())).await?;
        let reads = caller.reads.clone();
        let round = move |wanted| views_for(reads.clone(), wanted);
        let views = (self.mirror.jumps.join_with(Some(get.clone()), round)).await?;
        let view = match views.get(get)? {
            Ok(view) => view,
            // Each would otherwise become a call of its own, just when the node is short of time.
            Err(problem) => return problem.is_outage().then(|| Err(problem.clone())),
        };
        self.is_of(view.epoch()).then_some(())?;
        timeout(REACH_WAIT, self.reach(view.seq())).await.ok()?;
        let reply = view.share(self.admit_again(caller, pass)?)?;
        count!("mirrored.views");
        Some(Ok(reply))
    }
}

/// Asks for the views that most readers want.
async fn views_for(reads: Arc<Reads>, wanted: Vec<GetView>) -> (Option<Arc<Views>>, Duration) {
    let mut readers = HashMap::<_, usize>::default();
    (wanted.into_iter()).for_each(|get| *readers.entry(get).or_default() += 1);
    let mut wanted = Vec::from_iter(readers);
    wanted.sort_unstable_by_key(|it| Reverse(it.1));
    let ask = async |(get, _): (GetView, _)| {
        let (call, asked) = (get.clone().into_call(), Instant::now());
        let reply = reads.source.call(call, &Asker::Operator, Line::Feeds).await;
        (get, reply.and_then(|it| JointView::new(asked, it)))
    };
    let views = join_all(wanted.into_iter().take(VIEWS).map(ask)).await;
    (Some(Arc::new(Views::from_iter(views))), REST)
}
