//! The durable outbox: every edit that a member made, signed, and what became of it.

use std::collections::HashSet;

use hearth_client::UNGUARDED;
use hearth_core::rules::Exclusion;
use hearth_core::wire::call::{Body, BodyRef};
use hearth_core::{
    Action, Blob, Class, Device, Did, Draft, Edit, EditId, Grounds, GroupId, Invalid, PostUri,
    PublicKey, Reason, Rejection, Run, Seq, Signature, Standing, Verdict,
};
use rusqlite::{Connection, Params, Row};

use super::unconfirmed::{PROOF, TEXT};
use super::unmet::doubts;
use super::{damaged, did, execute, guards, records, rows};
use crate::Error;
use crate::api::Status;

/// The refusal of an edit that a device told of after it was revoked.
pub(crate) const DISOWNED: &str = "A revoked device signed it, so this server does not send it.";

/// The refusal of an edit that has waited in vain for a lost one.
pub(crate) const LOST: &str = "It needs an edit that the host lost, whose author has not returned. \
    It is sent again by itself if they do.";

/// An earlier release's refusal of a text, or of what names one, behind a rejected change to private.
const NOT_SENT: &str = "You wrote this after making the group private, and that change was \
    rejected. So it was not sent, since anyone could have read it.";

/// The same behind a ban or removal.
pub(crate) const NOT_SENT_PAST_BAN: &str = "You wrote this after banning or removing someone, and \
    that was rejected. So it was not sent, since they could have read it.";

/// The refusal of a later edit that names one of those.
pub(crate) const NOT_SENT_WITH_POST: &str =
    "This builds on a post of yours that was not sent. Send that again first, and then this.";

/// The refusals of the edits that are [stopped](Stored::is_stopped).
const STOPS: [&str; 4] = [UNGUARDED, NOT_SENT, NOT_SENT_PAST_BAN, NOT_SENT_WITH_POST];

/// A withdrawal that is rejected for want of membership, or as made already, holds all the same.
const HOLDING: [Reason; 3] = [
    Reason::NotMember,
    Reason::NothingToRetract,
    Reason::AlreadyRetracted,
];

/// Whether the edit's body is withheld, for a [closing](super::closings) or a [device](super::unmet), and
/// whether its rejection is in doubt.
const WITHHELD: &str = concat!(
    "EXISTS (SELECT 1 FROM closings
    WHERE closings.grp = edits.grp AND unrecalled) OR edits.post NOT NULL AND ",
    super::unmet::waits!("edits.author", "edits.post"),
    " AS is_withheld, ",
    doubts!(),
    " AS is_doubted"
);

/// The edit that was [sent in place](super::resends) of a failed one, preferably one that stands.
/// For a copy, that is a later copy of the same edit.
const RESENT: &str = "CASE WHEN seq IS NULL AND NOT pending THEN (
    SELECT again.id FROM edits AS again INDEXED BY edits_by_nonce
    WHERE again.nonce IN (substr(edits.id, -8), edits.nonce) AND again.author = edits.author
        AND (again.nonce IS NOT edits.nonce OR again.id > edits.id AND EXISTS (
            SELECT 1 FROM edits AS first INDEXED BY resendable_edits
            WHERE first.seq IS NULL AND NOT first.withdraws AND substr(first.id, -8) = edits.nonce))
    ORDER BY again.seq IS NULL AND NOT again.pending, again.id LIMIT 1) END AS resent";

/// The places of the edits that the member `?1` is told are pending.
pub(super) const TOLD_PENDING: &str = concat!(
    "
    SELECT place FROM edits INDEXED BY pending_edits WHERE pending AND author = ?1
    UNION ALL SELECT place FROM edits INDEXED BY unconfirmed_edits
    WHERE unconfirmed AND seq IS NOT NULL AND author = ?1
    UNION ALL SELECT place FROM edits INDEXED BY doubted_edits WHERE doubted AND author = ?1 AND ",
    doubts!()
);

