//! Where others reach this server, and which of their addresses it may dial.

use hearth_client::peer::{Card, Endpoint};
use hearth_core::Device;

use crate::Error;
use crate::fence::Fence;

#[derive(Default)]
pub(crate) struct Reach {
    /// What peers dial, if this server listens for them.
    pub(crate) endpoint: Option<Endpoint>,
    /// The origin of the web app, to which invites lead.
    pub(crate) page_origin: String,
    pub(crate) fence: Fence,
}

impl Reach {
    /// What others need to reach the member of this device.
    pub(crate) fn card(&self, device: &Device) -> Result<Card, Error> {
        let endpoint = self.endpoint.clone().ok_or_else(|| {
            Error::Invalid("this personal server does not listen for peers; start it with --peer-listen IP:PORT".into())
        })?;
        Ok(Card {
            key: device.key.public(),
            endpoint,
        })
    }
}
