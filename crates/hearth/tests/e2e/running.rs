//! Running nodes from day to day: settings, restarts, metrics and logs.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hearth_server::Config;
use hearth_server::ops::cluster::Layout;
use hearth_server::relay::RelayCredentials;
use serde_json::Value;

use crate::harness::{Dev, HEARTH, NODES, eventually};

/// Runs `hearth server --check`, and returns all that it printed.
fn check(file: &[u8], variables: &[(&str, &str)], flags: &[&str]) -> String {
    let folder = tempfile::tempdir().unwrap();
    let node = "127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702".parse();
    let written = Layout::new(vec![node.unwrap()]).write(folder.path());
    let config = written.unwrap().remove(0);
    fs::write(&config, file).unwrap();
    let mut command = Command::new(HEARTH);
    command.args(["server", "--check"]).args(flags);
    command.env("HEARTH_CONFIG", config);
    let output = command.envs(variables.iter().copied()).output().unwrap();
    assert_eq!(output.status.success(), output.stderr.is_empty());
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn settings_that_lead_to_no_credentials_fail_the_check() {
    let folder = tempfile::tempdir().unwrap();
    let config = folder.path().join("config.toml");
    fs::write(&config, "").unwrap();
    let mut command = Command::new(HEARTH);
    command.args(["server", "--check", "--config"]).arg(config);
    assert_eq!(command.output().unwrap().status.code(), Some(1));
}

#[test]
fn flags_go_before_variables_and_those_before_the_file() {
    let file = "\u{feff}log_mib = 1\r\nbody_cache_mib = 1\r\nlagging_log_mib = 1\r\n\
                anyone_may_found = true\r\nlisten = '0.0.0.0:1'\r\n";
    let variables = [
        ("HEARTH_BODY_CACHE_MIB", "2"),
        ("HEARTH_ATTACHMENT_CACHE_MIB", "2"),
        ("HEARTH_LAGGING_LOG_MIB", "2"),
        ("HEARTH_ANYONE_MAY_FOUND", "0"),
    ];
    let flags = ["--lagging-log-mib", "3", "--behind-proxy"];
    let printed = check(file.as_bytes(), &variables, &flags);
    for line in [
        "log_mib = 1",
        "body_cache_mib = 2",
        "attachment_cache_mib = 2",
        "lagging_log_mib = 3",
        "anyone_may_found = false",
    ] {
        assert!(printed.lines().any(|it| it == line), "{printed}");
    }
    assert!(check(file.as_bytes(), &[], &[]).contains("`listen` is 0.0.0.0:1"));
    assert!(check(b"log_mib = 'lots'", &[], &[]).contains("log_mib"));
    assert!(check(b"", &[("HEARTH_LOG_MIB", "lots")], &[]).contains("--log-mib"));
    let tls = b"tls = { certificate = 'lost.pem', key = 'key.pem' }";
    assert!(check(tls, &[], &[]).contains("cannot read the certificate"));
    assert!(check(b"\xff\xfea\0", &[], &[]).contains("UTF-8"));
}

#[test]
fn a_rolling_restart_loses_nothing_and_the_logs_hold_no_secret() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.found_with(&[&b]);
    let is_done = AtomicBool::new(false);
    let write = || {
        let texts = (0..2000).map(|number| format!("confidential {number}"));
        let texts = texts.take_while(|_| !is_done.load(Relaxed));
        Vec::from_iter(texts.inspect(|text| drop(b.post(group, text))))
    };
    let texts = std::thread::scope(|scope| {
        let writer = scope.spawn(write);
        for node in NODES {
            dev.stop(node);
            let verbose = ["env", "HEARTH_LOG=trace", "HEARTH_LOG_FORMAT=json"].map(Into::into);
            fs::remove_file(dev.dir().join(format!("logs/{node}.log"))).unwrap();
            dev.run(node, [&verbose[..], &dev.process(node).command].concat());
            dev.until_ready(node);
        }
        is_done.store(true, Relaxed);
        writer.join().unwrap()
    });
    assert!(texts.len() > NODES.len());
    eventually("each is there once", || a.texts(group) == texts);

    let metric = |node: &str, name: &str| {
        let metrics = dev.look(node, "/metrics").unwrap();
        let mut lines = metrics.lines();
        let value = lines.find_map(|line| line.strip_prefix(&format!("hearth_{name} ")));
        value.unwrap().parse::<u64>().unwrap()
    };
    let sum = |name| NODES.iter().map(|node| metric(node, name)).sum::<u64>();
    // No node is ready in the instant in which a shard is handed back to the last that was restarted.
    eventually("every lead is back", || {
        let overview = dev.look("node-1", "/cluster").unwrap_or_default();
        serde_json::from_str::<serde_json::Value>(&overview).is_ok_and(|it| it["atRest"] == true)
    });
    let before = sum("live_wait_seconds_count");
    b.post(group, "confidential too");
    assert!(sum("live_wait_seconds_count") > before);
    assert!(sum("entries_total") > 0 && sum("log_write_seconds_count") > 0);
    assert_eq!((sum("linked_nodes"), sum("ready")), (6, 3));

    dev.order("node-1", &["resume", group]);
    assert!(dev.files_holding("logs", "confidential").is_empty());
    for secret in ["signing.key", "cluster.secret", "admin.token", "node.key"] {
        let path = dev.process("node-1").dir.join("credentials").join(secret);
        let text = fs::read_to_string(path).unwrap();
        let is_secret = |line: &&str| !line.starts_with('-') && !line.starts_with("host =");
        let line = text.lines().find(is_secret).unwrap();
        let line = line.split('"').nth(1).unwrap_or(line);
        assert!(dev.files_holding("logs", line).is_empty());
    }
    let log = fs::read_to_string(dev.dir().join("logs/node-1.log")).unwrap();
    let events = log
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(events.filter(|it| it["message"] == "listening").count(), 1);
}