const UNSAVED_RETRACTIONS: &str =
    "WHERE author = ? AND withdraws AND post IS NOT NULL AND seq IS NULL ORDER BY place";

/// What became of an edit. Only a verdict is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Pending,
    Decided(Verdict),
    /// The host would not take it, for this reason, and stored no verdict.
    Refused(String),
}

impl Fate {
    pub(crate) fn of(verdict: Option<Verdict>, refusal: Option<String>) -> Self {
        (verdict.map(Self::Decided).or(refusal.map(Self::Refused))).unwrap_or(Self::Pending)
    }

    /// Whether it is that of an edit which is [stopped](Stored::is_stopped).
    pub(crate) fn is_stop(&self) -> bool {
        matches!(self, Self::Refused(it) if STOPS.contains(&&**it))
    }

    /// Whether it is a refusal in the host's words, and not one of this server's own.
    pub(crate) fn is_hosts_refusal(&self) -> bool {
        let own = [LOST, DISOWNED, super::forgotten::NO_SUCH_GROUP];
        matches!(self, Self::Refused(it) if !own.contains(&&**it)) && !self.is_stop()
    }

    /// What [`Fate::of`] takes.
    pub(crate) fn parts(self) -> (Option<Verdict>, Option<String>) {
        match self {
            Self::Pending => (None, None),
            Self::Decided(verdict) => (Some(verdict), None),
            Self::Refused(message) => (None, Some(message)),
        }
    }
}

/// One of a member's edits.
#[derive(Clone, Debug)]
pub(crate) struct Stored {
    pub(crate) group: GroupId,
    pub(crate) author: Did,
    /// The key that signed it.
    pub(crate) key: PublicKey,
    pub(crate) draft: Draft,
    pub(crate) edit: Edit,
    /// The edit in a signed run of its own, which anyone can carry.
    pub(crate) run: Blob,
    pub(crate) fate: Fate,
    /// The edit that was sent in its place, if it failed.
    pub(crate) resent: Option<EditId>,
    /// Whether its body may be given to nobody but the author's own devices.
    pub(crate) withheld: bool,
    /// Whether it was written for a private group.
    pub(crate) is_private: bool,
    /// What frees it from its `after`, if another device signed it and has given that.
    pub(crate) unchaining: Option<Signature>,
    /// The failed edits that [guard](guards) it, if it is a text.
    pub(crate) guards: Vec<EditId>,
    /// Whether it has a number, but its text is [unconfirmed](super::unconfirmed).
    pub(crate) awaits_text: bool,
    /// The same of its proof.
    pub(crate) awaits_proof: bool,
    /// Whether it is rejected, but a paired device [may overrule that](super::unmet).
    pub(crate) is_doubted: bool,
    /// Whether it must not be sent, since its text was [erased on a doubtful word](super::textless).
    pub(crate) is_textless: bool,
}

impl Stored {
    /// Reads a run of one edit. Its signature is not checked.
    pub(crate) fn open(run: Blob, fate: Fate) -> Result<Self, Invalid> {
        let mut open = Run::open(&run)?;
        let Ok([(id, edit)]) = <[_; 1]>::try_from(open.edits) else {
            return Err(Invalid::Shape("a stored run holds exactly one edit"));
        };
        let bytes = open.run.edits.remove(0);
        Ok(Self {
            group: open.group,
            author: open.run.author,
            key: open.run.key,
            draft: Draft { id, bytes },
            edit,
            run,
            fate,
            resent: None,
            withheld: false,
            is_private: false,
            unchaining: None,
            guards: Vec::new(),
            awaits_text: false,
            awaits_proof: false,
            is_doubted: false,
            is_textless: false,
        })
    }

    pub(crate) fn id(&self) -> EditId {
        self.draft.id
    }

