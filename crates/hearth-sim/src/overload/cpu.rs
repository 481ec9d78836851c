//! One core, and the jobs that wait for it.

use std::collections::VecDeque;

/// Where a job waits. Each line is served in the order of arrival.
#[derive(Clone, Copy)]
pub(super) enum Line {
    /// All that touches a socket. It has half of the core, and whatever the other lines leave.
    Sockets,
    /// Admitting and applying live edits.
    Live,
    /// Views and patient handshakes, which get what live edits leave of the other half.
    Chores,
    /// Admitting and applying backlog, which comes last.
    Backlog,
}

pub(super) struct Cpu<J> {
    /// Each job with the time that it still needs.
    lines: [VecDeque<(u64, J)>; 4],
    queued_us: [u64; 4],
}

impl<J> Default for Cpu<J> {
    fn default() -> Self {
        Self {
            lines: Default::default(),
            queued_us: [0; 4],
        }
    }
}

impl<J> Cpu<J> {
    pub(super) fn queue(&mut self, line: Line, cost_us: u64, job: J) {
        self.queued_us[line as usize] += cost_us;
        self.lines[line as usize].push_back((cost_us, job));
    }

    /// Drops the jobs of a line that nobody wants any more.
    pub(super) fn cancel(&mut self, line: Line, is_unwanted: impl Fn(&J) -> bool) {
        let jobs = &mut self.lines[line as usize];
        jobs.retain(|(_, job)| !is_unwanted(job));
        self.queued_us[line as usize] = jobs.iter().map(|(needed_us, _)| needed_us).sum();
    }

    pub(super) fn queued_us(&self, line: Line) -> u64 {
        self.queued_us[line as usize]
    }

    /// Works for `span_us`, and gives the jobs that ended.
    pub(super) fn work(&mut self, span_us: u64) -> Vec<J> {
        let mut ended = Vec::new();
        let others = [Line::Live, Line::Chores, Line::Backlog];
        let others_us: u64 = others.iter().map(|line| self.queued_us(*line)).sum();
        let share_us = span_us - others_us.min(span_us / 2);
        let mut left_us = span_us - self.serve(Line::Sockets, share_us, &mut ended);
        for line in others {
            left_us -= self.serve(line, left_us, &mut ended);
        }
        ended
    }

    /// Returns how much of `span_us` the line used.
    fn serve(&mut self, line: Line, span_us: u64, ended: &mut Vec<J>) -> u64 {
        let (jobs, mut left_us) = (&mut self.lines[line as usize], span_us);
        while let Some((needed_us, _)) = jobs.front_mut() {
            let spent_us = left_us.min(*needed_us);
            (*needed_us, left_us) = (*needed_us - spent_us, left_us - spent_us);
            if *needed_us > 0 {
                break;
            }
            ended.extend(jobs.pop_front().map(|(_, job)| job));
        }
        self.queued_us[line as usize] -= span_us - left_us;
        span_us - left_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sockets_get_half_of_a_full_core_and_backlog_what_live_edits_leave() {
        let mut cpu = Cpu::default();
        cpu.queue(Line::Backlog, 1_000, "backlog");
        cpu.queue(Line::Live, 500, "live");
        cpu.queue(Line::Sockets, 1_000, "handshake");
        let ended = [(); 4].map(|()| cpu.work(1_000));
        assert_eq!(ended, [&["live"][..], &["handshake"], &["backlog"], &[]]);
    }
}
