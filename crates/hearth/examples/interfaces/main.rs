//! Times everyday operations through each interface, in a small and a large group, and checks every
//! answer. It needs a running `hearth dev --dir DIR`.
//!
//!     cargo run --release -p hearth --example interfaces -- DIR target/release/hearth

mod home;
mod host;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hearth_core::{Action, Did, EditId, GroupId};
use home::Home;
use host::{Host, Socket, Xrpc};
use rand::Rng;
use serde_json::Value;

/// How often each quick operation is timed.
const SAMPLES: usize = 50;
const PAGE_POSTS: u32 = 50;

/// A public group with one channel, whose posts' texts are their indexes.
#[derive(Clone, Copy)]
struct Place {
    group: GroupId,
    channel: EditId,
}

/// One member's way in. Each call returns once its answer is final, and fails unless that is good.
trait Interface {
    fn found(&mut self) -> Result<()>;
    fn join(&mut self, place: Place) -> Result<Did>;
    fn post(&mut self, place: Place, text: &str) -> Result<()>;
    fn ban(&mut self, place: Place, member: Did) -> Result<()>;
    /// The texts of the posts below an index, oldest first. A retracted one has none.
    fn page(&mut self, place: Place, before: u32) -> Result<Vec<Option<String>>>;
    /// The member with this number.
    fn member(&mut self, place: Place, number: u32) -> Result<Did>;
    /// Makes many posts, in whatever way is quickest.
    fn post_many(&mut self, place: Place, count: usize) -> Result<()>;
    /// Retracts all of this member's posts there.
    fn retract_all(&mut self, place: Place) -> Result<()>;
}

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(Into::into).collect();
    let [dir, hearth] = &arguments[..] else {
        anyhow::bail!("usage: interfaces DIR HEARTH");
    };
    let plan: Value = serde_json::from_slice(&std::fs::read(dir.join("dev.json"))?)?;
    let node = plan["processes"][0]["address"].as_str();
    let node = node.context("dev.json names no node")?;
    let node = node.trim_start_matches("ws://").parse()?;

    for (members, posts, own_posts) in [(100, 200, 50), (50_000, 300_000, 10_000)] {
        println!("{members} members, {posts} posts: median and slowest, in ms");
        let interfaces: [(_, Box<dyn Interface>); 4] = [
            ("WebSocket", Box::new(Host::new(Socket::open(node)?))),
            ("XRPC", Box::new(Host::new(Xrpc::open(node)?))),
            ("home API", Box::new(Home::new(dir.join("home-a"), None)?)),
            (
                "command",
                Box::new(Home::new(dir.join("home-b"), Some(hearth))?),
            ),
        ];
        for (name, mut interface) in interfaces {
            let mut founder = Host::new(Socket::open(node)?);
            let (place, dids) = founder.populate(members, posts)?;
            print!("  {name:9}");
            time("found", SAMPLES, |_| interface.found())?;
            let mut member = None;
            time("join", 1, |_| {
                interface.join(place).map(|did| member = Some(did))
            })?;
            let member = member.context("it joined")?;
            founder.save(place, vec![(Action::HandOver { member }, None)])?;
            read_and_write(&mut *interface, place, &dids, posts, own_posts)?;
            println!();
        }
    }
    Ok(())
}

fn read_and_write(
    interface: &mut dyn Interface,
    place: Place,
    members: &[Did],
    posts: u32,
    own_posts: usize,
) -> Result<()> {
    let mut rng = rand::rng();
    time("page", SAMPLES, |_| {
        let before = rng.random_range(PAGE_POSTS..=posts);
        let expected = (before - PAGE_POSTS..before).map(|index| Some(index.to_string()));
        let page = interface.page(place, before)?;
        ensure!(page.into_iter().eq(expected), "a wrong page below {before}");
        Ok(())
    })?;
    time("member", SAMPLES, |_| {
        let at = rng.random_range(0..members.len());
        let found = interface.member(place, at as u32 + 1)?;
        ensure!(found == members[at], "a wrong member");
        Ok(())
    })?;
    time("post", SAMPLES, |_| interface.post(place, "hello"))?;
    time("ban", SAMPLES, |at| interface.ban(place, members[at]))?;

    interface.post_many(place, own_posts - SAMPLES)?;
    let name = format!("retract {own_posts}");
    time(&name, 1, |_| interface.retract_all(place))?;
    for before in [posts + PAGE_POSTS, posts + own_posts as u32] {
        let page = interface.page(place, before)?;
        ensure!(
            page == [const { None }; PAGE_POSTS as usize],
            "a retracted post shows"
        );
    }
    Ok(())
}

fn time(name: &str, samples: usize, mut work: impl FnMut(usize) -> Result<()>) -> Result<()> {
    let mut took_ms = Vec::new();
    for at in 0..samples {
        let start = Instant::now();
        work(at).with_context(|| format!("{name} failed"))?;
        took_ms.push(start.elapsed().as_secs_f64() * 1e3);
    }
    took_ms.sort_by(f64::total_cmp);
    match took_ms[..] {
        [only] => print!(" | {name} {only:.1}"),
        _ => print!(
            " | {name} {:.1} {:.1}",
            took_ms[samples / 2],
            took_ms[samples - 1]
        ),
    }
    Ok(())
}
