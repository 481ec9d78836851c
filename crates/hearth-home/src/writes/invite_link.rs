//! Invite links: `BASE?host=ADDRESS&key=KEY#CODE`.
//!
//! The code comes last, where every release looks for it, and in the fragment, which a browser does not
//! send. The query names the group's host, so that a server which has none can join from the link alone.

use std::io::ErrorKind;

use hearth_client::{Address, Dial};
use hearth_core::{GroupId, PublicKey};

use super::Writes;
use crate::Error;
use crate::store::settings::Host;
use crate::store::sign_ups;

/// The host's addresses in one link, at most.
const ADDRESSES: usize = 3;

impl Writes {
    /// The link for a code. If it lets newcomers sign up here, a browser can open it.
    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    pub(super) async fn invite_link(&self, group: GroupId, code: &str) -> String {
        let terms = self.db.read(move |db| sign_ups::terms(db, group)).await;
        let base = match terms {
            Ok(Some(terms)) if terms.people > 0 => format!("{}/join", self.reach.page_origin),
            _ => "web+hearth://join/".into(),
        };
        let link = self.link.lock();
        let hosts = link.servers_for_others().into_iter().take(ADDRESSES);
        let key = link.host_key().map(|key| ("key", key.to_string()));
        let query = Vec::from_iter(hosts.map(|it| ("host", it)).chain(key));
        let query = serde_urlencoded::to_string(query).expect("plain data");
        format!("{base}?{query}#{code}")
    }

    /// Takes the host that a link names, if this server has none. A link to another host is refused.
    pub(super) async fn heed_link(&self, link: &str) -> Result<(), Error> {
        let Some((servers, key)) = host_in(link)? else {
            return Ok(());
        };
        let _admitting = self.members.admitting.lock().await;
        let ours = self.link.lock().host().clone();
        if ours.key.is_some_and(|ours| ours != key) {
            return Err(Error::Invalid(
                "this invite is to a group on another host, and a personal server has only one; \
                 join from a new personal server"
                    .into(),
            ));
        }
        if !ours.servers.is_empty() || servers.is_empty() {
            return Ok(());
        }
        let fence = &self.reach.fence;
        for server in &servers {
            if let Err(error) = fence.resolve(server).await
                && error.kind() == ErrorKind::PermissionDenied
            {
                return Err(Error::Forbidden(format!(
                    "the invite's host is not dialled: {error}; if you trust it, start the \
                     personal server with --server {server}"
                )));
            }
        }
        self.link.lock().adopt_host(Host {
            servers: servers.iter().map(Address::to_string).collect(),
            key: Some(key),
            is_fenced: true,
            fence: fence.clone(),
            ..Host::default()
        })?;
        self.driver.save(false).await
    }
}

fn host_in(link: &str) -> Result<Option<(Vec<Address>, PublicKey)>, Error> {
    let query = link
        .rsplit_once('?')
        .and_then(|(_, rest)| rest.split('#').next());
    let pairs = serde_urlencoded::from_str::<Vec<(String, String)>>(query.unwrap_or_default());
    let (mut servers, mut key) = (Vec::new(), None);
    for (name, value) in pairs.unwrap_or_default() {
        match &*name {
            "host" if servers.len() < ADDRESSES => servers.push(value.parse()?),
            "key" => key = Some(value.parse()?),
            _ => {}
        }
    }
    Ok(key.map(|key| (servers, key)))
}
