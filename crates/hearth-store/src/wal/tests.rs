//! Stories of crashes and damage.
