//! What the members do: found and join groups, and then write.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_client::Writing;
use hearth_client::peer::Site;
use hearth_core::{Action, Blob, Content, EditId, GroupId, Profile, Record, Salt};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::World;

/// How long the host may take over founding and joining.
const PATIENCE: Duration = Duration::from_secs(120);
/// Members' clocks are spread over two years.
const CLOCKS_US: std::ops::Range<u64> = 1_700_000_000_000_000..1_763_000_000_000_000;

pub(super) struct Group {
    pub(super) id: GroupId,
    /// Its servers. The first is its owner's.
    pub(super) members: Vec<usize>,
    /// The second is closed half way through the run.
    channels: Vec<EditId>,
    /// Every post so far.
    posts: Vec<EditId>,
}

impl World {
    /// Ends with every server holding a view of both its groups.
    pub(super) async fn found_groups(&mut self, count: usize) -> Result<()> {
        let greeted = |world: &Self| {
            world
                .servers
                .iter()
                .all(|it| it.with(|client, _| client.is_connected()))
        };
        self.until("the servers did not connect", async |world| greeted(world))
            .await?;
        for (owner, server) in self.servers.iter().enumerate().take(count) {
            let host = server
                .with(|client, _| client.host())
                .context("the host has no key")?;
            let (name, public) = (format!("group {owner}"), owner % 2 == 0);
            let profile = Profile {
                name,
                about: String::new(),
                public,
                open: true,
            };
            let id = server
                .write(None, Writing::new(Action::Found { host, profile }, 0))?
                .founded_group();
            let open = |name: &str| {
                server.write(
                    Some(id),
                    Writing::new(Action::CreateChannel { name: name.into() }, 0),
                )
            };
            let channels = vec![open("general")?, open("closing")?];
            self.groups.push(Group {
                id,
                members: vec![owner],
                channels,
                posts: Vec::new(),
            });
        }
        let idle = async |world: &Self| world.servers.iter().all(|it| it.is_idle());
        self.until("the groups were not founded", idle).await?;
        for (number, server) in self.servers.iter().enumerate() {
            let other = (number + self.rng.random_range(1..count)) % count;
            for group in [number % count, other]
                .into_iter()
                .filter(|&group| group != number)
            {
                let group = &mut self.groups[group];
                server.write(
                    Some(group.id),
                    Writing::new(Action::Join { invitation: None }, 0),
                )?;
                group.members.push(number);
            }
        }
        self.until("the members did not join", idle).await?;
        for group in &self.groups {
            group
                .members
                .iter()
                .for_each(|&member| self.servers[member].follow(group.id));
        }
        self.until("the views did not load", Self::is_settled).await
    }

    async fn until(&self, otherwise: &str, done: impl AsyncFn(&Self) -> bool) -> Result<()> {
        let began = Instant::now();
        while !done(self).await {
            ensure!(began.elapsed() < PATIENCE, "{otherwise}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Has each member whose server is `up` make an edit in each of their groups, one time in two.
    /// If `closing`, the owners close a channel, which others go on posting to.
    pub(super) fn write(&mut self, up: &[bool], closing: bool) -> Result<()> {
        for place in 0..self.groups.len() {
            for (rank, member) in self.groups[place].members.clone().into_iter().enumerate() {
                let channel = self.groups[place].channels[1];
                let writing = match () {
                    () if closing && rank == 0 => Writing::new(Action::CloseChannel { channel }, 0),
                    () if up[member] && self.rng.random() => self.draw_edit(place, member),
                    () => continue,
                };
                let posts = matches!(writing.action, Action::Post { .. });
                let group = &mut self.groups[place];
                let id = self.servers[member].write(Some(group.id), writing)?;
                group.posts.extend(posts.then_some(id));
                self.outcome.edits += 1;
                self.outcome.carried += usize::from(self.is_cut_off(member));
            }
        }
        Ok(())
    }

    /// A reaction may be to a post that is still on its way, so that one edit waits for another's.
    fn draw_edit(&mut self, group: usize, member: usize) -> Writing {
        let (group, rng) = (&self.groups[group], &mut self.rng);
        let body = Blob::of(&Record::post(
            "x".repeat(rng.random_range(1..300)),
            Salt(rng.random()),
        ));
        let content = Content::of(&body);
        let state = self.servers[member].state.lock();
        let shown = state.own.iter().filter(|(id, own)| {
            own.item.body.is_some()
                && own.group == group.id
                && own.uri.is_some_and(|it| it.post == **id)
        });
        let own = shown
            .map(|(id, _)| *id)
            .collect::<Vec<_>>()
            .choose(rng)
            .copied();
        let action = match (rng.random_range(0..10), own, group.posts.choose(rng)) {
            (0, Some(post), _) => Action::Retract { post },
            (1 | 2, Some(post), _) => Action::Revise {
                post,
                replaces: post,
                content,
            },
            (3 | 4, _, Some(&post)) => Action::React {
                post,
                emoji: "+".into(),
                on: true,
            },
            (draw, ..) => Action::Post {
                channel: group.channels[usize::from(draw == 9)],
                content,
                parent: None,
            },
        };
        Writing {
            body: action.content().map(|_| body),
            ..Writing::new(action, rng.random_range(CLOCKS_US))
        }
    }
}
