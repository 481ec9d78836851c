//! The cryptography beneath TLS, for clients and servers alike.
//!
//! A relay encrypts each frame once for every reader, so the cipher's speed bounds its crowd. See
//! `journal/bytes.md`.

use tokio_rustls::rustls::CipherSuite;
use tokio_rustls::rustls::crypto::{CryptoProvider, aws_lc_rs, ring};

/// AWS-LC, with AES-128 first, as browsers have it. Its ciphers give way to those of *ring* where
/// those are faster.
pub fn tls_provider() -> CryptoProvider {
    let mut provider = aws_lc_rs::default_provider();
    if has_only_narrow_vector_aes() {
        provider.cipher_suites = ring::DEFAULT_CIPHER_SUITES.to_vec();
    }
    (provider.cipher_suites).sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider
}

/// AWS-LC uses vector AES only with AVX-512, and *ring* only with AVX2.
fn has_only_narrow_vector_aes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}
