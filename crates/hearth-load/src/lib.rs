//! Runs workloads against real Hearth servers, measures them and checks the promises.
//!
//! A coordinator ([`run`]) starts a [`cluster`] and some worker processes ([`work`]). Its planner
//! decides every operation of the [`workload`]; the workers carry them out with the real client,
//! and say what they sent and got. That record is measured and [`check`]ed, and becomes a [`Report`].

pub mod check;
mod clock;
pub mod cluster;
mod control;
mod draw;
pub mod fleet;
mod gauge;
mod keys;
mod measure;
pub mod peers;
mod plan;
mod population;
mod report;
mod run;
mod worker;
pub mod workload;

pub use gauge::{Counts, Spent, Steal, ThreadTime};
pub use measure::{CheckResult, Coverage, Figure, MetricResult, Summary};
pub use plan::Sent;
pub use report::{
    Complaints, Cores, Injected, LoadMachine, Outcome, Phase, Pooled, ProcessReport, Report, Work,
    Yield,
};
pub use run::{Options, run};
pub use worker::{Specimen, work};
