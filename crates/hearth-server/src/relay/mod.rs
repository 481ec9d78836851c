//! A relay: the read path of a node, with no replicas and no disk.
//!
//! It follows each group once upstream, however many of its own readers do, and merges their
//! probes. It holds no signing key, so readers check the host's frames just as they would without
//! it. Calls and submissions are passed on.

mod credentials;
mod forward;
mod lookout;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::Router;
use hearth_client::{Address, Network};
use hearth_core::wire::{Approach, Hello};
use tokio::runtime::Runtime;

pub use self::credentials::RelayCredentials;
use self::forward::Forwarder;
use self::lookout::Lookout;
use crate::Tls;
use crate::api::{Limits, Listener, Part, Service};
use crate::feed::{Feeds, SendThreads};
use crate::read::{Caller, Origin, Reads, Source};
use crate::session::{KeyWatch, Session, UnservedWatch, xrpc};
use crate::spare::Spare;
use crate::upstream::{Routes, Upstream};

/// The backlog edits that a client may send before the node behind the relay has said how many.
const FIRST_CREDIT: u32 = 64;

/// A relay's settings.
pub struct RelayConfig {
    /// What lets it in upstream.
    pub credentials: RelayCredentials,
    /// Nodes or other relays, in the order to try them.
    pub upstreams: Network,
    /// Where clients connect.
    pub listen: SocketAddr,
    /// The certificate for clients.
    pub tls: Option<Tls>,
    /// Whether a proxy ends clients' TLS, so that `listen` may be plain on any address.
    pub behind_proxy: bool,
    /// The URLs at which proxies end clients' TLS for this relay.
    pub proxy_urls: Vec<String>,
    /// What clients may take.
    pub limits: Limits,
}

/// A running relay, on threads of its own. Dropping it stops it.
pub struct Relay {
    address: SocketAddr,
    runtime: Option<Runtime>,
    send_threads: SendThreads,
}

impl Relay {
    /// Starts listening. It needs no upstream to be up yet.
    pub fn start(config: RelayConfig) -> Result<Self> {
        ensure!(
            config.listen.ip().is_loopback() || config.tls.is_some() || config.behind_proxy,
            "other machines can reach {}, so it needs TLS; give --tls-certificate and --tls-key, \
             or --behind-proxy if a proxy ends TLS",
            config.listen
        );
        config.limits.check()?;
        let (network, passes) = (&config.upstreams, config.credentials.passes());
        ensure!(!network.servers().is_empty(), "a relay needs an upstream");
        let upstream =
            |it: Address| Upstream::new(it.to_string(), it, network.clone(), passes.clone());
        let routes = Routes::new(network.servers().iter().cloned().map(upstream).collect());

        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let mut relay = Self {
            address: config.listen,
            runtime: None,
            send_threads: SendThreads::start()?,
        };
        let runtime = builder.thread_name("relay").enable_all().build()?;
        let runtime = relay.runtime.insert(runtime).handle().clone();
        let _entered = runtime.enter();
        let lookout = Lookout::start(passes.host(), routes.clone());
        let reads = Reads::new(
            passes,
            Source::Relay(routes.clone()),
            relay.send_threads.handle().clone(),
        );
        // Nearly every client of a relay is in a crowd, so its socket is watched where it is written.
        let clients = relay.send_threads.handle().clone();
        let _entered = clients.enter();
        let mut listener = Listener::bind(
            config.listen,
            config.tls.as_ref(),
            &config.limits,
            config.behind_proxy,
        )?;
        listener.name_proxies(&config.proxy_urls, config.behind_proxy)?;
        listener.spare = Some(Spare::start());
        relay.address = listener.address()?;
        clients.spawn(listener.serve(Arc::new(Front {
            reads,
            feeds: Arc::default(),
            routes,
            lookout,
        })));
        Ok(relay)
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// What a relay's clients are served by.
struct Front {
    reads: Arc<Reads>,
    feeds: Arc<Feeds>,
    routes: Arc<Routes>,
    lookout: Arc<Lookout>,
}

impl Service for Front {
    fn hello(&self) -> Hello {
        Hello {
            epoch: self.reads.epoch().get(),
            ..self.reads.hello(FIRST_CREDIT)
        }
    }

    fn identify(&self, hello: &mut Hello, approach: Approach) {
        self.reads.passes.identify(hello, approach);
    }

    fn parts(&self) -> Vec<Box<dyn Part>> {
        let caller = Arc::new(Caller::new(self.reads.clone(), Origin::Client));
        let forwarder = Forwarder::new(caller.clone(), self.routes.clone());
        vec![
            self.reads.epoch().part(),
            Box::new(KeyWatch::new(self.reads.clone())),
            Box::new(forwarder),
            // It is shown no submission: the word on those comes through the forwarder.
            Box::new(UnservedWatch::new(self.reads.clone())),
            Box::new(Session::new(caller, self.feeds.clone())),
            Box::new(self.lookout.clone()),
        ]
    }

    fn routes(&self) -> Router {
        xrpc::routes(self.reads.clone()).merge(forward::routes(self.routes.clone()))
    }
}
