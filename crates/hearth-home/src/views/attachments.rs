//! Getting an attachment: from a member's own records, from memory, or from the host.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use hearth_client::silence::Portion;
use hearth_core::wire::PostStatus;
use hearth_core::wire::call::{BodyRef, GetParts, Part};
use hearth_core::{Attachment, Blob, Cid, GroupId, PageKey, PostAt, PostUri, Record};

use super::Sought;
use super::Views;
use super::{CONFIRM_PATIENCE, Visit};
use crate::Error;
use crate::api::{AsOf, Fetched, File, GetAttachment};
use crate::link::Link;
use crate::link::{Download, Parts};
use crate::members::Member;
use crate::store::edits::{self, Stored};
use crate::store::{directives, records, recovered};

/// Parts that are asked for at once. Their owner goes on sending those that miss a reply.
const BATCH: RangeInclusive<usize> = 1..=8;
/// How long a call waits on a silent line. The host waits eight seconds for an owner.
const PATIENCE: Duration = Duration::from_secs(15);
/// A reply without parts that comes sooner than this means that their owner is not connected.
/// The host waits longer for one who is, even for a record that stands behind a part.
const AT_ONCE: Duration = Duration::from_millis(1200);
/// A file is unavailable after this many such replies in a row.
const MISSES: u8 = 2;
/// Or once an owner who is connected has sent no part for this long: one takes that at 16 kbit/s.
const OWNER_SILENCE: Duration = Duration::from_secs(30);
/// The host answers a repeated miss from memory for a moment.
const MISS_STAY: Duration = Duration::from_millis(300);

impl Views {
    pub(crate) async fn attachment(
        &self,
        member: &Member,
        request: GetAttachment,
    ) -> Result<Fetched, Error> {
        let GetAttachment {
            group,
            post: uri,
            file,
        } = request;
        let group = self.log_named(member, group, uri).await?;
        let own = |file, stale| {
            let as_of = AsOf {
                stale,
                ..AsOf::NOTHING
            };
            Fetched { file, as_of }
        };
        if let Some(file) = self.own_file(member, uri, file, false).await? {
            return Ok(own(file, false));
        }
        let (visit, at) = match self.shown_place(member, group, uri).await? {
            Ok(found) => found,
            // Neither a moderator nor an outage takes anything of a member's own.
            Err(refusal) => {
                let file = self.own_file(member, uri, file, true).await?;
                return Ok(own(file.ok_or(refusal)?, true));
            }
        };
        let (post, record) = self.record_at(visit, at, uri).await?;
        let attachment = nth(record, file)?;
        // Fetching takes time, and the post may be retracted meanwhile.
        let keep = |link: &mut Link, download| {
            if current(visit, link, at, uri)?.0 != post {
                return Err(unavailable());
            }
            link.files.insert(group, post, file, download);
            Ok(())
        };
        let held = self.link.lock().files.get(group, post, file);
        let bytes = match held.unwrap_or(Download::Begun(Parts::new())) {
            Download::Whole(bytes) => bytes,
            Download::Begun(mut parts) => {
                let cids = &attachment.parts;
                parts.extend(self.own_parts(group, post, cids).await?);
                let missing = cids.iter().filter(|cid| !parts.contains_key(cid));
                let ask = GetParts {
                    group,
                    post,
                    parts: missing.copied().collect(),
                    warm: false,
                    hidden: false,
                };
                let came = |new: Vec<Part>| {
                    parts.extend(new.into_iter().filter_map(|it| Some((it.cid, it.bytes?))));
                    keep(&mut self.link.lock(), Download::Begun(parts.clone()))
                };
                self.fetch_parts(member, ask, came).await?;
                let parts = cids.iter().filter_map(|cid| parts.get(cid).cloned());
                attachment.join(&Vec::from_iter(parts))?.into()
            }
        };
        let as_of = {
            let mut link = self.link.lock();
            keep(&mut link, Download::Whole(bytes.clone()))?;
            visit.view(&mut link)?.1
        };
        self.driver.save_view(group).await;
        let file = whole(attachment, bytes);
        Ok(Fetched { file, as_of })
    }

