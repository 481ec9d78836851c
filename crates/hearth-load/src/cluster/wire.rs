//! Drops and slows a process's packets in the kernel, with `tc`.
//!
//! Nothing stands in the packets' way until a fault begins. Filters on the device then turn them
//! aside: into a queue that holds nothing, or into a token bucket over one queue for each link.

#[cfg(all(test, target_os = "linux"))]
mod tests;

use std::io::{Seek, Write};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};

use super::process::run_to_end;
use crate::workload::FaultKind;

/// The two ways through a device. Pairs below are in this order.
const HOOKS: [&str; 2] = ["egress", "ingress"];

/// The device that loses whatever it is given.
const VOID: &str = "hearth-void";

/// A throttle hashes its links into 2 to this power queues each way. The time to make them grows
/// faster than their square.
const QUEUE_BITS: u32 = 11;

/// Packets that one link's queue holds. One burst of 64 KiB fits.
const QUEUE_PACKETS: u32 = 64;

/// A loopback segment of 64 KiB would be many seconds of one link's share.
const ETHERNET_MTU: u64 = 1500;
const LOOPBACK_MTU: u64 = 65_536;

/// A rate that limits nothing.
const UNLIMITED: &str = "100gbit";

/// A network device that is ready for faults. Dropping it removes all that was added.
pub(crate) struct Device {
    name: String,
    /// The longest packet under a throttle.
    mtu: u64,
    throttles: AtomicUsize,
}

/// Alternative `u32` matches, for the packets that a process sends and for those that it receives.
pub(crate) type Packets = [Vec<String>; 2];

/// One process's part of a device.
pub(crate) struct Wire {
    device: Arc<Device>,
    number: usize,
    all: Packets,
    /// Its traffic with group servers.
    peers: Packets,
    has_queues: bool,
}

impl Device {
    /// Prepares a device. No fault touches the links to the `spared` listeners.
    pub(crate) fn open(name: &str, spared: &[SocketAddr]) -> Result<Arc<Self>> {
        let shown = run_to_end(Command::new("ip").args(["-json", "link", "show", "dev", name]))?;
        let shown: serde_json::Value = serde_json::from_str(&shown)?;
        let mtu = shown[0]["mtu"].as_u64().context("the device has no MTU")?;
        // This fails if the device has filters already, which are then not ours to remove.
        batch("tc", [format!("qdisc add dev {name} clsact")])?;
        let device = Self {
            name: name.into(),
            mtu: if name == "lo" { ETHERNET_MTU } else { mtu },
            throttles: AtomicUsize::new(0),
        };
        batch("ip", [format!("link add {VOID} up type ifb")])?;
        let mut lines = vec![format!("qdisc replace dev {VOID} root pfifo limit 0")];
        for (ip, port) in spared.iter().map(|address| (address.ip(), address.port())) {
            for hook in HOOKS {
                lines.extend([("src", "sport"), ("dst", "dport")].map(|(end, end_port)| {
                    let packets = format!("match ip {end} {ip} match ip {end_port} {port} 0xffff");
                    device.filter(hook, 1, &packets, "classid 1:1")
                }));
            }
        }
        batch("tc", lines)?;
        Ok(Arc::new(device))
    }

    fn filter(&self, hook: &str, rank: usize, packets: &str, fate: &str) -> String {
        let name = &self.name;
        format!("filter add dev {name} {hook} protocol ip prio {rank} u32 {packets} {fate}")
    }

    fn set_loopback_mtu(&self, mtu: u64) -> Result<()> {
        match self.name == "lo" {
            true => batch("ip", [format!("link set lo mtu {mtu}")]),
            false => Ok(()),
        }
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        batch("tc", [format!("qdisc del dev {} clsact", self.name)]).ok();
        batch("ip", [format!("link del {VOID}")]).ok();
    }
}

impl Wire {
    /// Each wire of a device needs a `number` of its own. Only one with queues can be throttled.
    pub(crate) fn new(
        device: &Arc<Device>,
        number: usize,
        all: Packets,
        peers: Packets,
        has_queues: bool,
    ) -> Result<Self> {
        let wire = Self {
            device: Arc::clone(device),
            number,
            all,
            peers,
            has_queues,
        };
        if has_queues {
            wire.buckets().iter().try_for_each(|it| build_queues(it))?;
        }
        Ok(wire)
    }

    /// Begins an `isolate`, a `vanish`, or a `throttle` at the rate last set.
    pub(super) fn begin(&self, kind: FaultKind) -> Result<()> {
        let (packets, sinks) = match kind {
            FaultKind::Throttle => (&self.all, self.buckets()),
            FaultKind::Isolate => (&self.peers, [VOID; 2].map(String::from)),
            _ => (&self.all, [VOID; 2].map(String::from)),
        };
        if kind == FaultKind::Throttle {
            self.device.throttles.fetch_add(1, Ordering::Relaxed);
            self.device.set_loopback_mtu(self.device.mtu)?;
        }
        let mut lines = Vec::new();
        for ((hook, matches), sink) in HOOKS.into_iter().zip(packets).zip(sinks) {
            let fate = format!("action mirred egress redirect dev {sink}");
            let filter = |it: &String| self.device.filter(hook, self.rank(kind), it, &fate);
            lines.extend(matches.iter().map(filter));
        }
        batch("tc", lines)
    }

