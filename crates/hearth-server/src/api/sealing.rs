//! Lending a TLS session's sending key to a walker, so that a send touches none of the session's memory.
//!
//! rustls keeps the session: the handshake, all reading, alerts and changes of key. Only the count of records is
//! ours, and it travels with the library's own encrypter, so no number is used twice. A session that writes while its
//! key is lent fails.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustls::crypto::cipher::{
    AeadKey, Iv, MessageDecrypter, MessageEncrypter, OutboundOpaqueMessage, OutboundPlainMessage,
    Tls13AeadAlgorithm, UnsupportedOperationError,
};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite,
    Tls13CipherSuite,
};

/// The most plain bytes in a record.
const RECORD_BYTES: usize = 16 << 10;

thread_local! {
    /// While [`Loan::after`] runs, the last key that was used.
    static USED: RefCell<Option<Option<Keeper>>> = const { RefCell::new(None) };
}

/// The usual cryptography, with keys of TLS 1.3 that can be lent.
pub(super) fn provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> =
        LazyLock::new(|| lending(hearth_client::tls_provider()));
    PROVIDER.clone()
}

/// The same for any cryptography. Its new suites are never freed.
pub(super) fn lending(mut provider: CryptoProvider) -> Arc<CryptoProvider> {
    for suite in &mut provider.cipher_suites {
        if let SupportedCipherSuite::Tls13(usual) = suite {
            *usual = Box::leak(Box::new(Lending(usual).suite()));
        }
    }
    provider.into()
}

struct Lending(&'static Tls13CipherSuite);

impl Lending {
    /// A key may seal only so many records. rustls counts its own, so it gets half, and borrowers the rest.
    fn records_each(&self) -> u64 {
        self.0.common.confidentiality_limit / 2
    }

    fn suite(self) -> Tls13CipherSuite {
        Tls13CipherSuite {
            common: CipherSuiteCommon {
                confidentiality_limit: self.records_each(),
                ..self.0.common
            },
            hkdf_provider: self.0.hkdf_provider,
            quic: None,
            aead_alg: Box::leak(Box::new(self)),
        }
    }
}

impl Tls13AeadAlgorithm for Lending {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let encrypter = self.0.aead_alg.encrypter(key, iv);
        let added_bytes = encrypter.encrypted_payload_len(0);
        let key = Key {
            encrypter,
            next: 0,
            for_borrowers: self.records_each(),
        };
        Box::new(Keeper(Arc::new(Mutex::new(Some(key))), added_bytes))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        self.0.aead_alg.decrypter(key, iv)
    }

    fn key_len(&self) -> usize {
        self.0.aead_alg.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct Key {
    encrypter: Box<dyn MessageEncrypter>,
    /// The next record's number.
    next: u64,
    /// How many more records borrowers may seal.
    for_borrowers: u64,
}

impl Key {
    fn seal(&mut self, message: OutboundPlainMessage) -> Result<OutboundOpaqueMessage, Error> {
        let number = self.next;
        self.next = number.checked_add(1).ok_or(Error::EncryptError)?;
        self.encrypter.encrypt(message, number)
    }
}

/// What a session has in place of its key: the key unless it is lent, and what sealing adds to a record.
#[derive(Clone)]
struct Keeper(Arc<Mutex<Option<Key>>>, usize);

impl MessageEncrypter for Keeper {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage,
        _: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        USED.with_borrow_mut(|used| used.as_mut().map(|it| it.replace(self.clone())));
        (self.0.lock().as_mut().ok_or(Error::EncryptError)?).seal(message)
    }

    fn encrypted_payload_len(&self, plain_bytes: usize) -> usize {
        plain_bytes + self.1
    }
}

/// A session's key, which goes back to it when this is dropped.
pub(super) struct Loan {
    key: Option<Key>,
    keeper: Keeper,
}

impl Loan {
    /// Runs `write`, which may write to one session, and borrows the key that it used last, if it says that
    /// all has been sent.
    pub(super) fn after(write: impl FnOnce() -> bool) -> Option<Self> {
        USED.set(Some(None));
        let is_sent = write();
        let keeper = USED.take().flatten().filter(|_| is_sent)?;
        let key = keeper.0.lock().take();
        Some(Self { key, keeper })
    }

    /// Appends the records of `plain`, unless the key has too few left.
    pub(super) fn seal(&mut self, plain: &[u8], records: &mut Vec<Vec<u8>>) -> Option<()> {
        let (key, parts) = (self.key.as_mut()?, plain.chunks(RECORD_BYTES));
        key.for_borrowers = key.for_borrowers.checked_sub(parts.len() as u64)?;
        for part in parts {
            let message = OutboundPlainMessage {
                typ: ContentType::ApplicationData,
                version: ProtocolVersion::TLSv1_2,
                payload: part.into(),
            };
            // A failure leaves a gap in the numbers, for which the client ends the session.
            records.push(key.seal(message).ok()?.encode());
        }
        Some(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        *self.keeper.0.lock() = self.key.take();
    }
}