    /// Where a post is. The inner error says why the group does not show it to the member now.
    async fn shown_place<'a>(
        &self,
        member: &'a Member,
        group: GroupId,
        uri: PostUri,
    ) -> Result<Result<(Visit<'a>, PostAt), Error>, Error> {
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await;
        let visit = match visit.and_then(|it| it.view(&mut self.link.lock()).map(|_| it)) {
            Err(refusal @ (Error::Forbidden(_) | Error::Unavailable(_))) => {
                return Ok(Err(refusal));
            }
            seen => seen?,
        };
        let at = match self.place_of(visit, uri.post).await {
            Sought::Found(at) => at,
            Sought::Absent => {
                return Err(Error::NotFound(format!(
                    "the post {uri} is not in this group, or not saved yet"
                )));
            }
            Sought::Unknown => {
                return Ok(Err(Error::Unavailable(format!(
                    "the post {uri} is not among those that this server holds, and the host does \
                     not answer; try again when `hearth status` says connected"
                ))));
            }
        };
        self.load(visit, &[PageKey::timeline(at), PageKey::marks(at)])
            .await;
        let mut link = self.link.lock();
        let post = visit.view(&mut link)?.0.post(at);
        Ok(match post {
            Ok(Some(post)) if post.status == PostStatus::Hidden => Err(hidden()),
            _ => Ok((visit, at)),
        })
    }

    /// A file from the member's records, of a post that is pending or rejected, or may be saved.
    async fn own_file(
        &self,
        member: &Member,
        uri: PostUri,
        file: u8,
        may_be_saved: bool,
    ) -> Result<Option<File>, Error> {
        let did = member.did;
        let found = self.db.read(move |db| {
            let is_meant = |it: &Stored| {
                it.author == did && it.uri() == Some(uri) && (may_be_saved || it.seq().is_none())
            };
            let (group, record) = match edits::get(db, uri.post)?.filter(is_meant) {
                Some(post) => (post.group, post.record(db)?.ok_or_else(retracted)?),
                None => match recovered::of_post(db, &uri)? {
                    Some(it) if may_be_saved && uri.owner == did => (it.group, it.record),
                    _ => return Ok(None),
                },
            };
            if may_be_saved {
                directives::ensure_given(db, group, &uri)?;
            }
            let attachment = nth(Record::read(&record.bytes), file)?;
            let part =
                |&cid| records::get(db, group, &BodyRef { uri, cid })?.ok_or_else(unavailable);
            let parts = attachment.parts.iter().map(|cid| Ok(part(cid)?.bytes));
            let bytes = attachment.join(&parts.collect::<Result<Vec<_>, Error>>()?)?;
            Ok(Some(whole(attachment, bytes.into())))
        });
        found.await
    }

    /// A post's current version, and its record if its body is one.
    pub(crate) async fn record_at(
        &self,
        visit: Visit<'_>,
        at: PostAt,
        uri: PostUri,
    ) -> Result<(BodyRef, Option<Record>), Error> {
        let group = visit.group;
        let settled = |link: &mut Link| {
            let window = link
                .client()
                .posts(group, at.channel, Some(at.index + 1), 1);
            window?.settled.then_some(())
        };
        self.link.until(self.fetch_deadline(visit), settled).await;
        let (post, body) = current(visit, &mut self.link.lock(), at, uri)?;
        let get = match uri.owner == visit.member.did {
            true => records::get_own,
            false if self.link.lock().shows_records(group, uri.owner) => records::get_shown,
            false => |_: &_, _, _: &_| Ok(None),
        };
        let own = self.db.read(move |db| get(db, group, &post)).await?;
        let body = own.map(|own| own.bytes).or(body).ok_or_else(unavailable)?;
        Ok((post, Record::read(&body)))
    }

    /// Those of a post's parts that are among the members' own records.
    async fn own_parts(&self, group: GroupId, post: BodyRef, cids: &[Cid]) -> Result<Parts, Error> {
        let refs = Vec::from_iter(cids.iter().map(|&cid| BodyRef { cid, ..post }));
        let own = self.db.read(move |db| records::get_all(db, group, &refs));
        let named = own
            .await?
            .into_iter()
            .map(|it| (Cid::of(&it.bytes), it.bytes));
        Ok(named.collect())
    }

    /// Asks for all that `all` names, as many at a time as the line carries, and gives each lot
    /// to `came`.
    pub(crate) async fn fetch_parts(
        &self,
        member: &Member,
        mut all: GetParts,
        mut came: impl FnMut(Vec<Part>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (mut portion, mut misses, mut last_came) = (Portion::new(BATCH), 0, Instant::now());
        while !all.parts.is_empty() {
            let parts = Vec::from_iter(all.parts.iter().take(portion.size()).copied());
            let (count, asked) = (parts.len(), Instant::now());
            let reply = self
                .link
                .call_within(PATIENCE, &member.device, GetParts { parts, ..all });
            let reply = reply.await.map_err(|problem| {
                Error::Unavailable(format!(
                    "the attachment cannot be fetched now: {}",
                    problem.message
                ))
            })?;
            portion.took(asked.elapsed());
            // A node that is cut off cannot pass the parts on to the other replicas.
            if all.warm && reply.stale {
                return Err(unavailable());
            }
            let mut parts = reply.parts;
            parts.retain(|part| {
                let is_right = |bytes: &Blob| Cid::of(bytes) == part.cid;
                all.parts.contains(&part.cid) && part.bytes.as_ref().map_or(all.warm, is_right)
            });
            (all.parts).retain(|cid| parts.iter().all(|part| part.cid != *cid));
            let is_short = parts.len() < count;
            if parts.is_empty() {
                misses += u8::from(asked.elapsed() < AT_ONCE);
                if misses == MISSES || last_came.elapsed() > OWNER_SILENCE {
                    return Err(match reply.stale {
                        true => Error::Unavailable(
                            "the attachment is unavailable; the host cannot tell just now whether it has it".into(),
                        ),
                        false => unavailable(),
                    });
                }
            } else {
                (misses, last_came) = (0, Instant::now());
                came(parts)?;
            }
            if is_short {
                tokio::time::sleep(MISS_STAY).await;
            }
        }
        Ok(())
    }
}