    pub(super) fn end(&self, kind: FaultKind) -> Result<()> {
        let (name, rank) = (&self.device.name, self.rank(kind));
        let mut lines = Vec::new();
        if kind == FaultKind::Throttle {
            // What waits in the queues goes first.
            lines.extend(self.buckets().map(|it| unlimited("change", &it)));
        }
        lines.extend(HOOKS.map(|hook| format!("filter del dev {name} {hook} prio {rank}")));
        batch("tc", lines)?;
        let throttles = &self.device.throttles;
        if kind == FaultKind::Throttle && throttles.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.device.set_loopback_mtu(LOOPBACK_MTU)?;
        }
        Ok(())
    }

    pub(super) fn set_rate(&self, mbit_s: f64) -> Result<()> {
        let bits = (mbit_s * 1e6).ceil() as u64;
        // The bucket cuts up whatever is longer than its burst, so links take turns by the packet.
        let burst = (bits / 8 / 1000).max(self.device.mtu + 100);
        let change = |it| {
            format!("qdisc change dev {it} root handle 1: tbf rate {bits}bit burst {burst} limit 1")
        };
        batch("tc", self.buckets().map(change))
    }

    /// Filters are tried in this order, so a packet that is to be lost never waits in a queue.
    fn rank(&self, kind: FaultKind) -> usize {
        match kind {
            FaultKind::Isolate => 1000 + self.number,
            FaultKind::Throttle => 3000 + self.number,
            _ => 2000 + self.number,
        }
    }

    fn buckets(&self) -> [String; 2] {
        ["out", "in"].map(|way| format!("hearth-{way}{}", self.number))
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        for bucket in self.buckets().iter().filter(|_| self.has_queues) {
            batch("ip", [format!("link del {bucket}")]).ok();
        }
    }
}

/// Makes a device with a token bucket, which serves its queues in turn.
///
/// `htb` only takes the turns here. `sfq` and `fq_codel` would do, but small kernels lack them.
fn build_queues(bucket: &str) -> Result<()> {
    let add = format!("link add {bucket} txqueuelen {QUEUE_PACKETS} up type ifb");
    batch("ip", [add])?;
    let program = link_hash();
    let top = [
        unlimited("replace", bucket),
        format!("qdisc add dev {bucket} parent 1:1 handle 3: htb"),
        format!("filter add dev {bucket} parent 3: bpf bytecode \"{program}\""),
    ];
    let queues = (1..=1 << QUEUE_BITS).map(|queue: u32| {
        let share = format!("rate {UNLIMITED} burst 10m cburst 10m quantum {ETHERNET_MTU}");
        format!("class add dev {bucket} parent 3: classid 3:{queue:x} htb {share}")
    });
    batch("tc", top.into_iter().chain(queues))
}

fn unlimited(verb: &str, bucket: &str) -> String {
    format!("qdisc {verb} dev {bucket} root handle 1: tbf rate {UNLIMITED} burst 10m limit 1")
}

/// A classic BPF program that gives a packet's queue, from its addresses and ports.
fn link_hash() -> String {
    const LOAD: u8 = 0x20;
    const TO_X: u8 = 0x07;
    const ADD_X: u8 = 0x0c;
    const ADD: u8 = 0x04;
    const MULTIPLY: u8 = 0x24;
    const SHIFT_RIGHT: u8 = 0x74;
    const RETURN: u8 = 0x16;
    /// Offsets from here count from the IP header.
    const IP_HEADER: u32 = 0xfff0_0000;
    const GOLDEN_RATIO: u32 = 0x9e37_79b1;
    const FIRST_QUEUE: u32 = 0x3_0001;

    let mut steps = vec![(LOAD, IP_HEADER + 12), (MULTIPLY, GOLDEN_RATIO)];
    for offset in [16, 20] {
        let word = (LOAD, IP_HEADER + offset);
        steps.extend([(TO_X, 0), word, (ADD_X, 0), (MULTIPLY, GOLDEN_RATIO)]);
    }
    steps.extend([
        (SHIFT_RIGHT, 32 - QUEUE_BITS),
        (ADD, FIRST_QUEUE),
        (RETURN, 0),
    ]);
    let words = steps.iter().map(|(code, k)| format!(",{code} 0 0 {k}"));
    format!("{}{}", steps.len(), words.collect::<String>())
}

/// Has `ip` or `tc` carry out these lines, up to the first that fails.
fn batch(program: &str, lines: impl IntoIterator<Item = String>) -> Result<()> {
    let mut script = tempfile::tempfile()?;
    let text: String = lines.into_iter().map(|line| line + "\n").collect();
    script.write_all(text.as_bytes())?;
    script.rewind()?;
    run_to_end(Command::new(program).args(["-batch", "-"]).stdin(script)).map(drop)
}
