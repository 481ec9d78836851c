//! Holding every server against what the host says.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use hearth_client::View;
use hearth_client::peer::Site;
use hearth_core::proof::LogTree;
use hearth_core::wire::call::{BodyRef, GetLog, GetVerdicts};
use hearth_core::{EditId, Effect, GroupId, Hash, PostUri, Seq, Verdict, limits};

use super::World;
use super::server::Server;

/// A group, as the host has it.
#[derive(Default)]
struct Truth {
    log: LogTree,
    /// The numbers of each edit's entries. There must be one at most.
    entries: HashMap<EditId, Vec<Seq>>,
    retracted: HashSet<PostUri>,
    verdicts: HashMap<EditId, Verdict>,
}

impl Truth {
    async fn of(group: GroupId, edits: Vec<EditId>, owner: &Server) -> Result<Self> {
        let mut truth = Self::default();
        while let Some(frame) = owner
            .call(GetLog {
                group,
                after: truth.log.seq(),
                limit: None,
                evidence: false,
            })
            .await?
            .frame
        {
            for found in frame.entries(&frame.header.unverified()?, None)? {
                truth.log.push(found.bytes);
                truth
                    .entries
                    .entry(found.entry.id)
                    .or_default()
                    .push(found.entry.seq);
                if let Effect::Retract { post, .. } = found.entry.effect {
                    truth.retracted.insert(PostUri {
                        owner: found.entry.author,
                        post,
                    });
                }
            }
        }
        for ids in edits.chunks(limits::CALL_ITEMS) {
            let question = GetVerdicts {
                group,
                ids: ids.into(),
                runs: Vec::new(),
                signed: false,
            };
            let found = owner.call(question).await?.verdicts;
            truth
                .verdicts
                .extend(found.iter().map(|it| (it.id, it.verdict)));
        }
        Ok(truth)
    }
}

/// A hash of all of a view's pages.
fn state_of(view: &View) -> Hash {
    let pages: BTreeMap<_, _> = view
        .pages()
        .map(|(key, page)| (key.path(), page.encode()))
        .collect();
    Hash::of(&pages.values().map(Vec::as_slice).collect::<Vec<_>>())
}

impl World {
    /// Adds a fault for each way in which a server has not converged.
    pub(super) async fn verify(&mut self) -> Result<()> {
        let mut faults = Vec::new();
        for group in &self.groups {
            let (id, owner) = (group.id, &self.servers[group.members[0]]);
            let mut edits = Vec::new();
            for &member in &group.members {
                let state = self.servers[member].state.lock();
                let here = state.own.iter().filter(|(_, own)| own.group == id);
                edits.extend(here.map(|(edit, own)| {
                    let body = own
                        .uri
                        .zip(own.action.content())
                        .map(|(uri, it)| BodyRef { uri, cid: it.cid });
                    (*edit, own.verdict, body)
                }));
            }
            let truth =
                Truth::of(id, edits.iter().map(|(edit, ..)| *edit).collect(), owner).await?;
            for (edit, told, _) in &edits {
                let entries = truth.entries.get(edit).map_or(&[][..], Vec::as_slice);
                match (*told, entries) {
                    _ if told.is_none() || told.as_ref() != truth.verdicts.get(edit) => faults
                        .push(format!(
                            "the author of {edit} has {told:?}, and the host {:?}",
                            truth.verdicts.get(edit)
                        )),
                    (Some(Verdict::Saved(seq)), &[only]) if seq == only => {}
                    (Some(Verdict::Rejected(_)), []) => self.outcome.rejected += 1,
                    _ => faults.push(format!(
                        "{edit} is {told:?}, and has the entries {entries:?}"
                    )),
                }
            }

            let pages = owner
                .with(|client, _| client.view(id).map(state_of))
                .context("an owner has no view")?;
            for &member in &group.members {
                self.outcome.views += 1;
                let mut fault = |what: String| faults.push(format!("server {member} {what}"));
                self.servers[member].with(|client, cargo| {
                    let view = client.view(id).expect("every member follows");
                    if (view.log_root(), state_of(view)) != (Some(truth.log.root()), pages) {
                        fault(format!(
                            "differs in {id}, at entry {} of {}",
                            view.seq(),
                            truth.log.seq()
                        ));
                    }
                    for (edit, _, body) in &edits {
                        if cargo
                            .verdict(id, *edit)
                            .is_some_and(|it| Some(&it) != truth.verdicts.get(edit))
                        {
                            fault(format!("carries another verdict on {edit}"));
                        }
                        if body.is_some_and(|it| {
                            truth.retracted.contains(&it.uri) && cargo.body(id, &it).is_some()
                        }) {
                            fault(format!("keeps the retracted body of {edit}"));
                        }
                    }
                    if cargo.open() > 0 {
                        fault(format!("still carries {} edits", cargo.open()));
                    }
                });
            }
        }
        self.outcome.faults.append(&mut faults);
        for server in &self.servers {
            self.outcome.sent += server.with(|client, _| client.sent());
            self.outcome.faults.append(&mut server.state.lock().faults);
        }
        Ok(())
    }
}
