#!/usr/bin/env python3
"""Adds stage timers to the tree, or with `off` takes them out. Each added line ends in `// PROBE`."""

import subprocess
import sys
from pathlib import Path

MACROS = """#[macro_export]
macro_rules! lat { ($name:expr, $d:expr) => {{
use $crate::counts::Counter as C;
static A: [C; 6] = [C::new(concat!("z.", $name, ".n")), C::new(concat!("z.", $name, ".us")), C::new(concat!("z.", $name, ".20")), C::new(concat!("z.", $name, ".80")), C::new(concat!("z.", $name, ".320")), C::new(concat!("z.", $name, ".1280"))];
let us = $d.as_micros() as usize; if us < 1_000_000_000 { A[0].add(1); A[1].add(us);
for (i, ms) in [20, 80, 320, 1280].into_iter().enumerate() { if us >= ms * 1000 { A[2 + i].add(1); } } } }}; }
pub fn age(run: &hearth_core::Blob) -> std::time::Duration { let made = hearth_core::Run::decode(&run.0).ok().and_then(|it| hearth_core::Edit::decode(it.edits.last()?).ok()).map_or(0, |it| it.created_us); std::time::UNIX_EPOCH.elapsed().unwrap().saturating_sub(std::time::Duration::from_micros(made)) }
thread_local! { pub static FLIGHT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) }; }"""

