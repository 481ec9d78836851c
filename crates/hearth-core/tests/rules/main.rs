//! The rules, told as short stories about one group.

mod invites;
mod late_edits;
mod managing;
mod moderating;
mod names;
mod reactions;
mod resetting;
mod stage;
mod waiting;
