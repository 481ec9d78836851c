//! Hearth's client: the connection, the outbox, and views of groups.
//!
//! All the logic is in [`Client`], which has no socket and no clock, so a simulation runs the same
//! code as a personal server. [`Connection`] gives it both, on tokio. Durability is the caller's:
//! it stores an edit between [`Client::draft`] and [`Client::push`], and a view with [`View::save`].
//!
//! This joins an open group, posts to its first channel, and then shows the newest posts:
//!
//! ```no_run
//! use hearth_client::{Config, Connection, Event, Following, Network, Writing};
//! use hearth_core::{Action, Blob, Content, Device, GroupId, Record, Salt};
//!
//! # async fn example(me: Device, group: GroupId, now_us: u64) -> Result<(), hearth_core::Invalid> {
//! let network = Network::new(vec!["ws://127.0.0.1:7700".parse()?]);
//! let mut connection = Connection::new(network, Config::default());
//! connection.client().connect();
//! connection.client().follow(group, Following::default());
//! while !matches!(connection.next().await, Event::Fresh { .. }) {}
//!
//! let client = connection.client();
//! let core = client.view(group).and_then(|view| view.core());
//! let channel = core.expect("a fresh view has the core").channels[0].id;
//! let body = Blob::of(&Record::post("hello".into(), Salt(rand::random())));
//! let (content, parent) = (Content::of(&body), None);
//! let mut post = Writing::new(Action::Post { channel, content, parent }, now_us);
//! post.body = Some(body);
//! client.write(&me, Some(group), Writing::new(Action::Join { invitation: None }, now_us))?;
//! client.write(&me, Some(group), post)?;
//! while connection.client().pending() > 0 {
//!     if let Event::Answers { answers, .. } = connection.next().await {
//!         println!("{answers:?}");
//!     }
//! }
//!
//! connection.client().sync(group);
//! while !matches!(connection.next().await, Event::Current { .. }) {}
//! loop {
//!     match connection.client().posts(group, 0, None, 50) {
//!         Some(window) if window.settled => break println!("{:?}", window.posts),
//!         _ => drop(connection.next().await),
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! `examples/greeter.rs` is a whole program: a bot that follows a group and answers newcomers.
//!
//! A panic ends a personal server, so no code may index or unwrap without saying why that cannot fail.

#![cfg_attr(
    not(test),
    deny(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::panic,
        clippy::string_slice,
        clippy::unreachable,
        clippy::unwrap_used
    )
)]

mod client;
mod config;
pub mod counts;
mod event;
mod follow;
pub mod home;
mod link;
mod net;
mod outbox;
pub mod peer;
pub mod replay;
mod session;
mod signers;
pub mod silence;
mod uplink;
mod view;

pub use self::client::Client;
pub use self::config::Config;
pub use self::event::{Applied, Event, Hints, Reload};
pub use self::follow::{Following, Start, Status, Unattended, Window};
pub use self::link::{Output, Socket};
pub use self::net::{
    Address, Connection, Dial, Network, Patience, Probation, Stream, SystemRoots, Tcp, Vetting,
    Watched, WebSocket, addresses_at, addresses_of, certificates_in, connect, first_to_answer,
    now_ms, tls_provider,
};
pub use self::outbox::{FAILED_GUARDS, Queued, UNGUARDED, Writing};
pub use self::signers::{GRACE_MS, Grace};
pub use self::view::{Changes, Directives, PagePool, Unheld, View};
