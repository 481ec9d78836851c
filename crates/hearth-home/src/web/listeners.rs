//! Holding every address that a browser may dial for this server.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;

use tokio::net::{TcpListener, UnixListener, UnixStream};

use crate::folder::Contact;

/// What a name under `localhost` stands for. A browser may try either.
const LOCALHOST: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::LOCALHOST),
    IpAddr::V6(Ipv6Addr::LOCALHOST),
];
/// How many ports are tried, if any will do.
const TRIES: usize = 8;

/// Listens at `wanted`, which comes first, and on a port of `localhost`, which is also returned.
/// That is the same port, unless `wanted` is another address: servers on those may share one.
#[expect(clippy::indexing_slicing, reason = "there is a listener")]
pub(crate) async fn listen(
    wanted: SocketAddr,
    last: Option<Contact>,
) -> io::Result<(Vec<TcpListener>, u16)> {
    let mut listeners = listen_again(wanted, last.as_ref().map(|it| it.address.port())).await?;
    if !LOCALHOST.contains(&wanted.ip()) {
        let any = (LOCALHOST[0], 0).into();
        listeners.extend(listen_again(any, last.and_then(|it| it.browser_port)).await?);
    }
    let port = listeners[listeners.len() - 1].local_addr()?.port();
    Ok((listeners, port))
}

/// Any port means the `last` one if that is free, since an open page finds its server again only if
/// the port stays.
async fn listen_again(wanted: SocketAddr, last: Option<u16>) -> io::Result<Vec<TcpListener>> {
    if wanted.port() == 0 {
        for port in last.into_iter().chain([0; TRIES]) {
            if let Ok(listeners) = listen_at((wanted.ip(), port).into()).await {
                return Ok(listeners);
            }
        }
    }
    listen_at(wanted).await
}

/// One address of `localhost` is held only together with the other.
#[expect(clippy::indexing_slicing, reason = "there is a listener")]
async fn listen_at(address: SocketAddr) -> io::Result<Vec<TcpListener>> {
    let mut listeners = vec![TcpListener::bind(address).await?];
    let port = listeners[0].local_addr()?.port();
    let is_twin = |ip: &IpAddr| *ip != address.ip() && LOCALHOST.contains(&address.ip());
    for ip in LOCALHOST.into_iter().filter(is_twin) {
        match TcpListener::bind((ip, port)).await {
            Ok(listener) => listeners.push(listener),
            Err(error) if error.kind() == ErrorKind::AddrInUse => return Err(error),
            // The machine has no such address, so nobody else can listen there.
            Err(_) => {}
        }
    }
    Ok(listeners)
}

/// Listens on a loopback address and a port that nobody could foresee, if the system has more than
/// one such address. Sign-in links lead there, since only browsers are sure to know a run's name.
pub(crate) async fn entrance() -> Option<TcpListener> {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    TcpListener::bind((Ipv4Addr::new(127, b, c, d), 0))
        .await
        .ok()
}

/// Listens on a Unix socket whose name strangers cannot take while the server is stopped. As with a
/// port, whoever can reach it may connect.
pub(crate) async fn listen_for_proxy(path: &Path) -> io::Result<UnixListener> {
    let whole = std::path::absolute(path)?;
    for (height, folder) in whole.ancestors().skip(1).enumerate() {
        let mode = fs::metadata(folder)?.permissions().mode();
        // In a sticky folder, others can add names, but not replace the folder below.
        if mode & 0o002 != 0 && (height == 0 || mode & 0o1000 == 0) {
            let folder = folder.display();
            return Err(io::Error::other(format!("anyone can write in {folder}")));
        }
    }
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    if is_socket && UnixStream::connect(path).await.is_err() {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    Ok(listener)
}
