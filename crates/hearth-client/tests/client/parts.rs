//! A view that is stored in parts.

use std::collections::BTreeMap;

use hearth_client::*;
use hearth_core::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::host::{Host, react};
use crate::world::World;

#[derive(Default)]
struct Disk(BTreeMap<Vec<u8>, Vec<u8>>);

impl Disk {
    /// Returns how many bytes were written.
    fn write(&mut self, changes: Changes) -> usize {
        if changes.is_whole {
            self.0.clear();
        }
        let written = changes.parts.values().flatten().map(Vec::len).sum();
        for (name, bytes) in changes.parts {
            match bytes {
                Some(bytes) => self.0.insert(name, bytes),
                None => self.0.remove(&name),
            };
        }
        written
    }

    fn view(&self) -> Result<View, Invalid> {
        View::from_parts(self.0.clone().into_iter().collect())
    }

    fn holds(&self, text: &str) -> bool {
        let text = text.as_bytes();
        (self.0.values()).any(|part| part.windows(text.len()).any(|it| it == text))
    }
}

fn following(host: Host, start: Start) -> World {
    let following = Following {
        start,
        max_frame_bytes: 8 << 10,
        ..Following::default()
    };
    World::following(host, following)
}

fn catch_up(world: &mut World) {
    world.host.flush();
    world.sync();
}

fn changes(world: &mut World) -> Changes {
    world.client.take_changes(world.host.group).unwrap()
}

#[test]
fn the_parts_are_always_one_whole_view_and_keep_no_retracted_text() {
    let (mut rng, mut disk) = (SmallRng::seed_from_u64(7), Disk::default());
    let mut world = following(Host::new(), Start::Head);
    let (group, mut posts) = (world.host.group, Vec::new());
    catch_up(&mut world);
    disk.write(changes(&mut world));
    let (mut stored_seq, mut unwritten) = (world.view().seq(), None::<Changes>);
    for step in 0..400 {
        let text = format!("<text {step}>");
        let long = text.clone() + &"x".repeat(rng.random_range(0..1000));
        posts.push((world.host.post("ann", 0, &long), text));
        let (post, text) = posts[rng.random_range(0..posts.len())].clone();
        let retracts = rng.random_ratio(1, 4);
        if retracts {
            posts.retain(|it| it.0 != post);
            world.host.write("ann", Action::Retract { post });
        } else if rng.random_ratio(1, 4) {
            world.host.write("owner", react(post, true));
        }
        catch_up(&mut world);
        match rng.random_range(0..10) {
            // The disk fails, and then takes two changes together.
            0 if unwritten.is_none() => unwritten = Some(changes(&mut world)),
            draw if draw < 4 || unwritten.is_some() => {
                let earlier = unwritten.take().unwrap_or_else(|| changes(&mut world));
                disk.write(earlier.then(changes(&mut world)));
                let view = disk.view().unwrap();
                assert!(view.save() == world.view().save(), "{step}");
                stored_seq = view.seq();
                if draw == 3 {
                    world = following(world.host, Start::Saved(Box::new(view)));
                }
            }
            _ if world.view().has_stored_what_it_dropped() => {
                let erasures = world.client.take_erasures(group).unwrap();
                assert!(erasures.erases);
                disk.write(erasures);
            }
            _ => {}
        }
        assert_eq!(disk.view().unwrap().seq(), stored_seq);
        assert!(!(retracts && unwritten.is_none() && disk.holds(&text)));
    }
}

#[test]
fn a_new_post_writes_little_and_a_missing_page_is_noticed() {
    let (mut world, mut disk) = (following(Host::new(), Start::Head), Disk::default());
    for _ in 0..20 {
        world.host.chatter(100);
        catch_up(&mut world);
    }
    assert!(disk.write(changes(&mut world)) > 300_000);
    let view = Box::new(disk.view().unwrap());
    let mut world = following(world.host, Start::Saved(view));
    world.host.chatter(1);
    catch_up(&mut world);
    let changes = changes(&mut world);
    assert!(!changes.erases);
    assert!(disk.write(changes) < 32_000);
    let is_page = |name: &&Vec<u8>| name.windows(4).any(|it| it == b"page");
    let page = disk.0.keys().find(is_page).unwrap().clone();
    disk.0.remove(&page);
    assert!(disk.view().is_err());
}

#[test]
fn a_view_that_has_shrunk_drops_old_texts_from_the_disk_and_fetches_them_again() {
    let (mut world, mut disk) = (following(Host::new(), Start::Head), Disk::default());
    world.host.post("ann", 0, "the oldest");
    for _ in 0..20 {
        world.host.chatter(100);
        catch_up(&mut world);
    }
    let (group, oldest) = (world.host.group, world.read(0, Some(1), 1));
    let newest = world.read(0, None, 50);
    disk.write(changes(&mut world));
    assert!(disk.holds("the oldest") && world.view().size_bytes() > 500_000);
    world.client.shrink(group, 100_000);
    assert!(world.view().size_bytes() < 200_000);
    disk.write(world.client.take_erasures(group).unwrap());
    assert!(!disk.holds("the oldest"));
    assert_eq!(world.view().posts(0, None, 50), newest);
    assert_eq!(world.read(0, Some(1), 1), oldest);
}
