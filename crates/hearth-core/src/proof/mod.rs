//! Hashes and proofs: the root of a log, and the root of a state.
