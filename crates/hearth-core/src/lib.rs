//! Formats, rules, hashes and proofs.