    /// With the signature that lets the member's other devices free it from its `after`, if it may
    /// need that and `device` signed it.
    pub(crate) fn unchainable_by(mut self, device: &Device) -> Self {
        let may_wait = self.fate == Fate::Pending || self.is_stranded();
        if may_wait && self.edit.after.is_some() && self.key == device.key.public() {
            self.unchaining = Some(Grounds::unchaining(device, self.id()));
        }
        self
    }

    /// The author's post that this makes, revises or retracts.
    pub(crate) fn uri(&self) -> Option<PostUri> {
        PostUri::touched_by(self.author, self.id(), &self.edit.action)
    }

    /// The post that this retracts, unless it is known to be a revoked device's retraction.
    pub(crate) fn retracts(&self) -> Option<PostUri> {
        let retracts = matches!(self.edit.action, Action::Retract { .. });
        self.uri().filter(|_| retracts && !self.is_disowned())
    }

    /// The device that this revokes.
    pub(crate) fn revokes(&self) -> Option<PublicKey> {
        let Action::RevokeKey { key, .. } = self.edit.action else {
            return None;
        };
        Some(key)
    }

    /// The standing that this gives its author, if it is saved.
    pub(crate) fn moves_to(&self) -> Option<Standing> {
        match self.edit.action {
            Action::Found { .. } | Action::Join { .. } => Some(Standing::Active),
            Action::RequestJoin {} => Some(Standing::Requested),
            Action::Leave {} => Some(Standing::Left),
            Action::SetProfile { .. }
            | Action::HandOver { .. }
            | Action::Approve { .. }
            | Action::SetDoor { .. }
            | Action::SetName { .. }
            | Action::CreateInvite { .. }
            | Action::RevokeInvite { .. }
            | Action::CreateChannel { .. }
            | Action::CreatePrivateChannel { .. }
            | Action::RenameChannel { .. }
            | Action::CloseChannel { .. }
            | Action::LimitChannel { .. }
            | Action::CreateRole { .. }
            | Action::ChangeRole { .. }
            | Action::AssignRole { .. }
            | Action::Pin { .. }
            | Action::MovePin { .. }
            | Action::Unpin { .. }
            | Action::Hide { .. }
            | Action::Remove { .. }
            | Action::Ban { .. }
            | Action::BanAndHide { .. }
            | Action::Timeout { .. }
            | Action::GiveReason { .. }
            | Action::Post { .. }
            | Action::Revise { .. }
            | Action::React { .. }
            | Action::ClearReaction { .. }
            | Action::Retract { .. }
            | Action::Abandon { .. }
            | Action::RevokeKey { .. }
            | Action::Recall { .. }
            | Action::Report { .. }
            | Action::Vouch { .. }
            | Action::Claim { .. }
            | Action::EndSeal { .. }
            | Action::Prove { .. } => None,
        }
    }

    /// The record that this pins, unless that was erased.
    pub(crate) fn record(&self, db: &Connection) -> Result<Option<Body>, Error> {
        let Some((uri, content)) = self.uri().zip(self.edit.action.content()) else {
            return Ok(None);
        };
        let cid = content.cid;
        records::get(db, self.group, &BodyRef { uri, cid })
    }

    /// The parts of the attachments of `record`, which is this edit's.
    pub(crate) fn parts(&self, db: &Connection, record: Option<&Body>) -> Result<Vec<Blob>, Error> {
        record.map_or(Ok(Vec::new()), |record| {
            records::parts(db, self.group, record)
        })
    }

    /// Whether it is saved, or still may be.
    pub(crate) fn stands(&self) -> bool {
        self.fate == Fate::Pending || self.seq().is_some()
    }

    /// Whether it is in its group's log, or else an entry that made it needless.
    pub(crate) fn is_logged(&self) -> bool {
        match self.fate {
            Fate::Decided(Verdict::Rejected(why)) => {
                why.reason == Reason::NoChange && why.cause.is_some()
            }
            _ => self.seq().is_some(),
        }
    }