/// The version that the view shows of a post, and its body if that is held.
fn current(
    visit: Visit,
    link: &mut Link,
    at: PostAt,
    uri: PostUri,
) -> Result<(BodyRef, Option<Blob>), Error> {
    let is_barred = link.client().is_barred(visit.group, &uri);
    let is_withheld = link.client().directives().withhold(visit.group, &uri.post);
    let post = visit.view(link)?.0.post(at).map_err(|_| unavailable())?;
    let post = post
        .filter(|post| post.uri == uri)
        .ok_or_else(unavailable)?;
    match post.status {
        PostStatus::Retracted => Err(retracted()),
        _ if is_withheld => Err(directives::refusal()),
        _ if is_barred => Err(retracted()),
        PostStatus::Hidden => Err(hidden()),
        // What is withheld from the group is withheld from its author's housemates too.
        _ if post.withheld && uri.owner != visit.member.did => Err(Error::Unavailable(
            "the post is withheld, since its group is sealed; see `hearth group show`".into(),
        )),
        _ => Ok((BodyRef { uri, cid: post.cid }, post.body)),
    }
}

fn nth(record: Option<Record>, file: u8) -> Result<Attachment, Error> {
    let attachment = record.and_then(|it| it.attachments.into_iter().nth(file.into()));
    attachment.ok_or_else(|| {
        Error::NotFound("the post has no such attachment; `hearth read` lists them".into())
    })
}

fn whole(Attachment { name, kind, .. }: Attachment, bytes: Blob) -> File {
    File {
        name,
        kind,
        bytes,
        keep_metadata: false,
    }
}

fn hidden() -> Error {
    Error::NotFound("the post is hidden by a moderator".into())
}

fn retracted() -> Error {
    Error::NotFound("the post is retracted".into())
}

/// The host has confirmed that it cannot get a part.
pub(crate) fn unavailable() -> Error {
    Error::Unavailable(
        "the attachment is unavailable; try again when its owner's server is online".into(),
    )
}
