#!/usr/bin/env python3
"""Adds stage timers to the tree, or with `off` takes them out. Each added line ends in `// PROBE`.

A process then appends its samples to a file in the folder that `$PROBES` names."""

import subprocess
import sys
from pathlib import Path

MODULE = """#[allow(warnings, clippy::all)] pub(crate) mod probe { use std::io::Write; use std::time::*;
static ALL: parking_lot::Mutex<Vec<(&'static str, u64, i64)>> = parking_lot::Mutex::new(Vec::new());
pub static MADE: parking_lot::Mutex<std::collections::BTreeMap<u64, Instant>> = parking_lot::Mutex::new(std::collections::BTreeMap::new());
pub fn us() -> u64 { UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 }
pub fn is_on(factor: u32) -> bool { static DRAWN: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("DRAWN").map_or(0, |it| it.parse().unwrap())); let mixed = (us() / 100_000).wrapping_mul(0x9e3779b97f4a7c15); ((mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8feb86659fd93) >> 40 & *DRAWN) >> factor & 1 == 1 }
pub fn lat(name: &'static str, d: Duration) { put(name, d.as_micros() as i64) }
pub fn since(name: &'static str, then_us: u64) { put(name, us() as i64 - then_us as i64) }
pub fn made(run: &hearth_core::Blob) -> u64 { hearth_core::Run::decode(&run.0).ok().and_then(|it| hearth_core::Edit::decode(it.edits.last()?).ok()).map_or(0, |it| it.created_us) }
pub fn put(name: &'static str, value: i64) { static ONCE: std::sync::Once = std::sync::Once::new(); ONCE.call_once(|| { std::thread::Builder::new().name("probe".into()).spawn(|| {
let mut file = std::env::var("PROBES").ok().map(|it| std::io::BufWriter::new(std::fs::File::create(format!("{it}/{}", std::process::id())).unwrap()));
loop { std::thread::sleep(Duration::from_millis(500)); let all = std::mem::take(&mut *ALL.lock()); if let Some(file) = &mut file { for (n, t, v) in all { writeln!(file, "{n} {t} {v}").ok(); } file.flush().ok(); } } }).ok(); });
let now = us(); ALL.lock().push((name, now, value)); } }"""

