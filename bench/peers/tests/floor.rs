//! Runs the whole program on the floor, which needs no peer installed.

use std::process::Command;

#[test]
fn every_reader_gets_every_entry_and_no_sooner_than_the_round_trip() {
    let arguments = "--server-cores 1 --readers 20 --rate 200 --duration-s 1 --settle-s 60 \
                     floor --round-trip-ms 40";
    let output = Command::new(env!("CARGO_BIN_EXE_peers"))
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let figures: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let (sent, visible) = (&figures["saved_ms"]["samples"], &figures["visible_ms"]);
    assert_eq!(visible["samples"], 20 * sent.as_u64().unwrap());
    assert_eq!(visible["unfinished"], 0);
    assert!(visible["p50"].as_f64().unwrap() >= 40.0);
}
