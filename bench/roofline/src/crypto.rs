//! Signatures and hashes by Hearth's own functions, and the cipher of its TLS.

use std::hint::black_box;

use anyhow::{Result, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hearth_core::{Claim, Hash, SecretKey};

use crate::stopwatch::{cost, print};

const BATCH: usize = 64;

/// The most that one TLS record holds.
const RECORD_KIB: usize = 16;

pub(crate) fn measure() -> Result<()> {
    // A crowd has as many keys as writers, so no key is seen twice in a batch.
    let keys = [(); BATCH].map(|()| SecretKey::from_seed(&rand::random()));
    let message = Hash(rand::random());
    let claims = keys.each_ref().map(|key| Claim {
        key: key.public(),
        message,
        sig: key.sign(&message),
    });
    let sound = |holds: bool| {
        ensure!(holds, "a sound signature was refused");
        Ok(())
    };
    let alone_us = cost(BATCH, |place| sound(claims[place].holds()))?;
    print("Check a signature alone", alone_us);
    let batch_us = cost(8, |_| sound(Claim::all_hold(&claims, rand::random())))?;
    print("Check one in a batch of 64", batch_us / BATCH as f64);
    print("Sign", cost(BATCH, |place| Ok(keys[place].sign(&message)))?);

    for (name, bytes, count) in [("100 bytes", 100, 10_000), ("64 KiB", 64 << 10, 100)] {
        let input = vec![1; bytes];
        let hash_us = cost(count, |_| Ok(Hash::of(&[black_box(&input)])))?;
        print(&format!("SHA-256 of {name}"), hash_us);
    }

    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[1; 32])?);
    let mut record = vec![1; RECORD_KIB << 10];
    let seal_us = cost(500, |_| {
        let nonce = Nonce::assume_unique_for_key(rand::random());
        Ok(cipher.seal_in_place_separate_tag(nonce, Aad::empty(), &mut record)?)
    })?;
    print("AES-256-GCM, for each KiB", seal_us / RECORD_KIB as f64);
    Ok(())
}
