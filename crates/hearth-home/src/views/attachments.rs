//! Getting an attachment: from a member's own records, from memory, or from the host.

use std::collections::HashMap;
use std::time::Duration;

use hearth_core::wire::PostStatus;
use hearth_core::wire::call::{BodyRef, GetParts};
use hearth_core::{Attachment, Blob, Cid, GroupId, PostAt, PostUri, Record};

use super::{CONFIRM_PATIENCE, Visit};
use crate::Error;
use crate::api::{Fetched, File, GetAttachment};
use crate::home::Home;
use crate::link::Link;
use crate::members::Member;
use crate::store::records;

/// Parts that are asked for at once. Their owner goes on sending those that miss a reply.
const BATCH: usize = 8;
/// How long a call may take. The host waits eight seconds for an owner.
const PATIENCE: Duration = Duration::from_secs(15);
/// A file is unavailable once this many calls in a row have brought none of it.
const MISSES: u8 = 2;
/// The host answers a repeated miss from memory for a moment.
const MISS_STAY: Duration = Duration::from_millis(300);

impl Home {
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
        let group = match group {
            Some(name) => self.group_named(member, &name).await?,
            None => self.group_of(member, uri).await?,
        };
        let visit = self.visit(member, group, CONFIRM_PATIENCE).await?;
        visit.view(&mut self.link.lock())?;
        let unknown = || {
            Error::NotFound(format!(
                "the post {uri} is not in this group, or not saved yet"
            ))
        };
        let at = self.place_of(visit, uri.post).await.ok_or_else(unknown)?;
        let (post, record) = self.record_at(visit, at, uri).await?;
        let attachment = record.and_then(|it| it.attachments.into_iter().nth(file.into()));
        let attachment = attachment.ok_or_else(|| {
            Error::NotFound("the post has no such attachment; `hearth read` lists them".into())
        })?;
        let held = self.link.lock().files.get(group, post, file);
        let bytes = match held {
            Some(bytes) => bytes,
            None => self.assemble(member, group, post, &attachment).await?,
        };

        // That took time, and the post may have been retracted meanwhile.
        let mut link = self.link.lock();
        if current(visit, &mut link, at, uri)?.0 != post {
            return Err(unavailable());
        }
        link.files.insert(group, post, file, bytes.clone());
        let Attachment { name, kind, .. } = attachment;
        let file = File {
            name,
            kind,
            bytes,
            keep_metadata: false,
        };
        let as_of = visit.view(&mut link)?.1;
        Ok(Fetched { file, as_of })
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
        self.until(self.fetch_deadline(visit), settled).await;
        let (post, body) = current(visit, &mut self.link.lock(), at, uri)?;
        // What is withheld from the group is withheld from its author's housemates too.
        let get = match uri.owner == visit.member.did {
            true => records::get,
            false => records::get_shown,
        };
        let own = self.db.read(move |db| get(db, group, &post)).await?;
        let body = own.map(|own| own.bytes).or(body).ok_or_else(unavailable)?;
        Ok((post, Record::read(&body)))
    }

    async fn assemble(
        &self,
        member: &Member,
        group: GroupId,
        post: BodyRef,
        attachment: &Attachment,
    ) -> Result<Blob, Error> {
        let refs = attachment.parts.iter().map(|&cid| BodyRef { cid, ..post });
        let refs: Vec<_> = refs.collect();
        let own = self
            .db
            .read(move |db| records::get_all(db, group, &refs))
            .await?;
        let parts = match own.len() == attachment.parts.len() {
            true => own.into_iter().map(|part| part.bytes).collect(),
            false => {
                self.fetch_parts(member, group, post, attachment.parts.clone(), false)
                    .await?
            }
        };
        Ok(attachment.join(&parts)?.into())
    }

    /// These parts, in order, from the host. With `warm` they only reach its caches.
    pub(crate) async fn fetch_parts(
        &self,
        member: &Member,
        group: GroupId,
        post: BodyRef,
        cids: Vec<Cid>,
        warm: bool,
    ) -> Result<Vec<Blob>, Error> {
        let (mut found, mut misses) = (HashMap::new(), 0);
        loop {
            let missing = cids.iter().filter(|cid| !found.contains_key(*cid));
            let parts: Vec<_> = missing.take(BATCH).copied().collect();
            if parts.is_empty() {
                return Ok(cids
                    .iter()
                    .filter_map(|cid| found.get(cid).cloned().flatten())
                    .collect());
            }
            let asked = GetParts {
                group,
                post,
                parts: parts.clone(),
                warm,
            };
            let reply = self.call_within(PATIENCE, &member.device, asked).await;
            let reply = reply.map_err(|problem| {
                Error::Unavailable(format!(
                    "the attachment cannot be fetched now: {}",
                    problem.message
                ))
            })?;
            found.extend(reply.parts.into_iter().map(|part| (part.cid, part.bytes)));
            let came = parts.iter().filter(|cid| found.contains_key(*cid)).count();
            misses = if came == 0 { misses + 1 } else { 0 };
            if misses == MISSES {
                return Err(unavailable());
            } else if came < parts.len() {
                tokio::time::sleep(MISS_STAY).await;
            }
        }
    }
}

/// The version that the view shows of a post, and its body if that is held.
fn current(
    visit: Visit,
    link: &mut Link,
    at: PostAt,
    uri: PostUri,
) -> Result<(BodyRef, Option<Blob>), Error> {
    let post = visit.view(link)?.0.post(at).filter(|post| post.uri == uri);
    let post = post.ok_or_else(unavailable)?;
    match post.status {
        PostStatus::Retracted => Err(Error::NotFound("the post is retracted".into())),
        PostStatus::Hidden => Err(Error::NotFound("the post is hidden by a moderator".into())),
        _ => Ok((BodyRef { uri, cid: post.cid }, post.body)),
    }
}

fn unavailable() -> Error {
    Error::Unavailable(
        "the attachment is unavailable; try again when its owner's server is online".into(),
    )
}
