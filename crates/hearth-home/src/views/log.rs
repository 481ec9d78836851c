//! Telling a member where a group's whole log can be had.

use super::Views;
use crate::Error;
use crate::api::LogLocation;
use crate::members::Member;

impl Views {
    pub(crate) async fn locate_log(
        &self,
        member: &Member,
        group: &str,
    ) -> Result<LogLocation, Error> {
        let group = self.group_named(member, group).await?;
        let link = self.link.lock();
        if link.servers().is_empty() {
            let why = "no server is known; start the personal server with --server ADDRESS";
            return Err(Error::Unavailable(why.into()));
        }
        Ok(LogLocation {
            group,
            servers: link.servers(),
            host: link.host_key(),
            serial: link.host().serial,
            roots: link.network().roots().cloned(),
            vetting: link.network().vetting(),
            fence: (link.host().is_fenced).then(|| {
                link.host()
                    .fence
                    .0
                    .iter()
                    .map(ToString::to_string)
                    .collect()
            }),
            author: member.did,
            key: member.device.key.public(),
            grant: member.device.grant,
        })
    }
}
