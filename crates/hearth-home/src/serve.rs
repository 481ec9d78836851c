//! `hearth home`: starting and stopping the server.

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::serve::ListenerExt;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use hearth_client::{Address, Network};
use hearth_core::{Hash, PublicKey};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::driver::{DirectiveFile, ReadDirectives};
use crate::folder::{Contact, Folder};
use crate::home::Home;
use crate::keys::KeyFiles;
use crate::link::Link;
use crate::peers::PeerArgs;
use crate::reach::Reach;
use crate::search::Room;
use crate::store::settings::{self, Host};
use crate::store::{Database, groups};
use crate::web::{self, App, Origin, Site, Way};
use crate::{backup, monitoring, routes};

/// Requests share one connection and one database, so more threads would only wait.
const THREADS: usize = 4;

/// What `hearth home` takes.
#[derive(Debug, clap::Args)]
pub struct HomeArgs {
    /// A node or relay of your groups' host, such as wss://example.org. Give several to fail over.
    /// They are remembered
    #[arg(long = "server", value_name = "ADDRESS")]
    servers: Vec<Address>,
    /// The key that the host must present. It cannot change once you have groups there
    /// [default: the first one seen]
    #[arg(long, value_name = "KEY")]
    host_key: Option<PublicKey>,
    /// Trust only these certificates (PEM), and not the system's. They are remembered
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Trust the system's certificates again
    #[arg(long, conflicts_with = "ca")]
    system_ca: bool,
    /// Where the web app and the local API listen; it must be a loopback address. Port 0 is the
    /// one of last time if that is free, or else any
    #[arg(long, default_value = "127.0.0.1:0", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address at which a proxy of yours offers the web app, such as https://me.example.org
    #[arg(long, value_name = "URL")]
    web_origin: Option<Origin>,
    /// The Unix socket that the proxy forwards to [default: web.sock, in the server's folder]
    #[arg(long, value_name = "FILE", requires = "web_origin")]
    proxy_socket: Option<PathBuf>,
    /// How much disk the search indexes of all groups may take. With 0, a search covers only the
    /// posts that are held anyway
    #[arg(long, default_value_t = 1024, value_name = "MIB")]
    search_quota: u16,
    /// How many pages a view keeps that nobody has lately asked for. Tests make it small
    #[arg(long, hide = true, value_name = "N")]
    view_pages: Option<usize>,
    /// The file in which a node keeps the directives that bind this server too. `hearth host` gives it, and it
    /// is remembered
    #[arg(long, hide = true, value_name = "FILE")]
    directives: Option<PathBuf>,
    #[command(flatten)]
    peers: PeerArgs,
}

impl HomeArgs {
    /// Runs the personal server in `path`, until it is told to stop. The process must end then.
    pub fn run(self, path: &Path, read: ReadDirectives) -> Result<()> {
        ensure!(
            self.listen.ip().is_loopback(),
            "the local API has no TLS, so it cannot listen on {}; use a loopback address",
            self.listen
        );
        let folder = Folder::at(path);
        let cannot = || format!("cannot use the folder {}", path.display());
        let lock = folder.claim().with_context(cannot)?;
        if let Err(error) = backup::erase_draft(&folder.draft()) {
            tracing::error!("could not erase what a backup has left: {error}");
        }
        let db = Database::open(&folder.database()).with_context(cannot)?;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(THREADS).enable_all().build()?;
        let served = runtime.block_on(self.serve(&folder, db.clone(), read));
        runtime.block_on(db.halt());
        // A task that is rendering a page outlives a runtime's shutdown, and its next timer would panic.
        // So the tasks, and the claim on the folder, end with the process.
        std::mem::forget((runtime, lock));
        served
    }

