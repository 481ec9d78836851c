//! What the command line sends to a program that has taken a stopped personal server's port.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::net::TcpListener;
use std::time::Duration;

use hearth_home::api::RemoveRootKey;
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, agent};

/// Stops a personal server, and listens on its port. Also returns what its `api.json` says.
fn take_port(dev: &mut Dev, name: &str, home: &Cli) -> (TcpListener, Value) {
    let contact = fs::read(home.home.join("api.json")).unwrap();
    let contact: Value = serde_json::from_slice(&contact).unwrap();
    dev.kill(name);
    let impostor = TcpListener::bind(contact.text("address")).unwrap();
    (impostor, contact)
}

#[test]
fn a_client_whose_server_has_stopped_sends_no_phrase_and_no_token_that_works() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let (client, phrase) = (a.api(), a.ok(&["key", "phrase"]).text("phrase"));
    let (impostor, old) = take_port(&mut dev, "home-a", &a);
    let listening = std::thread::spawn(move || {
        let (mut stream, mut heard) = (impostor.accept().unwrap().0, String::new());
        let quiet = Some(Duration::from_secs(2));
        stream.set_read_timeout(quiet).unwrap();
        stream.read_to_string(&mut heard).ok();
        heard
    });
    let request = RemoveRootKey { phrase };
    assert!(client.call(&request).is_err());
    let heard = listening.join().unwrap();
    assert!(!heard.contains(&request.phrase), "{heard}");

    dev.restart("home-a");
    let request = agent().post(format!("http://{}/api/whoami", old.text("address")));
    let request = request.header("authorization", format!("Bearer {}", old.text("token")));
    let request = request.config().http_status_as_error(false).build();
    assert_eq!(request.send("{}").unwrap().status(), 401);
}

#[test]
fn a_command_does_not_use_the_last_address_of_a_server_that_is_still_starting() {
    let mut dev = Dev::start();
    let (a, _) = dev.members();
    let (impostor, _) = take_port(&mut dev, "home-a", &a);
    impostor.set_nonblocking(true).unwrap();
    // A server holds this while it opens its database, before it listens.
    let lock = File::open(a.home.join("lock")).unwrap();
    lock.lock().unwrap();
    assert!(a.fails(&["whoami"]).contains("is not running"));
    assert_eq!(impostor.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
