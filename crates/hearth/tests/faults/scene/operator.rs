//! Reading a node as its operator, whom it answers even if it has long reached no majority.

use std::io::BufReader;

use hearth_core::cbor;
use hearth_core::wire::{Hello, Pass};
use hearth_server::relay::RelayCredentials;
use serde::de::DeserializeOwned;

use super::Scene;

impl Scene {
    /// A node's reply to one XRPC query, such as `getGroup?group=ID`, unless it refuses.
    pub(crate) fn query<T: DeserializeOwned>(&self, node: usize, query: &str) -> Option<T> {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = self.cluster.node_urls()[node].replacen("ws", "http", 1);
        let get = |query| agent.get(format!("{url}/xrpc/example.hearth.{query}"));
        let hello = get("describeServer").call().ok()?.into_body().into_reader();
        let hello: Hello = serde_json::from_reader(hello).ok()?;
        let authority = self.folder.path().join("cluster/authority");
        let operator = RelayCredentials::issue(&authority).unwrap().device();
        let pass = cbor::encode(&Pass::new(&operator, hello.host, hello.challenge));
        let bearer = format!("Bearer {}", data_encoding::BASE64URL_NOPAD.encode(&pass));
        let reply = get(query).header("authorization", bearer).call().ok()?;
        serde_json::from_reader(BufReader::new(reply.into_body().into_reader())).ok()
    }
}
