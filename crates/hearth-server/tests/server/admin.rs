//! Who may use the admin port.

use std::fs;

use hearth_server::Tls;
use hearth_server::admin::AdminArgs;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Cluster, http};

#[tokio::test]
async fn on_loopback_looking_is_free_and_acting_takes_the_token() {
    let cluster = Cluster::start(1).await;
    let config = &cluster.configs[&1];
    for path in ["/health", "/ready", "/status"] {
        assert_eq!(http(config.admin_listen, "GET", path, "").await.0, 200);
    }
    assert_eq!(http(config.admin_listen, "POST", "/epoch", "").await.0, 401);

    let socket = tokio::net::TcpStream::connect(config.admin_listen).await;
    let (mut socket, mut reply) = (socket.unwrap(), String::new());
    let under_another_name = b"GET /status HTTP/1.0\r\nHost: pages.example\r\n\r\n";
    socket.write_all(under_another_name).await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    assert_eq!(&reply[9..12], "401");

    let wrong = cluster.folder.path().join("wrong.token");
    fs::write(&wrong, "a".repeat(64)).unwrap();
    let args = AdminArgs {
        admin: Some(config.admin_listen.into()),
        token_file: Some(wrong),
        ..AdminArgs::default()
    };
    let refusal = args.client().unwrap().post::<Value>("/epoch", &());
    assert!(refusal.unwrap_err().to_string().contains("not this node's"));
    assert_eq!(cluster.admin(1, "/status").await["epoch"], 1);
}

#[test]
fn off_loopback_even_looking_takes_tls_and_the_token() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| {
        fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name)
    };
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let tls = Tls {
        certificate: write("certificate.pem", made.cert.pem()),
        key: write("key.pem", made.signing_key.serialize_pem()),
    };
    let mut cluster = Cluster::write(1, |layout| {
        layout.config.tls = Some(tls.clone());
        layout.nodes[0].admin.set_ip([0, 0, 0, 0].into());
    });
    cluster.start_node(1);
    let config = &cluster.configs[&1];
    let status = |scheme: &str, token_file, admin_ca| {
        let url = format!("{scheme}://127.0.0.1:{}", config.admin_listen.port());
        let args = AdminArgs {
            config: None,
            admin: url.parse().ok(),
            token_file: Some(token_file),
            admin_ca,
        };
        args.client().unwrap().get::<Value>("/status")
    };
    let (token, trusted) = (
        || config.credentials.join("admin.token"),
        || Some(tls.certificate.clone()),
    );
    assert_eq!(status("https", token(), trusted()).unwrap()["node"], 1);
    assert!(status("http", token(), None).is_err());
    assert!(status("https", token(), None).is_err());
    let refusal = status("https", write("wrong", "a".repeat(64)), trusted());
    assert!(refusal.unwrap_err().to_string().contains("not this node's"));
}

/// The load tool reads it with no token.
#[tokio::test]
#[should_panic = "known issue"]
async fn the_overview_of_the_cluster_needs_the_token_on_loopback_too() {
    let cluster = Cluster::start(1).await;
    let overview = cluster.admin(1, "/cluster").await;
    assert!(overview["nodes"].is_null(), "known issue: it is answered");
}
