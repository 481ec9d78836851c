//! `hearth cluster blank`: how many posts still have no text on the host.

use std::cmp::Reverse;
use std::fmt;

use axum::Json;
use axum::extract::State;

use super::{Admin, short_id};
use crate::bodies::Blanks;

/// The groups that are named.
const LISTED: usize = 20;

pub(super) async fn blank(State(Admin { bodies, .. }): State<Admin>) -> Json<Blanks> {
    let mut blanks = bodies.blanks().await;
    blanks.groups.sort_by_key(|it| Reverse(it.blank));
    Json(blanks)
}

impl fmt::Display for Blanks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let about = |sampled| if sampled { "about " } else { "" };
        let (mut blank, mut posts, mut sampled) = (0, 0, false);
        for group in &self.groups {
            (blank, posts) = (blank + group.blank, posts + group.posts);
            sampled |= group.sampled;
        }
        let all = about(sampled);
        writeln!(f, "The host has no text for {all}{blank} of {posts} posts.")?;
        for it in self.groups.iter().filter(|it| it.blank > 0).take(LISTED) {
            let (id, about) = (short_id::of(&it.group), about(it.sampled));
            writeln!(f, "  {id}  {about}{} of {}", it.blank, it.posts)?;
        }
        if self.uncounted > 0 {
            let count = self.uncounted;
            writeln!(f, "Groups left out, for want of a majority: {count}.")?;
        }
        Ok(())
    }
}