S, P = "crates/hearth-server/src/", "crate::probe::"
# A file, a line of it, and what goes before that line.
PROBES = [
    ("lib.rs", "mod priority;", MODULE),
    ("node/pressure.rs", "let now_us = self.start.elapsed()", f"if {P}is_on(2) {{ return TICK; }}"),
    ("admission/submitter.rs", "let token = submission.token;", f'if !submission.backlog {{ {P}since("a_written_to_read", {P}made(&submission.run)); }}'),
    ("admission/forward.rs", "self.node.credit.note_live_shard(shard);", f'for it in &tickets {{ {P}lat(if it.revises {{ "b_gate_revision" }} else {{ "b_gate" }}, now - it.arrived); }}'),
    ("admission/live.rs", "let next_tick = Gathering {", f'if let Some(it) = tick {{ {P}lat("b1_tick_late", now.saturating_duration_since(it.until)); {P}lat("b0_tick", self.gate.admission.node.pressure.tick()); }}'),
    ("admission/live.rs", "self.hand_over();", f'if tick.is_some() {{ {P}lat("b2_round", now.elapsed()); }}'),
    ("node/proposal.rs", "pub(crate) runs: Vec<Blob>,", "pub(crate) sent_us: u64,"),
    ("admission/forward.rs", "                        kept_until,", f"sent_us: {P}us(),"),
    ("node/driver.rs", "self.proposals.push((from, proposal));", f'if proposal.live && proposal.runs.len() > 3 {{ {P}since("c1_to_leader", proposal.sent_us); }}'),
    ("node/round.rs", "self.succession.note_taken(origin);", f'if proposal.live && proposal.runs.len() > 3 {{ {P}since("c_to_command", proposal.sent_us); }}'),
    ("node/round.rs", "let is_taken = self.consensus.propose(", f"if whole.live && whole.runs.len() > 3 {{ {P}MADE.lock().insert(token, std::time::Instant::now()); }}"),
    ("node/driver.rs", "            Work {", f'if let Some(at) = token.and_then(|it| {P}MADE.lock().remove(&it)) {{ {P}lat("d_command_to_agreed", at.elapsed()); }}'),
    ("node/apply.rs", "let helper = |ahead", f'let (probe_at, probe_hot, probe_show) = (Instant::now(), began.is_some() && task.command().is_some_and(|it| it.1.len() > 1500), matches!(task, Task::Show {{ .. }})); if probe_hot {{ {P}lat("d1_apply_wait", handed_out.elapsed()); }}'),
    ("node/apply.rs", "match (outcome, waiter) {", f'if probe_hot {{ {P}lat("d2_apply", probe_at.elapsed()); }} if probe_show && matches!(&outcome, Outcome::Applied(it) if it.live && it.answers.len() > 3) {{ {P}lat("e_show_wait", handed_out.elapsed()); }}'),
    ("node/logging.rs", "crate::metrics::LOG_WRITE", f'{P}lat("d4_log_write", started.elapsed());'),
    ("node/driver.rs", "polled = now;", f'{P}lat("d5_poll", now.elapsed());'),
    ("node/driver.rs", "self.beat.note_write(", f'if let Some(it) = self.beat.probe_opened() {{ {P}lat("d3_items_to_write", now - it); }}'),
    ("node/beat.rs", "/// Whether items wait to be written.", "pub(super) fn probe_opened(&self) -> Option<Instant> { self.leaders.opened }"),
    ("admission/forward.rs", 'count!("live_answers.all");', f'if batch.tickets.len() > 3 {{ {P}lat("f_proposed_to_fate", now - batch.made); }}'),
    ("admission/ticket.rs", "crate::metrics::LIVE_WAIT", f'{P}lat("g_read_to_answer", self.live_wait); ticket.sender.mailbox.lock().probe_at.get_or_insert(Instant::now());'),
    ("admission/ticket.rs", "/// Answers that are yet to be sent.", "pub(super) probe_at: Option<Instant>,"),
    ("admission/submitter.rs", "match mailbox.answers.len() {", f'if !mailbox.answers.is_empty() && let Some(at) = mailbox.probe_at.take() {{ {P}lat("h_answer_to_socket", at.elapsed()); }}'),
    ("feed/pump.rs", "let withdrawn =", f'if self.feed.weight() > 100 && let Some(it) = entries.clone().next() {{ let is_relay = self.reads.source.is_relay(); {P}since(if is_relay {{ "j_command_to_relay" }} else {{ "i_command_to_frame" }}, it.entry.time_ms * 1000); if !is_relay {{ {P}put("i1_entries_x1000", entries.clone().count() as i64 * 1000); }} }}'),
    ("feed/pump.rs", "self.feed.vouch.note_head(self.head);", f'if advanced && self.feed.weight() > 100 {{ {P}lat(if self.reads.source.is_relay() {{ "j1_publish" }} else {{ "i2_publish" }}, now.elapsed()); }}'),
    ("feed/walkers.rs", "if line.first_due().is_some_and(|next| next <= now) {", f'if turn.cost > Duration::from_micros(100) {{ {P}lat("k_round", now - turn.since); {P}lat("k1_walk", turn.cost); {P}lat("k2_least_round", line.least_round); }}'),
]

found = subprocess.run(["git", "grep", "-l", "// PROBE$", "crates"], capture_output=True, text=True)
for name in found.stdout.split():
    lines = Path(name).read_text().splitlines(keepends=True)
    Path(name).write_text("".join(it for it in lines if not it.endswith("// PROBE\n")))
for name, anchor, added in PROBES if sys.argv[1:] != ["off"] else []:
    path = Path(S + name)
    lines = path.read_text().splitlines(keepends=True)
    place = next((at for at, it in enumerate(lines) if anchor in it and "// PROBE" not in it), None)
    if place is None:
        print("not found:", name, anchor)
        continue
    lines[place:place] = [f"{it} // PROBE\n" for it in added.splitlines()]
    path.write_text("".join(lines))
