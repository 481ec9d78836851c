//! Handing another of a member's servers the records that came back from the host without their edits.

use std::collections::BTreeMap;
use std::io;

use hearth_client::peer::{Failure, Session, TlsLine};
use hearth_core::{EditId, Hash, Invalid, cbor};

use super::site::Resident;
use crate::Error;
use crate::store::records;
use crate::store::recovered::{self, Recovered};

impl Resident {
    async fn recovered_edits(&self) -> Result<Vec<(EditId, u32)>, Error> {
        let did = self.member.did;
        self.peers
            .db
            .read(move |db| recovered::edits(db, &did))
            .await
    }

    /// Two servers with the same digest have nothing to give each other.
    pub(super) async fn recovered_digest(&self) -> Result<Hash, Error> {
        let edits = self.recovered_edits().await?;
        Ok(Hash::of(&[&cbor::encode(&edits)]))
    }

    pub(super) async fn sync_recovered(
        &self,
        session: &mut Session<TlsLine>,
    ) -> Result<(), Failure> {
        let ours = self.recovered_edits().await.map_err(io::Error::from)?;
        let (theirs, did) = (session.swap(&ours).await?, self.member.did);
        let [ours, theirs] = [ours, theirs].map(BTreeMap::<_, _>::from_iter);
        for taking in [session.dialled(), !session.dialled()] {
            let (giver, taker) = if taking {
                (&theirs, &ours)
            } else {
                (&ours, &theirs)
            };
            // A fetch that broke off may have left either with only some of the parts.
            for (&edit, _) in giver
                .iter()
                .filter(|(edit, held)| taker.get(edit) < Some(held))
            {
                if !taking {
                    let whole = self.peers.db.read(move |db| {
                        let with_parts = |it: Recovered| {
                            Ok(Recovered {
                                parts: records::parts(db, it.group, &it.record)?,
                                ..it
                            })
                        };
                        recovered::get_own(db, &did, edit)?
                            .map(with_parts)
                            .transpose()
                    });
                    session.send(&whole.await.map_err(io::Error::from)?).await?;
                } else if let Some(it) = session.receive_long::<Option<Recovered>>().await? {
                    if (it.edit, it.record.uri.owner) != (edit, did) {
                        return Err(Invalid::Mismatch("a recovered record").into());
                    }
                    self.keep_recovered(it.checked()?)
                        .await
                        .map_err(io::Error::from)?;
                }
            }
        }
        // Neither side calls the sync done before the other has stored its part.
        session.swap(&()).await
    }
}
