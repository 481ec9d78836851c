//! `hearth host`: a whole community on one machine, behind one HTTPS port.
//!
//! This process holds the port ([`proxy`]) and its certificate ([`acme`]), and runs a node and a personal server
//! as its [`child`]ren. Those are the ordinary programs on their ordinary folders, so every other command works on
//! them, and the node can be joined by others.
//!
//! ```text
//! home/            the personal server, where the owner and those who sign up live
//! node-1/          the node
//! authority/       the cluster's authority, which is not read here and may be moved away
//! acme/            the account and the certificates from each ACME authority
//! community.json   the owner and the first group, once both are there
//! ```

mod acme;
mod child;
mod community;
mod domain;
mod founded;
mod https;
mod node;
mod proxy;

use std::ffi::{OsStr, OsString};
use std::fs::{DirBuilder, File};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgGroup, Args};
use hearth_server::Tls;
use hearth_server::ops::PARENT_CHECKS;
use hearth_server::ops::cluster::Addresses;
use tokio::task::spawn_blocking;

use self::acme::Acme;
use self::child::Child;
pub(crate) use self::child::end_with_parent;
use self::community::Community;
use self::domain::Domain;
use self::node::Node;
pub(crate) use self::node::read_directives;
use self::proxy::{Certificates, Proxy};
use crate::process::stop_signal;

/// What `hearth host` takes.
#[derive(Args)]
#[command(group(ArgGroup::new("certificate").required(true).args(["acme", "tls_certificate"])))]
pub(crate) struct HostArgs {
    /// The name at which members reach this machine, such as chat.example.org. Add :PORT if that is not 443
    domain: Domain,
    /// Where all the data goes. A second run keeps it
    #[arg(long, value_name = "FOLDER")]
    dir: PathBuf,
    /// The first group's name [default: the domain]
    #[arg(long)]
    name: Option<String>,
    /// Get a certificate from Let's Encrypt, or from the ACME directory at URL, and renew it. This agrees to that
    /// authority's terms
    #[arg(long, value_name = "URL", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = acme::LETS_ENCRYPT)]
    acme: Option<hyper::Uri>,
    /// Trust only these certificates (PEM) for that directory, and not the system's
    #[arg(long, value_name = "FILE", conflicts_with = "tls_certificate")]
    acme_ca: Option<PathBuf>,
    /// Show this certificate chain (PEM) instead. SIGHUP reads it again
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// Its private key (PEM)
    #[arg(
        long,
        value_name = "FILE",
        requires = "tls_certificate",
        conflicts_with = "acme"
    )]
    tls_key: Option<PathBuf>,
    /// Where to take HTTPS [default: the domain's port on every address, or on loopback for localhost]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The node's addresses, which are remembered. Only PEER, for other nodes, may be off loopback. Add
    /// a fourth, HOST:PORT, if they must dial another [default: 127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702]
    #[arg(long, value_name = "CLIENT,PEER,ADMIN")]
    node: Option<Addresses>,
    /// Further options for `hearth home`
    #[arg(last = true, value_name = "HOME_OPTIONS")]
    home_options: Vec<OsString>,
}

/// Why a run has ended well.
#[derive(PartialEq)]
enum Ending {
    Stop,
    /// The operator has run `hearth cluster upgrade`.
    Upgrade,
}

impl HostArgs {
    /// `parser` is this program's own, by which the personal server's options are checked.
    pub(crate) fn run(self, parser: clap::Command) -> Result<()> {
        hearth_server::raise_descriptor_limit();
        let runtime = tokio::runtime::Runtime::new()?;
        let result = runtime.block_on(self.supervise(parser));
        runtime.shutdown_background();
        if result? == Ending::Upgrade {
            let program = child::installed_program();
            let error = Command::new(&program)
                .args(std::env::args_os().skip(1))
                .exec();
            return Err(error).with_context(|| format!("cannot restart as {}", program.display()));
        }
        Ok(())
    }

