//! Who may use the admin port.

use std::fs;

use hearth_core::Hash;
use hearth_server::Tls;
use hearth_server::ops::admin::AdminArgs;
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

#[tokio::test]
async fn a_node_that_has_no_catalog_yet_names_the_nodes_that_it_did_not_reach() {
    let mut cluster = Cluster::write(3, |_| {});
    cluster.start_node(1);
    let heard = cluster.admin_client(1).post::<Value>("/moved", &());
    assert_eq!(heard.unwrap()["unreached"], serde_json::json!([2, 3]));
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

#[tokio::test]
async fn the_view_token_opens_only_the_page_the_status_and_the_metrics() {
    let cluster = Cluster::start(1).await;
    let config = &cluster.configs[&1];
    let admin = fs::read_to_string(config.credentials.join("admin.token")).unwrap();
    let admin = admin.trim();
    let view = Hash::of(&[b"hearth.view-token.1\0", admin.as_bytes()]).to_string();
    let status = async |path: &str, host: &str, token: &str| {
        let socket = tokio::net::TcpStream::connect(config.admin_listen).await;
        let (mut socket, mut reply) = (socket.unwrap(), String::new());
        let head = match token {
            "" => format!("Host: {host}"),
            _ => format!("Host: {host}\r\nAuthorization: Bearer {token}"),
        };
        let request = format!("GET {path} HTTP/1.0\r\n{head}\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_to_string(&mut reply).await.unwrap();
        reply[9..12].to_owned()
    };
    let is_refused = async |path, host, token| status(path, host, token).await == "401";
    for path in ["/page", "/status", "/metrics"] {
        assert!(!is_refused(path, "one.example", &view).await, "{path}");
    }
    for path in ["/cluster", "/groups/any", "/orders/book"] {
        assert!(is_refused(path, "one.example", &view).await, "{path}");
        assert!(is_refused(path, "one.example", "").await, "{path}");
        assert!(!is_refused(path, "one.example", admin).await, "{path}");
    }
    assert_eq!(status("/cluster", "localhost", "").await, "200");
    assert!(is_refused("/orders/book", "localhost", "").await);
    assert!(is_refused("/cluster", "localhost", &view).await);
    assert!(is_refused("/cluster", "localhost", "wrong").await);
}