    /// Whether the host has it in its state, and so could lose it.
    pub(crate) fn took_effect(&self) -> bool {
        match self.fate {
            Fate::Decided(Verdict::Rejected(why)) => {
                match (&self.edit.action, why.reason) {
                    // The one bars a rejected post, and the other rests on a revocation that can be lost.
                    (Action::Retract { .. }, Reason::DependencyRejected)
                    | (Action::RevokeKey { .. }, Reason::NoChange) => true,
                    (action, reason) => {
                        action.class() == Class::Withdrawal && HOLDING.contains(&reason)
                    }
                }
            }
            _ => self.seq().is_some(),
        }
    }

    /// Whether this is a retraction that spares the device with this key one of its own. Another
    /// device's does only once the host has obeyed it, since that device may have been revoked.
    pub(crate) fn is_reliable(&self, this: PublicKey) -> bool {
        let holds = match self.fate {
            Fate::Pending => self.key == this,
            _ => self.took_effect(),
        };
        holds && matches!(self.edit.action, Action::Retract { .. })
    }

    /// Whether it was given up on without a verdict.
    pub(crate) fn is_refused(&self) -> bool {
        matches!(self.fate, Fate::Refused(_))
    }

    /// Whether it has waited in vain for a lost edit, and will be saved if that returns.
    pub(crate) fn is_stranded(&self) -> bool {
        matches!(&self.fate, Fate::Refused(message) if message == LOST)
    }

    /// Whether this server has given up on it for a closing that failed. Another may still send it.
    pub(crate) fn is_stopped(&self) -> bool {
        self.fate.is_stop()
    }

    /// Whether it failed for who signed it, so that another device's would not have.
    pub(crate) fn is_disowned(&self) -> bool {
        match &self.fate {
            Fate::Decided(Verdict::Rejected(why)) => why.reason == Reason::KeyRevoked,
            Fate::Refused(message) => message == DISOWNED,
            _ => false,
        }
    }

    /// Its number, if it is saved.
    pub(crate) fn seq(&self) -> Option<Seq> {
        match self.fate {
            Fate::Decided(Verdict::Saved(seq)) => Some(seq),
            _ => None,
        }
    }

    fn shapes(&self) -> bool {
        matches!(
            self.edit.action,
            Action::Found { .. }
                | Action::SetProfile { .. }
                | Action::CreateChannel { .. }
                | Action::CreatePrivateChannel { .. }
                | Action::RenameChannel { .. }
                | Action::CloseChannel { .. }
                | Action::LimitChannel { .. }
                | Action::SetDoor { .. }
                | Action::Timeout { .. }
                | Action::CreateRole { .. }
                | Action::ChangeRole { .. }
        )
    }
}

/// Adds an edit, and returns whether it is new. One that is here already only learns its fate,
/// as hearsay.
pub(crate) fn put(db: &Connection, stored: &Stored) -> Result<bool, Error> {
    let sql = "INSERT OR IGNORE INTO edits
               (id, author, grp, run, post, shapes, withdraws, nonce, unchaining, private, guards)
               VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    let withdraws = stored.edit.action.class() == Class::Withdrawal;
    let post = stored.uri().map(|uri| uri.post.0);
    let (id, author, run) = (stored.id(), stored.author.as_str(), &stored.run[..]);
    let params = (
        id.0,
        author,
        stored.group.0,
        run,
        post,
        stored.shapes(),
        withdraws,
        stored.edit.nonce.0,
        stored.unchaining.map(|it| it.0),
        stored.is_private,
        guards::encode(&stored.guards),
    );
    let added = execute(db, sql, params)? > 0;
    set_fate(db, id, &stored.fate, (!added, 0))?;
    Ok(added)
}

/// Records what the host said of an edit. Its verdict replaces hearsay. After a loss it also replaces
/// a rejection, as does hearsay that an attestation bears out.
pub(crate) fn settle(db: &Connection, id: EditId, fate: &Fate) -> Result<(), Error> {
    set_fate(db, id, fate, (false, PROOF))
}

