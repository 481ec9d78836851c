//! The rules, told as short stories about one group.

mod invites;
mod late_edits;
mod losses;
mod managing;
mod moderating;
mod names;
mod overtaken;
mod random_losses;
mod reactions;
mod resetting;
mod returning;
mod returning_late;
mod revoking;
mod sealing;
mod stage;
mod turns;
mod waiting;
