//! Certificates from Debian's `pebble`, a small ACME authority that each test runs on loopback.

use std::fs;
use std::process::Command;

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