    /// Whatever can be refused is refused before anything is founded.
    async fn supervise(&self, parser: clap::Command) -> Result<Ending> {
        let (stop, folder) = (stop_signal()?, absolute(&self.dir)?);
        let (home_folder, certificates) = (folder.join("home"), Arc::new(Certificates::default()));
        let socket = home_folder.join("web.sock");
        ensure!(
            std::os::unix::net::SocketAddr::from_pathname(&socket).is_ok(),
            "{} is too long a path for a socket inside it; choose a shorter --dir",
            folder.display()
        );
        if let (Some(certificate), Some(key)) = (self.tls_certificate.clone(), self.tls_key.clone())
        {
            certificates.show(&Tls { certificate, key })?;
        }
        let acme = |url| Acme::new(url, self.acme_ca.as_deref(), &self.domain, &folder);
        let acme = self.acme.as_ref().map(acme).transpose()?;
        // An upgrade checks all that it can while the old program still has the folder and the ports.
        let only_checks = std::env::var_os(PARENT_CHECKS).is_some();
        let lock = (!only_checks).then(|| claim(&folder)).transpose();
        let _lock = lock.with_context(|| format!("cannot use {}", folder.display()))?;
        let known = Community::load(&folder)?;
        let node = Node::read(&folder, self.node.as_ref(), &self.domain, known.is_some())?;

        let mut home_command = child::command("home")?;
        home_command.arg("--home").arg(&home_folder);
        home_command.arg(format!("--server=ws://{}", node.config().listen));
        home_command.arg(format!("--web-origin={}", self.domain.url("https")));
        home_command.arg("--directives").arg(node.directives_file());
        home_command.args(&self.home_options);
        let words = [OsStr::new("hearth")].into_iter();
        (parser.try_get_matches_from(words.chain(home_command.as_std().get_args()))).map_err(
            |error| anyhow!("the personal server does not take the options after `--`: {error}"),
        )?;
        if only_checks {
            return Ok(Ending::Stop);
        }

        node.take_place(known.is_some()).await?;
        let listen = self.listen.unwrap_or_else(|| self.domain.listen());
        let proxy = Proxy::bind(listen, node.config(), socket, certificates.clone())?;
        let mut home = Child::new("the personal server", home_command);
        let mut server = Child::new("the node", node.command()?);

        let serve = async {
            home.start()?;
            let community = match known {
                Some(known) => {
                    node.lay_out(known.owner).await?;
                    server.start().map(|()| known)?
                }
                None => self.found(&folder, &node, &mut home, &mut server).await?,
            };
            founded::note(&folder);
            let welcome = async {
                certificates.until_shown().await;
                let (folder, node) = (folder.clone(), node.clone());
                spawn_blocking(move || community.welcome(&folder, &node)).await??;
                std::future::pending().await
            };
            let renew = async {
                match &acme {
                    Some(acme) => acme.keep_renewing(&certificates).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                () = home.keep_running() => Ok(Ending::Upgrade),
                () = server.keep_running() => Ok(Ending::Upgrade),
                never = proxy.serve() => match never {},
                never = renew => match never {},
                failure = welcome => failure,
            }
        };
        let result = tokio::select! {
            biased;
            () = stop => Ok(Ending::Stop),
            failure = serve => failure,
        };
        home.stop().await;
        server.stop().await;
        result
    }

    /// Makes the owner, the cluster and the first group. A run that was cut short is finished by the next.
    async fn found(
        &self,
        folder: &Path,
        node: &Node,
        home: &mut Child,
        server: &mut Child,
    ) -> Result<Community> {
        let path = folder.to_owned();
        let owner = spawn_blocking(move || community::make_owner(&path));
        let owner = home.beside(owner).await??;
        node.lay_out(owner).await?;
        server.start()?;
        let name = self
            .name
            .clone()
            .unwrap_or_else(|| self.domain.name.clone());
        let (path, node) = (folder.to_owned(), node.clone());
        let founding = spawn_blocking(move || Community::found(&path, &node, owner, name));
        home.beside(server.beside(founding)).await???
    }
}

fn claim(folder: &Path) -> Result<File> {
    (DirBuilder::new().recursive(true).mode(0o700)).create(folder)?;
    let lock = File::create(folder.join("host.lock"))?;
    let taken = |_| anyhow!("another `hearth host` is using it; stop that one, or choose another");
    lock.try_lock().map_err(taken)?;
    Ok(lock)
}
