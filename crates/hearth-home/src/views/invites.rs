//! The invites that are in force, and who made each.

use std::collections::HashMap;

use hearth_core::wire::call::{GetMembers, GetVerdicts};
use hearth_core::{Did, EditId, PageKey, Seq, Verdict};

use super::Views;
use super::Visit;
use crate::api::InviteInfo;

/// Audit pages that are loaded at once. They must leave a view room for its posts.
const AUDIT_PAGES: usize = 200;

impl Views {
    /// An invite from version 1 of the rules names no maker, and stays in the core for a while after
    /// its maker has lost the right to invite. This fills in the makers of those and drops the ones
    /// that have ended, as far as the host can be asked. It says whether that was all of them.
    pub(super) async fn trace_invites(
        &self,
        visit: Visit<'_>,
        invites: &mut Vec<InviteInfo>,
    ) -> bool {
        let untraced = invites.iter().filter(|invite| invite.maker.is_none());
        let ids: Vec<_> = untraced.map(|invite| invite.id).collect();
        let mut members = HashMap::new();
        for ids in ids.chunks(AUDIT_PAGES).filter(|_| visit.confirmed) {
            for (id, seq, did) in self.makers(visit, ids).await.unwrap_or_default() {
                if !members.contains_key(&did) {
                    let request = GetMembers {
                        group: visit.group,
                        did: Some(did),
                        key: None,
                        from: 0,
                        limit: Some(1),
                    };
                    let Ok(reply) = self.link.call(&visit.member.device, request).await else {
                        return false;
                    };
                    members.extend(reply.members.into_iter().map(|it| (it.did, it)));
                }
                let mut link = self.link.lock();
                let core = visit.view(&mut link).ok().and_then(|(view, _)| view.core());
                let Some((core, maker)) = core.zip(members.get(&did)) else {
                    return false;
                };
                let is_backed = core.backs_invite(seq, maker.number, maker.since, &maker.roles);
                invites.retain(|invite| invite.id != id || is_backed);
                if let Some(invite) = invites.iter_mut().find(|invite| invite.id == id) {
                    invite.maker = Some(did);
                }
            }
        }
        invites.iter().all(|invite| invite.maker.is_some())
    }

    /// The number and the author of each of these invites, from the audit log.
    async fn makers(&self, visit: Visit<'_>, ids: &[EditId]) -> Option<Vec<(EditId, Seq, Did)>> {
        let request = GetVerdicts {
            group: visit.group,
            ids: ids.into(),
            runs: Vec::new(),
            signed: false,
        };
        let reply = self.link.call(&visit.member.device, request).await.ok()?;
        let saved = reply.verdicts.iter().filter_map(|it| match it.verdict {
            Verdict::Saved(seq) => Some(seq),
            Verdict::Rejected(_) => None,
        });
        let seqs: Vec<_> = saved.collect();
        let pages: Vec<_> = seqs.iter().map(|&seq| PageKey::audit(seq)).collect();
        self.load(visit, &pages).await;
        let mut link = self.link.lock();
        let (view, _) = visit.view(&mut link).ok()?;
        let acts = seqs
            .iter()
            .filter_map(|&seq| view.page(PageKey::audit(seq)).ok()?.act(seq));
        Some(acts.map(|act| (act.id, act.seq, act.author)).collect())
    }
}