S, C, L = "crates/hearth-server/src/", "crates/hearth-client/src/", "crates/hearth-load/src/"
LAT, AGE, COUNT = "hearth_client::lat!", "hearth_client::counts::age", "hearth_client::count!"
MS = "std::time::Duration::from_millis"
# A file, a line of it, and what goes before that line.
PROBES = [
    (C + "counts.rs", "/// Every count since", MACROS),
    (C + "outbox/flight.rs", "bytes += run_bytes(&run);", 'if !run.backlog { crate::lat!("a_sealed", crate::counts::age(&run.run)); if kind == Kind::Hurried { count!("y.hurried_edits", ordinals.len()); } }'),
    (C + "outbox/flight.rs", "let ((number, kind), working) =", f'if !flight.backlog {{ crate::counts::FLIGHT.set(now_ms - flight.sent_ms); crate::lat!("h_flight", {MS}((now_ms - flight.sent_ms).saturating_sub(40))); }} else {{ crate::lat!("k_backlog_flight", {MS}(now_ms - flight.sent_ms)); }}'),
    (S + "relay/forward/mod.rs", "let (kind, seats) = (flight.kind", f'if !flight.submission.backlog {{ {LAT}("b_relay_in", {AGE}(&flight.submission.run)); }}'),
    (S + "relay/forward/seat.rs", "    epoch: Option<u32>,", "made: std::time::Instant,"),
    (S + "relay/forward/seat.rs", "edits: outline.map_or(0", "made: std::time::Instant::now(),"),
    (S + "relay/forward/seat.rs", "self.class_bytes[flight.kind.class()] -= ", f'if !flight.submission.backlog {{ if self.carrier.lane == crate::upstream::Lane::Live {{ {LAT}("g_relay_live_link", flight.made.elapsed()); }} else {{ {LAT}("g_relay_bulk_link", flight.made.elapsed()); }} }}'),
    (S + "admission/submitter.rs", "let token = submission.token;", f'if !submission.backlog {{ {LAT}("c_node_in", {AGE}(&submission.run)); }}'),
    (S + "admission/gate.rs", "match Run::open_shared(&ticket.submission.run.0)", f'if !ticket.submission.backlog {{ {LAT}("d_gate", ticket.arrived.elapsed()); }}'),
    (S + "admission/forward.rs", "let late = self.delays.lateness(", f'if tempo == Tempo::Live {{ for _ in &batch.tickets {{ {LAT}("e_replicas", now - batch.made); {LAT}("e_apply_queue", queued); }} }} else {{ {LAT}("k_backlog_replicas", now - batch.made); }}'),
    (S + "admission/ticket.rs", "self.strangers.note(&ticket, &outcome);", f'if !ticket.submission.backlog {{ {LAT}("f_hold", ticket.arrived.elapsed()); }} else if ticket.class.is_urgent() {{ {LAT}("k_urgent_hold", ticket.arrived.elapsed()); }}'),
    (S + "admission/gate.rs", "self.doubted.keep(ticket);", f'if self.tempo == Tempo::Live {{ {COUNT}("y.doubted_live"); }}'),
    (S + "admission/backlog.rs", "let round = self.take_round(", f'if self.has_backlog() {{ {COUNT}("y.s_any"); if self.gate.admission.node.credit.grant_edits() != Grant::All {{ {COUNT}("y.s_no_credit"); }} if self.gate.forwarder.room() == 0 {{ {COUNT}("y.s_window_full"); }} if self.lobby.is_empty() {{ {COUNT}("y.s_lobby_empty"); }} if !self.gate.admission.pacer.ahead(Instant::now()).is_empty() {{ {COUNT}("y.s_paced"); }} }}'),
    (S + "admission/backlog.rs", "ticket.paced = if ticket.can_wait()", f'if pacer.paces(&ticket.group) {{ {COUNT}("y.paced_edits", ticket.size.edits); }} else {{ {COUNT}("y.unpaced_edits", ticket.size.edits); }} {COUNT}("y.backlog_runs");'),
    (S + "api/handshake.rs", "let answer = move || {", "let began = std::time::Instant::now();"),
    (S + "api/handshake.rs", "let mut is_greeted = Ok(false);", f'if is_patient {{ {LAT}("j_patient_turn", began.elapsed()); }} else {{ {LAT}("j_awaited_turn", began.elapsed()); }}'),
    (L + "worker/home/edits.rs", "    carrier: Option<Home>,", "wrote: Option<(Micros, u32, bool)>,"),
    (L + "worker/home/edits.rs", "may_refuse: false,", "wrote: None,"),
    (L + "worker/home/edits.rs", "may_refuse: op.may_refuse,", "wrote: (!setting.backlog).then_some((now, 0, self.told_up)),"),
    (L + "worker/home/edits.rs", "let gives_up = || {", "if let (Answer::Retry(_), Some((_, n, _))) = (answer, self.awaited.get_mut(&id).and_then(|it| it.wrote.as_mut()).unwrap_or(&mut (0, 0, false)).into()) { *n += 1; }"),
    (L + "worker/home/edits.rs", "self.live.remove(&id);", f'if let Some((wrote, retries, was_up)) = awaited.wrote {{ let d = crate::clock::duration((at - wrote - 40_000).max(0)); if self.up_at > wrote {{ if was_up {{ {LAT}("i_moved", d); }} else {{ {LAT}("i_dialled", d); {LAT}("i_dial_wait", crate::clock::duration(self.up_at - wrote)); }} }} else if retries > 0 {{ if self.awaited.len() > self.live.len() {{ {LAT}("i_retried_with_backlog", d); }} else {{ {LAT}("i_retried", d); }} }} else if (at - wrote) / 1000 > hearth_client::counts::FLIGHT.get() as Micros + 5 {{ {LAT}("i_held", d); }} else if self.awaited.len() > self.live.len() {{ {LAT}("i_with_backlog", d); }} else {{ {LAT}("i_plain", d); }} }}'),
    (L + "worker/home/mod.rs", "    told_up: bool,", "up_at: Micros,"),
    (L + "worker/home/mod.rs", "told_up: false,", "up_at: 0,"),
    (L + "worker/home/mod.rs", "if let (Event::Connected { .. }, Some(epoch))", "if let Event::Connected { .. } = &event { self.up_at = self.shared.clock.now(); }"),
    (L + "worker/homes.rs", "self.shared.tell_lag(Clients::Writers, at);", f'{LAT}("0_tool_lag", crate::clock::duration((self.shared.clock.now() - at).max(0)));'),
]
PROBES += [
    ("crates/hearth-credit/src/lib.rs", "/// With no live edits there is nothing", "/// Probe.\npub fn signs(&self) -> (Duration, f64, bool, bool) { (self.signs.lateness(self.filled.0), self.signs.idle, self.signs.is_in_wave(self.filled.0), self.signs.is_congested(self.filled.0)) }"),
    (S + "credit.rs", "self.current().grant_edits()", f'{{ let (late, idle, wave, congested) = self.current().signs(); {LAT}("l_lateness", late); {LAT}("l_idle_percent", Duration::from_secs_f64(idle.max(0.0) / 10.0)); {COUNT}("y.in_wave", wave.into()); {COUNT}("y.congested", congested.into()); }}'),
    (S + "admission/pace.rs", "let limit = usual * ", f'if audience.readers >= CROWD_READERS {{ {LAT}("l_room_percent", Duration::from_millis(audience.room.into())); }}'),
]

found = subprocess.run(["git", "grep", "-l", "// PROBE$", "crates"], capture_output=True, text=True)
for name in found.stdout.split():
    lines = Path(name).read_text().splitlines(keepends=True)
    Path(name).write_text("".join(it for it in lines if not it.endswith("// PROBE\n")))
for name, anchor, added in PROBES if sys.argv[1:] != ["off"] else []:
    lines = Path(name).read_text().splitlines(keepends=True) if Path(name).exists() else []
    place = next((at for at, it in enumerate(lines) if anchor in it and "// PROBE" not in it), None)
    if place is None:
        print("not found:", name, anchor)
        continue
    lines[place:place] = [f"{it} // PROBE\n" for it in added.splitlines()]
    Path(name).write_text("".join(lines))
