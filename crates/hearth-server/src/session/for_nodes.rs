//! The sessions of other nodes.

use std::sync::Arc;

use axum::Router;
use hearth_core::wire::Hello;

use super::Session;
use crate::api::{Part, Service};
use crate::feed::Feeds;
use crate::read::{Caller, Origin, Reads};

/// What another node is served by, when it asks about a shard that it cannot answer for.
pub(crate) struct ForNodes(pub(crate) Arc<Reads>, pub(crate) Arc<Feeds>);

impl Service for ForNodes {
    fn hello(&self) -> Hello {
        self.0.hello(0)
    }

    fn parts(&self) -> Vec<Box<dyn Part>> {
        let caller = Caller::new(self.0.clone(), Origin::Node);
        vec![Box::new(Session::new(caller.into(), self.1.clone()))]
    }

    fn routes(&self) -> Router {
        Router::new()
    }
}