    #[expect(clippy::indexing_slicing, reason = "there is a listener")]
    async fn serve(self, folder: &Folder, db: Database, read: ReadDirectives) -> Result<()> {
        let mut directives = DirectiveFile::find(&db, self.directives.as_deref(), read).await?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let listening = web::listen(self.listen, folder.last_contact()).await;
        let (mut listeners, browser_port) = listening.with_context(|| {
            format!("cannot listen on {}; choose another --listen", self.listen)
        })?;
        let address = listeners[0].local_addr()?;
        let mut proxy = None;
        if self.web_origin.is_some() {
            let path = self.proxy_socket.clone().unwrap_or(folder.proxy_socket());
            let cannot = || {
                format!(
                    "cannot listen on {}; choose another --proxy-socket",
                    path.display()
                )
            };
            proxy = Some(web::listen_for_proxy(&path).await.with_context(cannot)?);
        }
        let token = Hash(rand::random()).to_string();
        let announced = folder.announce(&Contact {
            address,
            token: token.clone(),
            browser_port: Some(browser_port),
        })?;

        let remembered = db.read(settings::host).await?;
        let mut new_servers = self.servers.clone();
        new_servers.retain(|it| !remembered.servers.contains(&it.to_string()));
        let host = self.host(&db, remembered).await?;
        let network = host.network()?;
        let (door, endpoint) = self.peers.listen().await?.unzip();
        let entrance = web::entrance().await.filter(|_| self.web_origin.is_none());
        let entrance_address = entrance.as_ref().map(TcpListener::local_addr).transpose()?;
        let site = Site::new(address, browser_port, entrance_address, self.web_origin);
        listeners.extend(entrance);
        let mut link = Link::new(host, network, self.peers.quota());
        link.view_room.pages = self.view_pages.unwrap_or(link.view_room.pages);
        let reach = Reach {
            endpoint,
            page_origin: site.page_origin().into(),
            fence: self.peers.fence(),
        };
        let index_room = Room {
            folder: folder.search(),
            size_bytes: u64::from(self.search_quota) << 20,
        };
        let home = Home::open(db, KeyFiles(folder.keys()), link, reach, index_room).await?;
        if let Some(file) = &mut directives {
            let obeyed = home.driver.obey(file).await;
            obeyed.context("cannot carry out the operator's directives")?;
        }
        let app = Arc::new(App {
            home,
            site,
            folder: folder.clone(),
        });
        tokio::spawn(app.driver.clone().check_addresses(new_servers));
        let methods = routes::router(app.clone(), token);
        let routes = |way| {
            web::around(
                app.clone(),
                methods.clone(),
                monitoring::router(app.clone(), way),
                way,
            )
        };
        let ports = listeners.into_iter().map(|listener| {
            let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
            axum::serve(listener, routes(Way::Port))
                .into_future()
                .boxed()
        });
        let proxy = proxy.map(|it| axum::serve(it, routes(Way::Proxy)).into_future().boxed());
        let mut api = pin!(try_join_all(ports.chain(proxy)));
        // Output that is full, closed or unread must not stop the server.
        std::thread::spawn(move || {
            let hint = "`hearth web` prints a link to its web app";
            let ready = format!("ready: the personal server's API is at http://{address}");
            writeln!(stdout(), "{ready}\n{hint}")
        });
        tokio::select! {
            served = &mut api => drop(served?),
            ended = tokio::spawn(app.driver.clone().run_link()) => ended?,
            ended = tokio::spawn(app.driver.clone().keep_saving()) => ended?,
            ended = tokio::spawn(app.driver.clone().keep_obeying(directives)) => ended?,
            ended = tokio::spawn(app.driver.clone().keep_running_errands()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_attesting()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_proving()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_asking_again()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_heeding_summons()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_witnessing()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_vigil()) => ended?,
            ended = tokio::spawn(app.driver.clone().keep_checking_devices()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_returning()) => ended?,
            ended = tokio::spawn(app.returner.clone().keep_reviewing_waits()) => ended?,
            ended = tokio::spawn(app.views.clone().keep_knocking()) => ended?,
            ended = tokio::spawn(app.views.clone().keep_opening_channels()) => ended?,
            ended = tokio::spawn(app.owning.clone().keep_sweeping()) => ended?,
            ended = tokio::spawn(app.owning.clone().keep_catching_up()) => ended?,
            ended = tokio::spawn(app.owning.clone().keep_undoing()) => ended?,
            ended = tokio::spawn(app.owning.clone().keep_releasing_textless()) => ended?,
            ended = tokio::spawn(app.owning.clone().keep_spreading_revocations()) => ended?,
            ended = tokio::spawn(app.writes.clone().keep_warming()) => ended?,
            ended = tokio::spawn(app.writes.clone().keep_confirming()) => ended?,
            ended = tokio::spawn(app.writes.clone().keep_offering()) => ended?,
            ended = tokio::spawn(app.writes.clone().keep_checking_guesses()) => ended?,
            ended = tokio::spawn(app.writes.clone().keep_merging()) => ended?,
            ended = tokio::spawn(app.clone().keep_notifying()) => ended?,
            ended = tokio::spawn(app.peers.clone().keep_syncing()) => ended?,
            ended = tokio::spawn(app.peers.clone().keep_answering(door)) => ended?,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        // The port is held until nobody is told to use it.
        drop(announced);
        let saved = app.driver.save(true).await;
        app.search.finish().await;
        Ok(saved?)
    }

    /// What was remembered of the host, changed by what was given.
    async fn host(&self, db: &Database, remembered: Host) -> Result<Host> {
        let mut host = remembered.clone();
        host.key = self.host_key.or(host.key);
        if let Some(old) = remembered.key.filter(|old| Some(*old) != host.key) {
            ensure!(
                !db.read(groups::any_known).await?,
                "this personal server's groups are on the host with the key {old}, and --host-key \
                 names another; leave that option out, or give the other host a folder of its own \
                 with --home"
            );
            (host.serial, host.epoch, host.skew_ms) = (0, None, 0);
            (host.vetting, host.provisional) = Default::default();
        }
        if !self.servers.is_empty() {
            host.servers = self.servers.iter().map(Address::to_string).collect();
            host.is_fenced = false;
        }
        host.roots.take_if(|_| self.system_ca);
        if let Some(path) = &self.ca {
            let cannot = || format!("cannot read certificates from {}", path.display());
            host.roots = Some(certificates_in(path).with_context(cannot)?);
        }
        // What was learned through other servers may lead to a cluster that a restore has replaced.
        if (&host.servers, host.key) != (&remembered.servers, remembered.key) {
            host.learned.clear();
        }
        if host != remembered {
            let host = host.clone();
            db.write_urgently(move |db| settings::set_host(db, &host))
                .await?;
        }
        host.fence = self.peers.fence();
        Ok(host)
    }
}

fn certificates_in(path: &Path) -> Result<String> {
    let pem = std::fs::read_to_string(path)?;
    // It is stored, and given to the servers that pair with this one.
    ensure!(
        !pem.contains("PRIVATE KEY"),
        "it holds a private key; give the certificates alone"
    );
    Network::new(Vec::new()).with_roots(pem.as_bytes())?;
    Ok(pem)
}
