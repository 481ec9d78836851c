//! Keeping one copy of what several new private logs have in common.
//!
//! Version 7 of the rules fills a log in one command, and none of that can be stored before the command ends. Logs that
//! one run founds for the same holders have the same entries but the first, and so nearly the same pages and blocks.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use hearth_core::{Did, Page, PageKey};

use super::group::{Group, Held};
use super::space::Space;
use crate::log::block::Device;

/// The pages, blocks and devices of the logs so far.
#[derive(Default)]
pub(super) struct Alike {
    pages: HashMap<PageKey, Vec<Arc<Page>>>,
    blocks: HashSet<Bytes>,
    devices: HashMap<Did, Arc<Device>>,
}

impl Alike {
    /// Has a log use an earlier one's copy of each new page, block and device that they have alike.
    pub(super) fn share(&mut self, space: &Space, log: &mut Group) {
        let mut unflushed = space.unflushed_devices.lock();
        for (number, device) in &mut log.changes.devices {
            let known = (self.devices.entry(device.author)).or_insert_with(|| device.clone());
            if known == device {
                *device = known.clone();
                unflushed.insert((space.keys(log.number), *number), known.clone());
            }
        }
        drop(unflushed);
        for key in &log.dirty_pages {
            let Some(held) = log.pages.peek_mut(key) else {
                continue;
            };
            let (page, known) = (held.take(), self.pages.entry(*key).or_default());
            let same = known.iter().find(|it| ***it == page).cloned();
            *held = Held::Alike(same.unwrap_or_else(|| {
                let new = Arc::new(page);
                known.push(new.clone());
                new
            }));
        }
        for block in log.unflushed.iter_mut().chain(&mut log.changes.blocks) {
            match self.blocks.get(&block.bytes) {
                Some(same) => block.bytes = same.clone(),
                None => _ = self.blocks.insert(block.bytes.clone()),
            }
        }
    }
}
