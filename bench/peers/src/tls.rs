//! A certificate for one run.

use anyhow::Result;
use rcgen::{CertifiedKey, KeyPair};

/// Where every server listens, and the name on the certificate.
pub const HOST: &str = "127.0.0.1";

/// It is its own issuer, so whoever is to trust it takes it as a root.
pub fn certificate() -> Result<CertifiedKey<KeyPair>> {
    Ok(rcgen::generate_simple_self_signed([HOST.to_owned()])?)
}
