//! What a server's surroundings may do to it: a broken log, signals, and core dumps.

use std::fs::{self, File};
use std::io::{Write, pipe};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use rustls::pki_types::CertificateDer;

use crate::harness::{Dev, HEARTH, eventually};

/// A process that ends with the test.
struct Started(Child);

impl Drop for Started {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

impl Started {
    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Dev {
    /// The commands of a node, a relay in front of it, and a personal server that uses only that
    /// relay. None of them is running.
    fn chain(&mut self) -> [Command; 3] {
        let node = self.process("node-1").address.clone();
        drop(self.add_relay("relay.toml", &node));
        let relay = self.reserve_port().to_string();
        let [node_start, home_start] = ["node-1", "home-a"].map(|name| {
            self.kill(name);
            let words = self.process(name).command.iter().skip(1);
            let mut start = Command::new(HEARTH);
            start.args(words.filter(|word| !word.starts_with("--server=")));
            if name == "home-a" {
                start.args(["--server", &relay]);
            }
            start
        });
        let relay_start = self.relay_command("relay.toml", &node, &relay);
        [node_start, relay_start, home_start]
    }

    fn post_through_chain(&self) {
        let (a, _) = self.members();
        eventually("it answers", || a.run(&["whoami"]).code == 0);
        a.post("Fireside", "still here");
    }
}

#[test]
fn no_server_stops_for_a_log_that_is_full_closed_or_unread_nor_for_a_hang_up() {
    let mut dev = Dev::start();
    let mut chain = dev.chain();
    let (_unread, mut blocked) = pipe().unwrap();
    fcntl_setfl(&blocked, OFlags::NONBLOCK).unwrap();
    while blocked.write(&[0; 512]).is_ok() {}
    fcntl_setfl(&blocked, OFlags::empty()).unwrap();
    let mut logs: Vec<OwnedFd> = vec![blocked.into(), pipe().unwrap().1.into()];
    if cfg!(target_os = "linux") {
        logs.push(File::create("/dev/full").unwrap().into());
    }
    for log in logs {
        let mut servers = chain.each_mut().map(|start| {
            start.env("HEARTH_LOG", "trace");
            start.stdout(log.try_clone().unwrap());
            Started(start.stderr(log.try_clone().unwrap()).spawn().unwrap())
        });
        dev.post_through_chain();
        servers.iter().for_each(|it| it.signal(Signal::HUP));
        dev.post_through_chain();
        servers.iter().for_each(|it| it.signal(Signal::TERM));
        for server in &mut servers {
            eventually("it stops", || server.0.try_wait().unwrap().is_some());
            assert!(server.0.wait().unwrap().success());
        }
    }
}

/// A system that pipes dumps ignores their limit, so the test lifts that.
#[cfg(target_os = "linux")]
#[test]
fn no_server_dumps_core_whatever_its_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let mut dev = Dev::start();
    let servers = dev.chain().map(|mut start| {
        start.stdout(dev.log("chain")).stderr(dev.log("chain"));
        Started(start.current_dir(dev.dir()).spawn().unwrap())
    });
    dev.post_through_chain();
    let maximum = getrlimit(Resource::Core).maximum;
    for mut server in servers {
        let current = Some(maximum.unwrap_or(u64::MAX).min(1 << 20));
        let limit = Rlimit { current, maximum };
        prlimit(Some(Pid::from_child(&server.0)), Resource::Core, limit).unwrap();
        server.signal(Signal::ABORT);
        let ended = server.0.wait().unwrap();
        assert!(ended.signal().is_some() && !ended.core_dumped());
    }
}

/// Writes a new `tls.pem` and `tls.key`, which are valid until the start of `year`.
fn certify(folder: &Path, year: i32) -> CertificateDer<'static> {
    let mut params = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    params.not_after = rcgen::date_time_ymd(year, 1, 1);
    let key = rcgen::KeyPair::generate().unwrap();
    let certificate = params.self_signed(&key).unwrap();
    fs::write(folder.join("tls.pem"), certificate.pem()).unwrap();
    fs::write(folder.join("tls.key"), key.serialize_pem()).unwrap();
    certificate.der().clone()
}

