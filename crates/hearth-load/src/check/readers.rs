//! Whether what readers applied and showed is what the log implies.

use foldhash::{HashMap, HashSet};
use hearth_core::wire::PostStatus;
use hearth_core::{Entry, Hash, Seq, limits};

use super::Outage;
use super::model::Model;
use super::record::{Print, ShownPost, View};
use super::report::{Findings, Property};
use super::timeline::Timeline;
use super::trail::{Step, digest_of};

const FRESH_US: i64 = limits::FRESH_MS as i64 * 1000;

/// All the trails and views of one group.
#[derive(Default)]
pub(super) struct Readers {
    /// The number that each trail has reached.
    cursors: HashMap<u64, Seq>,
    /// The number that each reader last stated.
    stated: HashMap<u64, Seq>,
    /// Each reader's runs of entries.
    spans: Vec<Span>,
    /// The sum of the log's digests so far, and that sum wherever a span starts or ends.
    digest: u64,
    digests: HashMap<Seq, u64>,
    /// Those that the replay has not reached; once it starts, the next one is last.
    views: Vec<View>,
    /// The numbers of the settled views.
    settled: Vec<(Option<u64>, Seq)>,
}

struct Span {
    reader: u64,
    after: Seq,
    to: Seq,
    digest: u64,
}

impl Readers {
    pub(super) fn followed(&mut self, reader: u64, steps: &[Step], findings: &mut Findings) {
        let cursor = self.cursors.entry(reader).or_default();
        for &step in steps {
            let (after, to) = match step {
                Step::Entries { after, to, digest } => {
                    self.digests.extend([(after, 0), (to, 0)]);
                    self.spans.push(Span {
                        reader,
                        after,
                        to,
                        digest,
                    });
                    (after, to)
                }
                Step::Range { after, to } => (after, to),
                Step::Jump { to } => (*cursor, to),
            };
            if after != *cursor || to < after {
                findings.add(
                    Property::OneLog,
                    format_args!("reader {reader} was at {cursor}, and then took {step:?}"),
                );
            }
            *cursor = to;
        }
    }

    pub(super) fn viewed(&mut self, view: View, findings: &mut Findings) {
        if let Some(reader) = view.reader
            && let Some(before) = self.stated.insert(reader, view.seq)
            && view.seq < before
        {
            findings.add(
                Property::OneLog,
                format_args!(
                    "reader {reader}'s number fell from {before} to {}",
                    view.seq
                ),
            );
        }
        if view.settled {
            self.settled.push((view.reader, view.seq));
        }
        self.views.push(view);
    }

    /// Checks each view's claim to be fresh, and gets ready for the replay.
    pub(super) fn start(
        &mut self,
        timeline: &Timeline,
        outages: &[Outage],
        findings: &mut Findings,
    ) {
        findings.report.readers += self.cursors.len() as u64;
        let compared: HashSet<_> = self.spans.iter().map(|span| span.reader).collect();
        findings.report.readers_compared += compared.len() as u64;
        findings.report.readers_viewed += self.stated.len() as u64;
        findings.report.views += self.views.len() as u64;
        for view in self.views.iter().filter(|view| !view.stale) {
            // A fresh view holds a head that a majority confirmed after this time.
            let probed_us = view.at_us.saturating_sub(FRESH_US);
            let due = timeline.at_least(probed_us);
            let (name, seq) = (name(view.reader), view.seq);
            if seq < due {
                findings.add(
                    Property::Freshness,
                    format_args!(
                        "{name} was fresh at {seq}, over ten seconds after {due} was acknowledged"
                    ),
                );
            } else if outages.iter().any(|o| o.covers(probed_us, view.at_us)) {
                findings.add(
                    Property::Freshness,
                    format_args!("{name} was fresh after ten seconds without a majority"),
                );
            }
        }
        self.views.sort_by_key(|view| std::cmp::Reverse(view.seq));
    }

    /// Checks the views at `entry`, which the model has just applied.
    pub(super) fn compare(
        &mut self,
        entry: &Entry,
        model: Option<&Model>,
        findings: &mut Findings,
    ) {
        self.digest = self.digest.wrapping_add(digest_of(entry));
        if let Some(digest) = self.digests.get_mut(&entry.seq) {
            *digest = self.digest;
        }
        let mut agreed: Option<Hash> = None;
        while let Some(view) = self.views.pop_if(|view| view.seq <= entry.seq) {
            if let Some(model) = model {
                (view.posts.iter()).for_each(|post| compare_post(&view, post, model, findings));
            }
            if let Some(root) = view.root.filter(|_| view.seq == entry.seq)
                && *agreed.get_or_insert(root) != root
            {
                findings.add(
                    Property::ViewsAgree,
                    format_args!("two views at {} have different state roots", view.seq),
                );
            }
        }
    }

    /// Checks what needs the whole log, which ends at `head`.
    pub(super) fn finish(self, head: Seq, findings: &mut Findings) {
        let trails = self.cursors.iter().map(|(&who, &seq)| (Some(who), seq));
        let views = self.views.iter().map(|view| (view.reader, view.seq));
        for (reader, seq) in trails.chain(views).filter(|&(_, seq)| seq > head) {
            findings.add(
                Property::OneLog,
                format_args!("{} reached {seq}, but the log ends at {head}", name(reader)),
            );
        }
        for span in self.spans.iter().filter(|span| span.to <= head) {
            if self.digests[&span.to].wrapping_sub(self.digests[&span.after]) != span.digest {
                findings.add(
                    Property::OneLog,
                    format_args!(
                        "reader {}'s entries after {} and up to {} are not the log's",
                        span.reader, span.after, span.to
                    ),
                );
            }
        }
        for &(reader, seq) in self.settled.iter().filter(|&&(_, seq)| seq < head) {
            findings.add(
                Property::ViewsAgree,
                format_args!("{} settled at {seq}, short of {head}", name(reader)),
            );
        }
    }
}

fn compare_post(view: &View, shown: &ShownPost, model: &Model, findings: &mut Findings) {
    let mut add = |property, truth: &str| {
        let (name, seq) = (name(view.reader), view.seq);
        findings.add(
            property,
            format_args!("{name} at {seq} showed {shown:?}, but {truth}"),
        );
    };
    let Some(post) = model.post(&shown.id) else {
        return add(Property::ViewsAgree, "the log has no such post by then");
    };
    let is = |status| shown.status == status && shown.body.is_none();
    if let Some(seq) = post.retracted() {
        if !is(PostStatus::Retracted) {
            add(Property::RetractionWorks, &format!("{seq} retracted it"));
        }
    } else if let Some(seq) = model.hider(post) {
        if !is(PostStatus::Hidden) {
            add(Property::ViewsAgree, &format!("{seq} hid it"));
        }
    } else if !is(PostStatus::Unavailable) {
        let body = shown.body.as_ref().map(Print::of);
        if shown.status != PostStatus::Available || body != Some(post.body) {
            add(Property::ViewsAgree, "it stands, with another body");
        }
    }
}

fn name(reader: Option<u64>) -> String {
    reader.map_or("a server's reply".into(), |name| format!("reader {name}"))
}
