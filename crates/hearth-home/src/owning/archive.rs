//! Listing, exporting and importing all that is a member's.
//!
//! An export holds every edit with its signature, so the server that imports it can check each one,
//! and can carry those that are still pending without the key that signed them.

use futures_util::future::join_all;
use hearth_core::wire::call::Body;
use hearth_core::{Did, FORMAT_VERSION, GroupId, Invalid, PostUri, Run};
use rusqlite::Connection;

use crate::Error;
use crate::api::{
    Archive, Import, Imported, Item, KnownDevice, ListRecords, OwnRecord, PAGE_ITEMS, Records,
};
use crate::home::Home;
use crate::members::Member;
use crate::store::edits::{self, Fate, Stored};
use crate::store::groups::{self, Membership};
use crate::store::{members, records};
use crate::views::{CONFIRM_PATIENCE, text_of};
use crate::writes::Prepared;

impl Home {
    pub(crate) async fn records(
        &self,
        member: &Member,
        request: ListRecords,
    ) -> Result<Records, Error> {
        let did = member.did;
        let only = match request.group {
            Some(name) => Some(self.group_named(member, &name).await?),
            None => None,
        };
        let all = self.db.read(move |db| with_records(db, &did)).await?;
        let wanted = all
            .into_iter()
            .filter(|(stored, _)| only.is_none_or(|only| only == stored.group));
        let records = wanted.filter_map(|(stored, record)| {
            Some(OwnRecord {
                text: text_of(&record?.bytes)?,
                cid: stored.edit.action.content()?.cid,
                edit: self.link.lock().state_of(&stored),
            })
        });
        Ok(Records {
            records: records.collect(),
        })
    }

    pub(crate) async fn export(&self, member: &Member) -> Result<Archive, Error> {
        let did = member.did;
        let memberships = self.link.lock().memberships(&did);
        let items = self.db.read(move |db| {
            let mut items = vec![Item::Member {
                v: FORMAT_VERSION,
                did,
            }];
            items.extend(members::devices(db, &did)?.into_iter().map(Item::Device));
            let tombstones = records::tombstones(db, &did)?.into_iter();
            items.extend(tombstones.map(|(group, post)| Item::Tombstone { group, post }));
            items.extend(memberships.iter().map(|it| Item::Group { group: it.group }));
            items.extend(with_records(db, &did)?.into_iter().map(exported));
            Ok(items)
        });
        Ok(Archive {
            items: items.await?,
        })
    }

    pub(crate) async fn import(
        &self,
        member: &Member,
        Import { items }: Import,
    ) -> Result<Imported, Error> {
        Invalid::within("the number of items", items.len(), PAGE_ITEMS)?;
        let did = member.did;
        let checked = tokio::task::spawn_blocking(move || Checked::of(did, items)).await;
        let checked = checked.map_err(std::io::Error::other)??;
        let _turn = member.turn.lock().await;
        let (checked, added) = self.db.write(move |db| checked.store(db, &did)).await?;

        let mut imported = Imported::default();
        {
            let mut link = self.link.lock();
            for membership in &checked.memberships {
                link.keep_seat(membership.group, did);
            }
            for (group, uri) in checked.tombstones {
                link.client().erase(group, uri);
            }
            for edit in added {
                imported.edits += 1;
                if edit.stored.fate == Fate::Pending {
                    imported.pending += 1;
                    link.send(&edit.stored, edit.record, edit.backlog)?;
                }
            }
        }
        // Where the member stands is for the host to say, not the file.
        let groups = checked
            .memberships
            .iter()
            .map(|membership| membership.group);
        join_all(groups.map(|group| self.visit(member, group, CONFIRM_PATIENCE))).await;
        Ok(imported)
    }
}

fn with_records(db: &Connection, did: &Did) -> Result<Vec<(Stored, Option<Body>)>, Error> {
    let all = edits::newest(db, did, None, None)?.into_iter();
    all.map(|stored| stored.record(db).map(|record| (stored, record)))
        .collect()
}

fn exported((stored, record): (Stored, Option<Body>)) -> Item {
    let (verdict, refusal) = match stored.fate {
        Fate::Pending => (None, None),
        Fate::Decided(verdict) => (Some(verdict), None),
        Fate::Refused(message) => (None, Some(message)),
    };
    Item::Edit {
        run: stored.run,
        verdict,
        refusal,
        uncached: record.as_ref().is_some_and(|record| record.uncached),
        text: record.as_ref().and_then(|record| text_of(&record.bytes)),
        body: record.map(|record| record.bytes),
    }
}

/// Part of an export whose every edit is the member's own, with the record that it pins.
#[derive(Default)]
struct Checked {
    devices: Vec<KnownDevice>,
    tombstones: Vec<(GroupId, PostUri)>,
    memberships: Vec<Membership>,
    edits: Vec<Prepared>,
}

impl Checked {
    fn of(member: Did, items: Vec<Item>) -> Result<Self, Error> {
        let Some(&Item::Member { v, did }) = items.first() else {
            return Err(Error::Invalid(
                "an export begins with its member; this one is cut".into(),
            ));
        };
        Invalid::known_version(v)?;
        if did != member {
            return Err(Error::Invalid(format!(
                "this is an export of {did}, and you act as {member}; bring them here with \
                 `hearth account recover` or `hearth device request`, and name them with --as"
            )));
        }
        let mut checked = Self::default();
        for item in items.into_iter().skip(1) {
            match item {
                Item::Member { .. } => {
                    return Err(Invalid::Shape("an export has one member").into());
                }
                Item::Device(device) => checked.devices.push(device),
                Item::Tombstone { group, post } => {
                    checked.tombstones.push((
                        group,
                        PostUri {
                            owner: member,
                            post,
                        },
                    ));
                }
                Item::Group { group } => {
                    checked.memberships.push(Membership {
                        group,
                        member,
                        standing: None,
                        since: 0,
                    });
                }
                Item::Edit {
                    run,
                    verdict,
                    refusal,
                    body,
                    uncached,
                    ..
                } => {
                    Run::open(&run)?.verify()?;
                    let fate = verdict.map(Fate::Decided).or(refusal.map(Fate::Refused));
                    let stored = Stored::open(run, fate.unwrap_or(Fate::Pending))?;
                    let pinned = stored.edit.action.content();
                    if stored.author != member
                        || body
                            .as_ref()
                            .is_some_and(|body| !pinned.is_some_and(|it| it.matches(body)))
                    {
                        return Err(Invalid::Mismatch("an edit's author or record").into());
                    }
                    let record = stored.uri().zip(body).map(|(uri, bytes)| Body {
                        uri,
                        bytes,
                        uncached,
                    });
                    checked.edits.push(Prepared {
                        stored,
                        record,
                        backlog: true,
                    });
                }
            }
        }
        Ok(checked)
    }

    /// Returns the rest, and the edits that are new, each with its record unless that is retracted.
    fn store(mut self, db: &Connection, did: &Did) -> Result<(Self, Vec<Prepared>), Error> {
        self.devices
            .iter()
            .try_for_each(|device| members::note_device(db, did, device))?;
        self.tombstones
            .iter()
            .try_for_each(|(group, uri)| records::retract(db, *group, uri))?;
        self.memberships
            .iter()
            .try_for_each(|membership| groups::put_membership(db, membership))?;
        let mut added = Vec::new();
        for mut edit in self.edits.drain(..) {
            if edit.store(db)? {
                edit.record = edit.stored.record(db)?;
                added.push(edit);
            }
        }
        Ok((self, added))
    }
}
