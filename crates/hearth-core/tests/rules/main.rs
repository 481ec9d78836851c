//! The rules, told as short stories about one group.

mod any_order;
mod doubting;
mod invites;
mod known_issues;
mod late_edits;
mod losses;
mod managing;
mod moderating;
mod names;
mod pinning;
mod random_losses;
mod ranking;
mod reactions;
mod resetting;
mod returning;
mod returning_late;
mod revoking;
mod room;
mod sealing;
mod sight;
mod stage;
mod turns;
mod twins;
mod vouching;
mod waiting;
