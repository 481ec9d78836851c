//! A group's log of reports: a private channel that its moderators read, and to which any member may post.
//!
//! The first report founds it. A member who is no moderator stands there as `left`, which reads nothing, and
//! someone who is out of the group as `removed` or `banned`.

use super::SINCE_RULES;
use super::survey::{core, row};
use crate::log::entry::Note;
use crate::rules::decide::{Case, Ruling};
use crate::rules::{Ledger, Terms, reset, seal};
use crate::{Action, Did, Effect, Entry, OpenRun, Standing, Within};

/// The log of reports that a run posts to, if it does.
pub fn addressed(run: &OpenRun, rules: u16) -> Option<Within> {
    let channel = run
        .edits
        .iter()
        .find_map(|(_, edit)| edit.action.posts_to())?;
    let within = Within::reports(channel.founded_group());
    (rules >= SINCE_RULES && within.channel == channel && within.log() == run.group)
        .then_some(within)
}

/// The entry by which a group gets its log of reports, if it has none. It does not tell who reports.
///
/// A stranger gets it none, and nor does anyone before a seal has marked where the surviving log ends.
pub fn opening<L: Ledger>(
    ledger: &mut L,
    (reporter, epoch): (&Did, u32),
    terms: Terms,
) -> Result<Option<Entry>, L::Error> {
    if core(ledger)?.has_reports
        || ledger.author(reporter)?.member.is_none()
        || seal::lineage(ledger)?.is_due(epoch)
    {
        return Ok(None);
    }
    entry_for(ledger, terms.now_ms)
}

/// That entry, which an audit takes on the host's word.
pub(super) fn entry_for<L: Ledger>(
    ledger: &mut L,
    time_ms: u64,
) -> Result<Option<Entry>, L::Error> {
    let seq = ledger.head() + 1;
    let (id, core) = (reset::id_of(seq, time_ms), core(ledger)?);
    let host = core
        .host
        .filter(|_| core.within.is_none() && !core.has_reports);
    Ok(host.map(|host| Entry {
        seq,
        time_ms,
        id,
        author: Did::of(&host),
        effect: Note::Reports {}.into_effect(id),
    }))
}

/// The entry that must follow a report by someone who is no moderator. It restates their standing, since the host
/// tells whoever is not active of none of their posts after the entry that set that.
pub fn receipt<L: Ledger>(
    ledger: &mut L,
    did: Did,
    time_ms: u64,
) -> Result<Option<Entry>, L::Error> {
    let (Some(member), Some(host)) = (ledger.author(&did)?.member, core(ledger)?.host) else {
        return Ok(None);
    };
    if !core(ledger)?.within.is_some_and(|it| it.is_reports()) {
        return Ok(None);
    }
    let (hides, hides_reactions) = super::survey::hiding(ledger, &did)?;
    let standing = row(ledger, member)?.map(|it| it.standing);
    let seq = ledger.head() + 1;
    Ok(standing
        .filter(|it| *it != Standing::Active)
        .map(|to| Entry {
            seq,
            time_ms,
            id: reset::id_of(seq, time_ms),
            author: Did::of(&host),
            effect: Effect::Standing {
                member,
                did,
                from: standing,
                to,
                invite: None,
                hides,
                hides_reactions,
                ends: Vec::new(),
            },
        }))
}

impl<L: Ledger> Case<'_, L> {
    /// Whether this is a report, which someone who stands as `left` may post.
    pub(in crate::rules) fn is_report(&mut self, action: &Action) -> Ruling<bool, L> {
        Ok(matches!(action, Action::Post { parent: None, .. })
            && self.core()?.within.is_some_and(|it| it.is_reports()))
    }
}