#[test]
fn a_data_folder_or_a_peer_of_a_newer_format_is_refused() {
    let mut dev = Dev::start();
    dev.kill("node-2");
    let data = dev.process("node-2").dir.join("data");
    fs::rename(data.join("format-9"), data.join("format-10")).unwrap();
    let start = &dev.process("node-2").command;
    let refused = Command::new(&start[0]).args(&start[1..]).output().unwrap();
    let said = String::from_utf8(refused.stderr).unwrap();
    assert!(
        !refused.status.success() && said.contains("a newer version"),
        "{said}"
    );

    let address = Config::load(&dev.config("node-1")).unwrap().peer_listen;
    let mut link = TcpStream::connect(address).unwrap();
    link.write_all(b"hearth\x7f\x00\x02\x00").unwrap();
    eventually("the node says why", || {
        !dev.files_holding("logs", "upgrade this node").is_empty()
    });
}

#[test]
fn a_node_closes_its_data_and_secrets_to_other_users_and_reads_them_as_editors_save_them() {
    let mut dev = Dev::start();
    dev.kill("node-2");
    let folder = dev.process("node-2").dir.clone();
    let secrets = ["signing.key", "cluster.secret", "admin.token", "node.key"];
    let mut paths = Vec::from(secrets.map(|name| folder.join("credentials").join(name)));
    for path in paths.iter().chain([&folder.join("credentials/node.id")]) {
        let text = fs::read_to_string(path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    paths.push(folder.join("data"));
    for path in &paths {
        fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    }
    dev.restart("node-2");
    dev.until_ready("node-2");
    for path in &paths {
        let mode = fs::metadata(path).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{}", path.display());
    }
    dev.order("node-2", &["page"]);
}

#[test]
fn damaged_relay_credentials_are_not_quoted_in_a_log() {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(b"seed = \"confidential").unwrap();
    let refusal = RelayCredentials::load(file.path()).err().unwrap();
    assert!(!format!("{refusal:#}").contains("confidential"));
}