/// An edit that gets a number with no proof also gets this [mark](super::unconfirmed).
fn set_fate(
    db: &Connection,
    id: EditId,
    fate: &Fate,
    (hearsay, mark): (bool, u8),
) -> Result<(), Error> {
    let (seq, rejection, refusal) = match fate {
        Fate::Pending => return Ok(()),
        Fate::Decided(Verdict::Saved(seq)) => (Some(seq), None, None),
        Fate::Decided(Verdict::Rejected(rejection)) => (None, Some(rejection), None),
        Fate::Refused(message) => (None, None, Some(message)),
    };
    if let Some(&why) = rejection {
        guards::note(db, id, Verdict::Rejected(why))?;
        super::unmet::doubt_rejection(db, id)?;
    }
    let reason = rejection.map(|rejection| rejection.reason as u8);
    let cause = rejection.and_then(|rejection| rejection.cause);
    let sql = "UPDATE edits SET seq = ?, reason = ?, cause = ?, refusal = ?, hearsay = ?5,
                   checked = 0, unconfirmed = unconfirmed | iif(seq IS NULL AND ?1 IS NOT NULL
                       AND NOT EXISTS (SELECT 1 FROM attested WHERE id = ?6 AND saved), ?7, 0)
               WHERE id = ?6 AND (coalesce(seq, reason) IS NULL
                   OR NOT ?5 AND ?4 IS NULL AND (hearsay OR seq IS NULL)
                   OR seq IS NULL AND ?1 IS NOT NULL
                       AND EXISTS (SELECT 1 FROM attested WHERE id = ?6 AND saved))";
    execute(db, sql, (seq, reason, cause, refusal, hearsay, id.0, mark)).map(drop)
}

/// Makes every edit that [took effect](Stored::took_effect) pending again.
pub(super) fn reopen(db: &Connection) -> Result<(), Error> {
    let reopen = "UPDATE edits SET seq = NULL, reason = NULL, cause = NULL, hearsay = 0";
    let rejected = select(db, "WHERE withdraws AND reason NOT NULL", [])?;
    for stored in rejected.iter().filter(|it| it.took_effect()) {
        execute(db, &format!("{reopen} WHERE id = ?"), [stored.id().0])?;
    }
    execute(db, &format!("{reopen} WHERE seq NOT NULL"), []).map(drop)
}

/// The edit with this id.
pub(crate) fn get(db: &Connection, id: EditId) -> Result<Option<Stored>, Error> {
    Ok(select(db, "WHERE id = ?", [id.0])?.pop())
}

/// Whether this is an edit of the member's that they are told is pending.
pub(crate) fn is_pending(db: &Connection, author: &Did, id: EditId) -> Result<bool, Error> {
    let sql = concat!(
        "SELECT 1 FROM edits WHERE id = ? AND author = ?
               AND (pending OR unconfirmed AND seq IS NOT NULL OR ",
        doubts!(),
        ")"
    );
    Ok(db.prepare_cached(sql)?.exists((id.0, author.as_str()))?)
}

/// Whether there is an edit with this id.
pub(crate) fn exists(db: &Connection, id: EditId) -> Result<bool, Error> {
    Ok(db
        .prepare_cached("SELECT 1 FROM edits WHERE id = ?")?
        .exists([id.0])?)
}

/// Every member's edits that the host has not answered, oldest first, but for those that are
/// [returning](super::returning).
pub(crate) fn unanswered(db: &Connection) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE place IN (SELECT place FROM edits INDEXED BY pending_edits WHERE pending
               UNION ALL SELECT place FROM edits WHERE hearsay)
               AND place NOT IN (SELECT place FROM returns) ORDER BY place";
    select(db, sql, [])
}

/// One member's pending edits to a group, oldest first.
pub(crate) fn pending_in(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE pending AND author = ? AND grp = ? ORDER BY place";
    select(db, sql, (author.as_str(), group.0))
}

