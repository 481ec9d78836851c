//! Fetching a member's records from their host, after they have lost every device.
//!
//! The host signs which versions are current, and each record is checked against that. A record is
//! stored first, and its [edit](super::refetching) then, so that no edit is here without a text that the host has.

use hearth_core::wire::call::{
    Absent, Body, BodyRef, GetBodies, GetOwnPosts, GetParts, OwnVersion, Part,
};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Cid, GroupId, PostUri, Record};

use super::Checked;
use super::Owning;
use crate::Error;
use crate::api::{FetchRecords, FetchedRecords};
use crate::members::Member;
use crate::store::groups::Membership;
use crate::store::recovered::Recovered;
use crate::store::{records, restored, rooms};
use crate::views::{CONFIRM_PATIENCE, attachments};

/// One call asks for records until they have this many bytes.
const CALL_BYTES: u32 = 64 << 10;

impl Owning {
    /// Takes up a group, and fetches what this server lacks of the member's posts and edits in one stretch of its log.
    pub(crate) async fn fetch_records(
        &self,
        member: &Member,
        FetchRecords { group, after }: FetchRecords,
    ) -> Result<FetchedRecords, Error> {
        let (owner, versions) = (member.did, true);
        let unchecked = self.db.read(move |db| restored::groups_of(db, &owner));
        if unchecked.await?.contains(&group) {
            self.check_posts(member, group).await?;
        }
        let request = GetOwnPosts {
            versions,
            ..GetOwnPosts::after(group, after)
        };
        let listed = self.views.own_edits(member, request).await;
        let (list, edits) = listed.map_err(failure)?;
        let is_forgotten = self.link.lock().has_forgotten(group, &owner);
        if after == 0 && !is_forgotten {
            let (standing, since) = (None, 0);
            let memberships = vec![Membership {
                group,
                member: owner,
                standing,
                since,
            }];
            self.keep(
                member,
                Checked {
                    memberships,
                    ..Checked::default()
                },
            )
            .await?;
            // Someone who has gone from a private group is refused, and so learns where they stand.
            self.views.visit(member, group, CONFIRM_PATIENCE).await.ok();
        }
        // After a loss, a private group gives them only to a device that it trusts.
        let (around, epoch, is_public) = {
            let mut link = self.link.lock();
            let core = link.client().view(group).and_then(|it| it.core());
            let is_public = core.is_some_and(|it| it.is_public());
            (link.group_around(group), link.host.epoch, is_public)
        };
        if !is_public {
            (self.writes.returner.send_vouch((around, owner), epoch)).await?;
        }
        let current = list
            .posts
            .iter()
            .filter_map(|it| Some((PostUri { owner, post: it.id }, it.version?)));
        let current = Vec::from_iter(current);
        let lacking = self.db.read(move |db| {
            let mut lacking = Vec::new();
            for (uri, version) in current {
                if !records::is_whole(
                    db,
                    group,
                    &BodyRef {
                        uri,
                        cid: version.cid,
                    },
                )? {
                    lacking.push((uri, version));
                }
            }
            Ok(lacking)
        });
        let lacking = lacking.await?;
        let (mut rest, mut records, mut withheld) = (lacking.iter().copied().peekable(), 0, 0);
        while rest.peek().is_some() {
            let (mut some, mut size_bytes) = (Vec::new(), 0);
            while let Some(next) = rest.next_if(|_| size_bytes < CALL_BYTES) {
                size_bytes = next.1.size.saturating_add(size_bytes);
                some.push(next);
            }
            let (whole, refused) = self.fetch_versions(member, group, &some).await?;
            (records, withheld) = (records + whole, withheld + refused);
        }
        if !is_forgotten {
            let retracted = list.posts.iter().filter(|it| it.retracted).map(|it| it.id);
            (self.keep_edits(member, (group, list.epoch), edits, retracted.collect())).await?;
        }
        Ok(FetchedRecords {
            records,
            missing: lacking.len() as u64 - records,
            withheld,
            next: list.more.then_some(list.last),
        })
    }

    /// Stores what the host has of these versions, and says how many came with all their files, and how many it withholds.
    async fn fetch_versions(
        &self,
        member: &Member,
        group: GroupId,
        versions: &[(PostUri, OwnVersion)],
    ) -> Result<(u64, u64), Error> {
        let refs = Vec::from_iter(
            versions
                .iter()
                .map(|&(uri, it)| BodyRef { uri, cid: it.cid }),
        );
        let reply = self
            .link
            .call(
                &member.device,
                GetBodies {
                    group,
                    refs,
                    hidden: true,
                },
            )
            .await
            .map_err(failure)?;
        let (mut checked, mut whole) = (Checked::default(), 0);
        for &(uri, OwnVersion { edit, seq, cid, .. }) in versions {
            let is_it = |it: &&Body| it.uri == uri && Cid::of(&it.bytes) == cid;
            let Some(record) = reply.bodies.iter().find(is_it).cloned() else {
                continue;
            };
            let pinned = Record::parts_of(&record.bytes);
            let ask = GetParts {
                group,
                post: BodyRef { uri, cid },
                parts: pinned.iter().map(|it| it.cid).collect(),
                warm: false,
                hidden: true,
            };
            let mut parts = Vec::new();
            let came = |new: Vec<Part>| {
                parts.extend(new.into_iter().filter_map(|it| it.bytes));
                Ok(())
            };
            let fetched = self.views.fetch_parts(member, ask, came).await;
            whole += u64::from(fetched.is_ok());
            checked.recovered.push(Recovered {
                group,
                edit,
                seq,
                record,
                parts,
            });
            // So that only one post's files are in memory.
            if !pinned.is_empty() {
                self.keep(member, std::mem::take(&mut checked)).await?;
            }
            // Only the host's word makes a file missing. Otherwise the fetch has broken off.
            if fetched != Err(attachments::unavailable()) {
                fetched?;
            }
        }
        self.keep(member, checked).await?;
        let withheld = reply.absent.iter().filter(|it| it.why == Absent::Withheld);
        match reply.stale && reply.bodies.len() < versions.len() {
            true => Err(Error::Unavailable(
                "the host cannot tell just now which of your texts it has".into(),
            )),
            false => Ok((whole, withheld.count() as u64)),
        }
    }

    pub(super) async fn keep(&self, member: &Member, mut checked: Checked) -> Result<(), Error> {
        checked.is_fetched = true;
        let did = member.did;
        let room = self.db.read(move |db| rooms::of(db, &did)).await?;
        if !checked.recovered.is_empty() && room.is_some_and(|it| it.used() >= it.limit) {
            return Err(rooms::full());
        }
        let _turn = self.intake.turn(member).await;
        self.take_in(member.did, checked, &Default::default(), false)
            .await
            .map(drop)
    }
}

fn failure(problem: Problem) -> Error {
    match problem.error {
        ProblemCode::NotFound => Error::NotFound(
            "the host has no such group, you never joined it, or this device is revoked".into(),
        ),
        _ => Error::Unavailable(problem.message),
    }
}
