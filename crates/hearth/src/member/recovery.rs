//! Getting a member's groups and records back from their host.

use std::fmt;

use anyhow::{Result, ensure};
use hearth_core::GroupId;
use hearth_core::wire::call::ListGroups;
use hearth_home::api::{FetchRecords, FindGroups};
use serde::Serialize;

use super::Session;

/// What has come back.
#[derive(Default, Serialize)]
pub(super) struct Fetched {
    groups: Vec<GroupId>,
    records: u64,
    missing: u64,
    pub(super) withheld: u64,
}

impl fmt::Display for Fetched {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (groups, records) = (self.groups.len(), self.records);
        write!(
            out,
            "Found {groups} of your groups, and fetched {records} of your posts."
        )?;
        if self.missing > 0 {
            write!(
                out,
                " The host did not give the text or a file of {} more, which it no longer has.",
                self.missing
            )?;
        }
        if self.withheld > 0 {
            write!(
                out,
                " It withholds {} of those, as while a group is sealed, so run `hearth fetch-records` again later.",
                self.withheld
            )?;
        }
        Ok(())
    }
}

impl Fetched {
    fn add(&mut self, session: &Session, group: GroupId) -> Result<()> {
        let mut next = Some(0);
        while let Some(after) = next {
            let some = session.home.call(&FetchRecords { group, after })?;
            self.records += some.records;
            self.missing += some.missing;
            self.withheld += some.withheld;
            next = some.next;
        }
        self.groups.push(group);
        Ok(())
    }
}

/// Fetches all that can be had. It fails if some group could not be searched, but only after the others have been.
pub(super) fn fetch(session: &Session) -> Result<Fetched> {
    let (mut fetched, mut outcome, mut is_stale) = (Fetched::default(), Ok(()), false);
    let mut list = ListGroups {
        own: true,
        ..ListGroups::default()
    };
    loop {
        let found = session.home.call(&FindGroups(list.clone()))?;
        for listed in found.groups {
            outcome = outcome.and(fetched.add(session, listed.group));
        }
        (list.cursor, is_stale) = (found.cursor, is_stale || found.stale);
        if list.cursor.is_none() {
            break;
        }
    }
    outcome?;
    ensure!(
        !is_stale,
        "the host could not search all its groups just now"
    );
    Ok(fetched)
}
