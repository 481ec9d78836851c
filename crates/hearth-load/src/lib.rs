//! Runs workloads against real Hearth servers, measures them and checks the promises.

pub mod check;