/// The newest of those, or the newest before the one at a place, with its own place.
pub(crate) fn pending_before(
    db: &Connection,
    author: &Did,
    group: GroupId,
    place: Option<i64>,
) -> Result<Option<(i64, Stored)>, Error> {
    let sql = format!(
        "SELECT run, seq, reason, cause, refusal, place, unchaining, private, guards, unconfirmed, {WITHHELD}
         FROM edits INDEXED BY pending_edits
         WHERE pending AND author = ? AND grp = ? AND place < ? ORDER BY place DESC LIMIT 1"
    );
    let params = (author.as_str(), group.0, place.unwrap_or(i64::MAX));
    Ok(rows(db, &sql, params, |row| Ok((row.get(5)?, stored(row)?)))?.pop())
}

/// How many of a member's edits they are told are pending.
pub(crate) fn count_pending(db: &Connection, author: &Did) -> Result<u64, Error> {
    let sql = format!("SELECT count(*) FROM ({TOLD_PENDING})");
    Ok(db.query_row(&sql, [author.as_str()], |row| row.get(0))?)
}

/// A member's newest `limit` edits, or those of them with one status, oldest first.
pub(crate) fn newest(
    db: &Connection,
    author: &Did,
    status: Option<Status>,
    limit: Option<u32>,
) -> Result<Vec<Stored>, Error> {
    let only = match status {
        None => "",
        Some(Status::Pending) => &format!("AND place IN ({TOLD_PENDING})"),
        Some(Status::Saved) => "AND seq IS NOT NULL AND NOT unconfirmed",
        Some(Status::Lost) => "AND seq IS NULL AND refusal IS ?2",
        Some(Status::Rejected) => concat!(
            "AND seq IS NULL AND NOT pending AND refusal IS NOT ?2 AND NOT ",
            doubts!()
        ),
    };
    let index = match status {
        None | Some(Status::Saved | Status::Pending) => "edits_by_author",
        Some(_) => "unsaved_edits",
    };
    let sql = format!("INDEXED BY {index} WHERE author = ?1 {only} ORDER BY place DESC LIMIT ?3");
    let params = (author.as_str(), LOST, limit.map_or(-1, i64::from));
    let mut edits = select(db, &sql, params)?;
    edits.reverse();
    Ok(edits)
}

/// A member's first edit after the one at `place`, with its own place.
pub(crate) fn next(
    db: &Connection,
    author: &Did,
    place: u64,
) -> Result<Option<(u64, Stored)>, Error> {
    let sql = format!(
        "SELECT run, seq, reason, cause, refusal, place, unchaining, private, guards, unconfirmed, {WITHHELD} FROM edits
               WHERE author = ? AND place > ? ORDER BY place LIMIT 1"
    );
    let placed = |row: &Row| Ok((row.get(5)?, stored(row)?));
    Ok(rows(db, &sql, (author.as_str(), place), placed)?.pop())
}

/// The owner's edits to one post, oldest first.
pub(crate) fn of_post(db: &Connection, uri: &PostUri) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY edits_by_post WHERE post = ? AND author = ? ORDER BY place";
    select(db, sql, (uri.post.0, uri.owner.as_str()))
}

/// A member's changes to a group's profile, channels and roles that a view at `seq` does not show
/// but may come to: those saved later, in their order, and then those pending.
pub(crate) fn shaping(
    db: &Connection,
    author: &Did,
    group: GroupId,
    seq: Seq,
) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY shaping_edits WHERE shapes AND author = ? AND grp = ?
               AND (pending OR seq > ?) ORDER BY pending, seq, place";
    select(db, sql, (author.as_str(), group.0, seq))
}

/// Those of them that make the group private, or keep it so.
pub(crate) fn changes_to_private(
    db: &Connection,
    author: &Did,
    group: GroupId,
    seq: Seq,
) -> Result<Vec<EditId>, Error> {
    let closes = |it: &&Stored| Exclusion::of(&it.edit.action).is_some_and(Exclusion::is_private);
    let unseen = shaping(db, author, group, seq)?;
    Ok(unseen.iter().filter(closes).map(Stored::id).collect())
}

