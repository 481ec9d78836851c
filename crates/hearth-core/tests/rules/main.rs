//! The rules, told as short stories about one group.

mod late_edits;
mod managing;
mod moderating;
mod stage;
mod waiting;
