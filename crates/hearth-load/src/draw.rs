//! The schema's distributions, and seeded streams to draw them from.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, StandardNormal, Zipf};
use sha2::{Digest, Sha256};

use crate::workload::Size;

/// A stream of random numbers that is the same on every platform.
pub(crate) type Stream = rand_xoshiro::Xoshiro256PlusPlus;

/// The standard normal distribution's 99th percentile.
const NORMAL_P99: f64 = 2.326_347_874;

/// Bytes that depend only on the seed, a purpose and an index.
pub(crate) fn secret(seed: u64, purpose: &str, index: u64) -> [u8; 32] {
    let hash = Sha256::new()
        .chain_update(seed.to_le_bytes())
        .chain_update(index.to_le_bytes());
    hash.chain_update(purpose).finalize().into()
}

/// A stream of its own for one purpose, so that draws for one never shift those for another.
pub(crate) fn stream(seed: u64, purpose: &str, index: u64) -> Stream {
    Stream::from_seed(secret(seed, purpose, index))
}

/// A place in `candidates`, which must not be empty. The k-th has weight `1/k^skew`.
pub(crate) fn skewed(rng: &mut Stream, candidates: Range<usize>, skew: f64) -> usize {
    let count = candidates.len();
    if count == 1 || skew == 0.0 {
        return rng.random_range(candidates);
    }
    let zipf = Zipf::new(count as f64, skew).expect("there are candidates and skews are validated");
    candidates.start + (rng.sample(zipf) as usize).clamp(1, count) - 1
}

/// A lognormal size, capped.
pub(crate) fn size(rng: &mut Stream, Size([median, p99, max]): Size) -> u32 {
    if median == p99 {
        return median.min(max).round() as u32;
    }
    let normal: f64 = rng.sample(StandardNormal);
    (median * (p99 / median).powf(normal / NORMAL_P99))
        .min(max)
        .round() as u32
}

/// An exponential amount with the given mean.
pub(crate) fn exponential(rng: &mut Stream, mean: f64) -> f64 {
    mean * rng.sample::<f64, _>(Exp1)
}

/// A uniform amount in an inclusive window.
pub(crate) fn within(rng: &mut Stream, [from, to]: [f64; 2]) -> f64 {
    from + (to - from) * rng.random::<f64>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skew_weights_the_kth_candidate_by_its_power() {
        for skew in [0.0, 0.5, 1.0, 2.0] {
            let mut rng = stream(1, "test", 0);
            let mut counts = [0.0; 10];
            for _ in 0..200_000 {
                counts[skewed(&mut rng, 5..15, skew) - 5] += 1.0 / 200_000.0;
            }
            let weight = |k: usize| (k as f64 + 1.0).powf(-skew);
            let total: f64 = (0..10).map(weight).sum();
            for (k, share) in counts.into_iter().enumerate() {
                assert!(
                    (share - weight(k) / total).abs() < 0.005,
                    "skew {skew}, place {k}"
                );
            }
        }
    }

    #[test]
    fn a_size_has_its_median_p99_and_cap() {
        let mut rng = stream(1, "test", 0);
        let wanted = Size([270.0, 800.0, 1000.0]);
        let mut sizes: Vec<u32> = (0..100_000).map(|_| size(&mut rng, wanted)).collect();
        sizes.sort_unstable();
        assert!((266..=274).contains(&sizes[50_000]));
        assert!((780..=820).contains(&sizes[99_000]));
        assert_eq!(sizes.last(), Some(&1000));
    }
}