/// Every member's rejected edits other than to posts, and those that are [stopped](Stored::is_stopped).
pub(crate) fn failed_deeds_and_stopped(db: &Connection) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY resendable_edits WHERE seq IS NULL AND NOT withdraws
               AND (post IS NULL AND reason NOT NULL OR refusal IN (?, ?, ?, ?))";
    select(db, sql, STOPS)
}

/// A member's edits to a group, other than to posts, that a view at `seq` does not show: unsaved ones,
/// and later ones.
pub(crate) fn unseen_deeds(
    db: &Connection,
    author: &Did,
    group: GroupId,
    seq: Seq,
) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE author = ? AND grp = ? AND post IS NULL AND (seq IS NULL OR seq > ?)";
    select(db, sql, (author.as_str(), group.0, seq))
}

/// The founding of a group by a member, and the channel that was made with it.
pub(crate) fn founding(
    db: &Connection,
    author: &Did,
    group: GroupId,
) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY shaping_edits WHERE shapes AND author = ? AND grp = ?
               ORDER BY place LIMIT 2";
    select(db, sql, (author.as_str(), group.0))
}

/// A member's revocations of devices.
pub(crate) fn revocations(db: &Connection, author: &Did) -> Result<Vec<Stored>, Error> {
    let sql = "WHERE author = ? AND withdraws AND post IS NULL ORDER BY place";
    let mut all = select(db, sql, [author.as_str()])?;
    all.retain(|stored| matches!(stored.edit.action, Action::RevokeKey { .. }));
    Ok(all)
}

/// A member's retractions that are pending, or that failed for who signed them.
pub(crate) fn unsaved_retractions(db: &Connection, author: &Did) -> Result<Vec<Stored>, Error> {
    let mut all = select(db, UNSAVED_RETRACTIONS, [author.as_str()])?;
    all.retain(|stored| stored.stands() || stored.is_disowned());
    Ok(all)
}

/// The retractions by a member's revoked devices that the member has yet to sign again or dismiss.
#[expect(clippy::expect_used, reason = "a retraction names a post")]
pub(crate) fn disowned_retractions(db: &Connection, author: &Did) -> Result<Vec<Stored>, Error> {
    let sql = "INDEXED BY failed_withdrawals WHERE author = ? AND post IS NOT NULL
               AND withdraws AND coalesce(reason, refusal) IS NOT NULL AND NOT dismissed
               AND (reason = ? OR refusal = ?) ORDER BY place";
    let (mut open, mut seen) = (Vec::new(), HashSet::new());
    for stored in select(
        db,
        sql,
        (author.as_str(), Reason::KeyRevoked as u8, DISOWNED),
    )? {
        let uri = stored.uri().expect("a retraction names a post");
        let again = |other: &Stored| {
            (other.group, &other.edit.action) == (stored.group, &stored.edit.action)
                && !other.is_disowned()
        };
        if seen.insert((stored.group, uri)) && !of_post(db, &uri)?.iter().any(again) {
            open.push(stored);
        }
    }
    Ok(open)
}

/// Whether a post has a retraction that the device with this key can [rely on](Stored::is_reliable).
pub(crate) fn is_reliably_retracted(
    db: &Connection,
    (group, uri): (GroupId, &PostUri),
    this: PublicKey,
) -> Result<bool, Error> {
    let is_enough = |it: &Stored| it.group == group && it.is_reliable(this);
    Ok(of_post(db, uri)?.iter().any(is_enough))
}

/// The groups in which a post has only retractions that this device cannot rely on.
#[expect(clippy::expect_used, reason = "a retraction names a post")]
pub(crate) fn with_doubtful_retractions(
    db: &Connection,
    author: &Did,
    this: PublicKey,
) -> Result<HashSet<GroupId>, Error> {
    let mut groups = HashSet::new();
    for stored in select(db, UNSAVED_RETRACTIONS, [author.as_str()])? {
        let uri = stored.uri().expect("a retraction names a post");
        if !(stored.is_reliable(this) || is_reliably_retracted(db, (stored.group, &uri), this)?) {
            groups.insert(stored.group);
        }
    }
    Ok(groups)
}

