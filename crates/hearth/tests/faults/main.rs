//! Hearth keeps its promises while processes, links and disks fail.
//!
//! Each story runs on real `hearth server` processes under load, once with three replicas and once
//! with five. Faults come from outside the server. Every client's sends and receipts are recorded,
//! and each story ends by holding that record against every node's log.

#![cfg(target_os = "linux")]

/// Runs each story with three replicas, and with five.
macro_rules! stories {
    ($($story:ident),* $(,)?) => {
        mod three_replicas {
            $(#[test] fn $story() { super::$story(3) })*
        }

        mod five_replicas {
            $(#[test] fn $story() { super::$story(5) })*
        }
    };
}

mod disks;
mod forgetting;
mod growth;
mod nodes;
mod readers;
mod recovery;
mod scene;
