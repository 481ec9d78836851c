//! What became of a write whose server stopped before it answered, as that server's folder tells.

use hearth_core::EditId;

use super::once;
use crate::Error;
use crate::api::{EditState, Status, Written};
use crate::folder::Folder;
use crate::keys::KeyFiles;
use crate::store::edits::{self, Stored};
use crate::store::{Database, resends};

const STOPPED: &str = "The personal server has stopped. It has stored this edit, and sends it when it \
    runs again.";

impl Folder {
    /// What was written for a caller's key, if anything.
    pub(crate) fn written_for(&self, once: &str) -> Result<Option<Written>, Error> {
        let made = Database::peek(&self.database(), |db| {
            let author = resends::author_with(db, resends::nonce_for(once))?;
            author.map_or(Ok(Vec::new()), |did| once::made_for(db, &did, once))
        })?;
        let Some(first) = made.first() else {
            return Ok(None);
        };
        let edits = made.iter().map(state_of).collect();
        match KeyFiles(self.keys()).load(first.key)? {
            Some(seed) => once::answer(first, edits, &seed.key(), once).map(Some),
            None => Ok(Some(edits.into())),
        }
    }

    /// The last edit that was sent in place of a rejected one, if any was.
    pub(crate) fn copy_of(&self, edit: EditId) -> Result<Option<Written>, Error> {
        let last = Database::peek(&self.database(), |db| {
            let first = edits::get(db, edit)?;
            first.map(|it| resends::latest(db, it)).transpose()
        })?;
        let copy = last.filter(|it| it.id() != edit);
        Ok(copy.map(|it| vec![state_of(&it)].into()))
    }
}

fn state_of(stored: &Stored) -> EditState {
    let mut state = EditState::on_disk(stored);
    if state.status == Status::Pending {
        (state.why, state.message) = (Some("unanswered".into()), Some(STOPPED.into()));
    }
    state
}