/// Whether a client that trusts only `certificate` can connect.
fn shows(address: &str, certificate: &CertificateDer<'static>) -> bool {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let name = "localhost".try_into().unwrap();
    let mut client = rustls::ClientConnection::new(Arc::new(config), name).unwrap();
    TcpStream::connect(address).is_ok_and(|mut tcp| client.complete_io(&mut tcp).is_ok())
}

#[test]
fn a_hang_up_takes_up_a_renewed_certificate_but_not_a_bad_one() {
    let mut dev = Dev::start();
    let [mut node, ..] = dev.chain();
    let addresses = [
        dev.process("node-1").address.clone(),
        dev.reserve_port().to_string(),
    ];
    let mut relay = dev.relay_command("relay.toml", &dev.process("node-2").address, &addresses[1]);
    let first = certify(dev.dir(), 3000);
    let servers = [(&mut node, "node"), (&mut relay, "relay")].map(|(start, name)| {
        start.args(["--tls-certificate=tls.pem", "--tls-key=tls.key"]);
        let log = File::create(dev.dir().join(format!("logs/tls-{name}.log"))).unwrap();
        start.stdout(dev.log(name));
        Started(start.current_dir(dev.dir()).stderr(log).spawn().unwrap())
    });
    let all_show = |certificate| addresses.iter().all(|it| shows(it, certificate));
    let hang_up = || servers.iter().for_each(|it| it.signal(Signal::HUP));
    eventually("they serve", || all_show(&first));

    let second = certify(dev.dir(), 3000);
    hang_up();
    eventually("they show the new one", || all_show(&second));
    let check = node.arg("--check");
    check.stdout(Stdio::piped()).stderr(Stdio::piped());
    assert!(check.output().unwrap().status.success());

    certify(dev.dir(), 2020);
    for complaint in ["expired at 2020-01-01", "cannot read the key"] {
        hang_up();
        eventually("they say why", || {
            dev.files_holding("logs", complaint).len() == 2
        });
        assert!(all_show(&second));
        let refused = check.output().unwrap();
        let said = String::from_utf8(refused.stderr).unwrap();
        assert!(
            !refused.status.success() && said.contains(complaint),
            "{said}"
        );
        fs::write(dev.dir().join("tls.key"), "").unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_personal_server_raises_its_limit_on_descriptors() {
    let mut dev = Dev::start();
    dev.kill("home-a");
    let limited = ["sh", "-c", "ulimit -Sn 100 && exec \"$@\"", "sh"].map(String::from);
    dev.run(
        "home-a",
        [&limited[..], &dev.process("home-a").command].concat(),
    );
    let pid = dev.pid("home-a").as_raw_nonzero();
    let limits = std::fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let line = limits
        .lines()
        .find_map(|it| it.strip_prefix("Max open files"));
    let mut limits = line.unwrap().split_whitespace();
    assert_eq!(limits.next(), limits.next());
}

#[test]
fn a_personal_server_with_open_tabs_stops_cleanly() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let slow_to_draw = "Some *words*, and https://example.org/a/post. ".repeat(85);
    (0..50).for_each(|_| drop(a.post(group, &slow_to_draw)));
    dev.kill("home-a");
    for _ in 0..6 {
        dev.restart("home-a");
        let (looked, has_looked) = std::sync::mpsc::channel();
        for _ in 0..16 {
            let (mut tab, looked, group) =
                (crate::harness::Tab::open(&a), looked.clone(), group.clone());
            // It ends with the server.
            std::thread::spawn(move || {
                for page in ["", "&page=search&q=post"].iter().cycle() {
                    tab.look(&format!("group={group}{page}"));
                    looked.send(()).ok();
                }
            });
        }
        assert_eq!(has_looked.iter().take(100).count(), 100);
        assert!(dev.terminate("home-a").success());
    }
    // Only a release build aborts on a task's panic.
    let log = std::fs::read_to_string(dev.dir().join("logs/home-a.log")).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}
