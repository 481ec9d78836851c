//! Certificates from Debian's `pebble`, a small ACME authority that each test runs on loopback.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::json;

use super::{Community, GROUP};
use crate::harness::{eventually, skip, trusting};

const NEW: &str = "has a new certificate";

/// A community that is to ask an authority of its own. That checks the domain at the community's port
/// if `is_reached`, and gives certificates that last `life_s` seconds.
fn with_authority(is_reached: bool, life_s: u32) -> Option<Community> {
    if Command::new("pebble").arg("-h").output().is_err() {
        skip("it needs pebble");
        return None;
    }
    let mut community = Community::new();
    let [directory, management, unused] = [(); 3].map(|()| community.dev.reserve_port());
    let settings = json!({"pebble": {
        "listenAddress": directory,
        "managementListenAddress": management,
        "certificate": community.path("chain.pem"),
        "privateKey": community.path("key.pem"),
        "httpPort": unused.port(),
        "tlsPort": if is_reached { community.port } else { unused.port() },
        "certificateValidityPeriod": life_s,
    }});
    fs::write(community.path("pebble.json"), settings.to_string()).unwrap();
    community.certificate = vec![
        format!("--acme=https://localhost:{}/dir", directory.port()),
        format!("--acme-ca={}", community.path("chain.pem").display()),
    ];
    community.start_authority();
    Some(community)
}

impl Community {
    /// Each run of the authority has a new root, which browsers then trust, and knows no account.
    fn start_authority(&mut self) {
        let path = self.path("pebble.json");
        let settings: serde_json::Value =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let mut pebble = Command::new("pebble");
        pebble.arg("-config").arg(path);
        // By default it dawdles, and refuses some good requests at random.
        pebble.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")]);
        self.dev.keep_running("pebble", &mut pebble);
        let agent = trusting(&fs::read_to_string(self.path("chain.pem")).unwrap());
        let fetch = |listener: &str, path: &str| {
            let address = settings["pebble"][listener].as_str().unwrap();
            let url = format!(
                "https://{}{path}",
                address.replace("127.0.0.1", "localhost")
            );
            agent
                .get(url)
                .call()
                .ok()?
                .into_body()
                .read_to_string()
                .ok()
        };
        let root =
            || fetch("listenAddress", "/dir").and(fetch("managementListenAddress", "/roots/0"));
        eventually("the authority answers", || root().is_some());
        self.trusted = root().unwrap();
    }
}

#[test]
fn a_certificate_is_fetched_once_and_is_shown_again_while_the_authority_is_away() {
    let Some(mut community) = with_authority(true, 90 * 24 * 3600) else {
        return;
    };
    community.start();
    let newcomer = community.newcomer("Birch");
    community.stop();
    community.dev.kill("pebble");
    community.start();
    newcomer.post(GROUP, "hello");
    assert!(!community.said().contains("certificate"));
}

#[test]
fn a_certificate_is_renewed_while_the_host_runs() {
    let Some(mut community) = with_authority(true, 9) else {
        return;
    };
    community.start();
    eventually("two renewals", || {
        community.said().matches(NEW).count() >= 3
    });
    eventually("one in date is shown", || {
        community.status_of("/") == Some(200)
    });
}

#[test]
fn a_damaged_certificate_and_an_account_that_the_authority_has_forgotten_are_replaced() {
    let Some(mut community) = with_authority(true, 90 * 24 * 3600) else {
        return;
    };
    community.start();
    community.stop();
    community.dev.kill("pebble");
    community.start_authority();
    let mut folders = fs::read_dir(community.path("community/acme")).unwrap();
    let file = folders
        .next()
        .unwrap()
        .unwrap()
        .path()
        .join("localhost.pem");
    fs::write(&file, &fs::read(&file).unwrap()[..400]).unwrap();
    community.start();
    assert_eq!(community.status_of("/"), Some(200));
}

#[test]
fn a_domain_that_leads_elsewhere_is_explained_and_a_later_run_prints_the_links() {
    let Some(mut community) = with_authority(false, 3600) else {
        return;
    };
    community.launch();
    community.until_said("The next try is in");
    assert!(community.said().contains("Failed to connect"));
    assert_eq!(community.link("/"), None);
    community.stop();

    community.make_certificate();
    community.certificate = community.tls_options();
    community.start();
    community.newcomer("Birch").post(GROUP, "hello");
}

#[test]
fn a_certificate_that_cannot_be_stored_is_shown_and_is_stored_later() {
    let Some(mut community) = with_authority(true, 90 * 24 * 3600) else {
        return;
    };
    community.start();
    community.stop();
    let mut folders = fs::read_dir(community.path("community/acme")).unwrap();
    let folder = folders.next().unwrap().unwrap().path();
    let file = folder.join("localhost.pem");
    fs::remove_file(&file).unwrap();
    fs::create_dir(&file).unwrap();
    community.start();
    assert_eq!(community.status_of("/"), Some(200));
    community.until_said("cannot store the certificate");

    community.dev.kill("pebble");
    fs::remove_dir(&file).unwrap();
    eventually("it is stored", || file.is_file());
    community.stop();
    community.start();
    assert_eq!(community.status_of("/"), Some(200));
}

/// Has the community ask an authority that tells every caller to come back in a day. Counts those.
fn with_busy_authority(community: &mut Community) -> Arc<AtomicUsize> {
    let chain = hearth_client::certificates_in(community.trusted.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_file(community.path("key.pem")).unwrap();
    let config = ServerConfig::builder_with_provider(hearth_client::tls_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_no_client_auth().with_single_cert(chain, key);
    let (config, calls) = (Arc::new(config.unwrap()), Arc::new(AtomicUsize::new(0)));
    let listener = TcpListener::bind(community.dev.reserve_port()).unwrap();
    let port = listener.local_addr().unwrap().port();
    community.certificate = vec![
        format!("--acme=https://localhost:{port}/dir"),
        format!("--acme-ca={}", community.path("chain.pem").display()),
    ];
    let counted = calls.clone();
    std::thread::spawn(move || {
        for tcp in listener.incoming().flatten() {
            let mut tls = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), tcp);
            let problem = r#"{"type": "urn:ietf:params:acme:error:rateLimited"}"#;
            let head = "HTTP/1.1 429 Too Many Requests\r\nretry-after: 86400\r\ncontent-length";
            if tls.read(&mut [0; 4096]).is_ok() {
                counted.fetch_add(1, Relaxed);
                write!(tls, "{head}: {}\r\n\r\n{problem}", problem.len()).ok();
                tls.flush().ok();
            }
        }
    });
    calls
}

#[test]
fn an_authority_that_asks_for_a_pause_gets_it_though_the_host_restarts() {
    let mut community = Community::new();
    let calls = with_busy_authority(&mut community);
    for _ in 0..2 {
        community.launch();
        community.until_said("The next try is in");
        community.stop();
        let said = community.said();
        let is_long = said.contains("try is in 1day") || said.contains("try is in 23h");
        assert!(is_long && !said.contains("443 of"), "{said}");
        assert_eq!(calls.load(Relaxed), 1);
    }
}
