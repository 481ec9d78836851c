//! A name whose first address accepts connections and says nothing, as a frozen machine's does.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use hearth_server::Config;

use crate::harness::Dev;

impl Dev {
    /// Makes a process, from its next start on, know the name. Returns it with `port`, and the
    /// silent listener.
    fn teach_name(&mut self, name: &str, port: u16) -> (String, TcpListener) {
        let library = self.dir().join("names.so");
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/outages/names.c");
        let mut compile = Command::new("cc");
        compile.args(["-shared", "-fPIC", source, "-ldl", "-o"]);
        assert!(compile.arg(&library).status().unwrap().success());
        let prefix = ["env".into(), format!("LD_PRELOAD={}", library.display())];
        let process = self.processes.iter_mut().find(|it| it.name == name);
        process.unwrap().command.splice(..0, prefix);
        let silent = TcpListener::bind(("127.0.0.2", port)).unwrap();
        silent.set_nonblocking(true).unwrap();
        (format!("twofold.test:{port}"), silent)
    }
}

#[test]
fn a_silent_address_of_a_node_does_not_hide_its_other() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let group = &a.found_with(&[]);
    let first = Config::load(&dev.config("node-1")).unwrap().peer_listen;
    let (name, silent) = dev.teach_name("node-3", first.port());
    let path = dev.config("node-3");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["peers"]["1"] = name.into();
    fs::write(path, config.to_string()).unwrap();
    dev.kill("node-2");
    dev.kill("node-3");
    dev.restart("node-3");
    a.post(group, "only these two are left to save it");
    silent.accept().expect("the first address was tried");
}