/// Stops offering a member's [`disowned_retractions`].
pub(crate) fn dismiss_retractions(db: &Connection, author: &Did) -> Result<(), Error> {
    let sql = "UPDATE edits SET dismissed = 1 WHERE author = ?
               AND withdraws AND coalesce(reason, refusal) IS NOT NULL AND NOT dismissed
               AND (reason = ? OR refusal = ?)";
    execute(
        db,
        sql,
        (author.as_str(), Reason::KeyRevoked as u8, DISOWNED),
    )
    .map(drop)
}

/// The pending retractions that were signed by the key which this edit revokes, if it revokes one.
pub(crate) fn behind_revocation(db: &Connection, id: EditId) -> Result<Vec<Stored>, Error> {
    let Some(revocation) = select(db, "WHERE id = ? AND withdraws AND post IS NULL", [id.0])?.pop()
    else {
        return Ok(Vec::new());
    };
    let sql = "INDEXED BY pending_edits WHERE pending AND author = ? AND grp = ? AND withdraws AND post NOT NULL
               AND place NOT IN (SELECT place FROM returns) ORDER BY place";
    let mut found = select(db, sql, (revocation.author.as_str(), revocation.group.0))?;
    found.retain(|it| Some(it.key) == revocation.revokes());
    Ok(found)
}

/// The members who have pending edits, each with every group that those are for.
pub(crate) fn waiting(db: &Connection) -> Result<Vec<(Did, GroupId)>, Error> {
    let sql = "SELECT DISTINCT author, grp FROM edits INDEXED BY pending_edits WHERE pending";
    rows(db, sql, [], |row| {
        Ok((did(row, "author")?, GroupId(row.get(1)?)))
    })
}

pub(super) fn select(
    db: &Connection,
    rest: &str,
    params: impl Params,
) -> Result<Vec<Stored>, Error> {
    let sql = format!(
        "SELECT run, seq, reason, cause, refusal, unchaining, private, guards, unconfirmed, {RESENT}, {WITHHELD} FROM edits {rest}"
    );
    rows(db, &sql, params, |row| {
        let resent = row.get::<_, Option<_>>("resent")?.map(EditId);
        let stored = stored(row)?;
        Ok(Stored {
            resent,
            is_textless: super::textless::waits(db, &stored)?,
            ..stored
        })
    })
}

fn stored(row: &Row) -> Result<Stored, Error> {
    let stored = Stored::open(row.get::<_, Vec<u8>>(0)?.into(), fate(row)?).map_err(damaged)?;
    let marks = (stored.seq()).map_or(Ok(0), |_| row.get::<_, u8>("unconfirmed"))?;
    Ok(Stored {
        withheld: row.get("is_withheld")?,
        is_doubted: row.get("is_doubted")?,
        is_private: row.get("private")?,
        guards: guards::read(row)?,
        awaits_text: marks & TEXT != 0,
        awaits_proof: marks & PROOF != 0,
        unchaining: row.get::<_, Option<_>>("unchaining")?.map(Signature),
        ..stored
    })
}

fn fate(row: &Row) -> Result<Fate, Error> {
    Ok(match (row.get(1)?, row.get::<_, Option<usize>>(2)?) {
        (Some(seq), _) => Fate::Decided(Verdict::Saved(seq)),
        (_, Some(reason)) => Fate::Decided(Verdict::Rejected(Rejection {
            reason: *Reason::ALL.get(reason).ok_or_else(|| damaged("a reason"))?,
            cause: row.get(3)?,
        })),
        _ => row
            .get::<_, Option<String>>(4)?
            .map_or(Fate::Pending, Fate::Refused),
    })
}
