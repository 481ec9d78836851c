//! Holds each order until its time. A thread does this, since it wakes within microseconds where
//! the runtime's timers are up to two milliseconds late.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError};

use hearth_client::count;
use tokio::sync::mpsc::UnboundedSender;

use crate::clock::{Clock, MILLISECOND, Micros, NEVER};
use crate::control::{Command, Order};

/// Passes on each command at once, and each order when it is due, until either side closes.
/// The queues need no bound of their own, because the planner runs only a moment ahead.
pub(super) fn pace(
    clock: Clock,
    incoming: Receiver<Command>,
    due: UnboundedSender<Command>,
) -> Option<()> {
    let mut waiting = BTreeMap::new();
    let mut count = 0_u64;
    loop {
        let next = waiting.first_key_value().map_or(NEVER, |(&(at, _), _)| at);
        match incoming.recv_timeout(clock.until(next)) {
            Ok(Command::Orders(orders)) => {
                let now = clock.now();
                for order in orders {
                    if matches!(order.2, Order::Submit(_)) {
                        note_arrival(now - order.0);
                    }
                    count += 1;
                    waiting.insert((order.0, count), order);
                }
            }
            Ok(command) => due.send(command).ok()?,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return None,
        }
        let now = clock.now();
        let mut orders = Vec::new();
        while let Some(first) = waiting.first_entry().filter(|first| first.key().0 <= now) {
            orders.push(first.remove());
        }
        if !orders.is_empty() {
            due.send(Command::Orders(orders)).ok()?;
        }
    }
}

/// Tells the lag that the planner and its link cause from that of the worker.
fn note_arrival(lateness: Micros) {
    match lateness / MILLISECOND {
        ..1 => count!("orders.in_time"),
        1..10 => count!("orders.late_by_1_ms"),
        10..100 => count!("orders.late_by_10_ms"),
        100.. => count!("orders.late_by_100_ms"),
    }
}
