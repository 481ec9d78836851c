//! A member who talks to a node directly, by WebSocket or by plain XRPC.

use std::net::SocketAddr;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use hearth_client::{Config, Connection, Event, Network};
use hearth_core::wire::call::{GetMembers, GetPosts, Members, Method, Posts};
use hearth_core::wire::{Answers, AttachedBody, Hello, Outcome, Submission, Submit};
use hearth_core::{Action, Answer, Blob, Content, Device, Did, Edit, EditId, GroupId, Nonce};
use hearth_core::{Profile, PublicKey, Record, Salt, SecretKey, cbor, limits};
use serde::de::DeserializeOwned;
use tokio::runtime::{Builder, Runtime};

use crate::{Interface, PAGE_POSTS, Place};

/// The runs that are sent before any answer is awaited. They fit a connection's allowance.
const FLIGHT_RUNS: usize = 8;

/// An action, with the body that it pins.
type Change = (Action, Option<Blob>);

pub(crate) trait Wire {
    fn host(&self) -> PublicKey;
    /// Fails unless every edit is saved.
    fn submit(&mut self, runs: &[Submission]) -> Result<()>;
    fn posts(&mut self, get: GetPosts) -> Result<Posts>;
    fn members(&mut self, get: GetMembers) -> Result<Members>;
}

pub(crate) struct Socket {
    connection: Connection,
    runtime: Runtime,
}

impl Socket {
    pub(crate) fn open(node: SocketAddr) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let connection = runtime.block_on(async {
            let mut connection =
                Connection::new(Network::new(vec![node.into()]), Config::default());
            connection.client().connect();
            while !matches!(connection.next().await, Event::Connected { .. }) {}
            connection
        });
        Ok(Self {
            connection,
            runtime,
        })
    }

    fn call<M: Method>(&mut self, input: M) -> Result<M::Output> {
        self.connection.client().call(input.into_call(), None);
        loop {
            if let Event::Reply { reply, .. } = self.runtime.block_on(self.connection.next()) {
                return Ok(M::output(reply)?);
            }
        }
    }
}

impl Wire for Socket {
    fn host(&self) -> PublicKey {
        self.connection.peek().host().expect("it said hello")
    }

    fn submit(&mut self, runs: &[Submission]) -> Result<()> {
        let mut unsaved = 0;
        for run in runs {
            unsaved += self.connection.client().carry(run.clone())?.len();
        }
        while unsaved > 0 {
            match self.runtime.block_on(self.connection.next()) {
                Event::Answers { answers, .. } => {
                    for (_, answer) in answers {
                        ensure!(!matches!(answer, Answer::Rejected(_)), "{answer:?}");
                        unsaved -= usize::from(matches!(answer, Answer::Saved(_)));
                    }
                }
                Event::Refused { problem, .. } => bail!(problem),
                _ => {}
            }
        }
        Ok(())
    }

    fn posts(&mut self, get: GetPosts) -> Result<Posts> {
        self.call(get)
    }

    fn members(&mut self, get: GetMembers) -> Result<Members> {
        self.call(get)
    }
}

pub(crate) struct Xrpc {
    agent: ureq::Agent,
    prefix: String,
    host: PublicKey,
}

impl Xrpc {
    pub(crate) fn open(node: SocketAddr) -> Result<Self> {
        let mut this = Self {
            agent: ureq::Agent::config_builder().proxy(None).build().into(),
            prefix: format!("http://{node}/xrpc/example.hearth"),
            host: PublicKey([0; 32]),
        };
        this.host = this.get::<Hello>("describeServer")?.host;
        Ok(this)
    }

    fn get<T: DeserializeOwned>(&self, query: &str) -> Result<T> {
        let reply = self.agent.get(format!("{}.{query}", self.prefix)).call()?;
        Ok(serde_json::from_slice(&reply.into_body().read_to_vec()?)?)
    }
}

impl Wire for Xrpc {
    fn host(&self) -> PublicKey {
        self.host
    }

    fn submit(&mut self, runs: &[Submission]) -> Result<()> {
        let input = serde_json::to_vec(&Submit {
            runs: runs.into(),
            epoch: None,
        })?;
        let reply = self
            .agent
            .post(format!("{}.submit", self.prefix))
            .send(&input)?;
        let answers: Answers = serde_json::from_slice(&reply.into_body().read_to_vec()?)?;
        for run in answers.runs {
            let is_saved = |answer: &Answer| matches!(answer, Answer::Saved(_));
            let saved = matches!(&run.outcome, Outcome::Answers(all) if all.iter().all(is_saved));
            ensure!(saved, "{:?}", run.outcome);
        }
        Ok(())
    }

    fn posts(&mut self, get: GetPosts) -> Result<Posts> {
        let (group, before) = (get.group, get.before.unwrap_or_default());
        self.get(&format!("getPosts?group={group}&channel=0&before={before}"))
    }

    fn members(&mut self, GetMembers { group, from, .. }: GetMembers) -> Result<Members> {
        self.get(&format!("getMembers?group={group}&from={from}&limit=1"))
    }
}

pub(crate) struct Host<W> {
    wire: W,
    device: Device,
    posts: Vec<EditId>,
}

impl<W: Wire> Host<W> {
    pub(crate) fn new(wire: W) -> Self {
        Self {
            wire,
            device: new_device(),
            posts: Vec::new(),
        }
    }

    /// Founds a group of this size. Gives its members, but for the founder.
    pub(crate) fn populate(&mut self, members: usize, posts: u32) -> Result<(Place, Vec<Did>)> {
        let place = self.new_group()?;
        let mut dids = Vec::new();
        for _ in 0..members {
            let device = new_device();
            let join = [(Action::Join { invitation: None }, None)];
            dids.push((device.author, seal(&device, Some(place.group), &join)?.1));
        }
        let (dids, joins): (Vec<_>, Vec<_>) = dids.into_iter().unzip();
        joins
            .chunks(1000)
            .try_for_each(|runs| self.wire.submit(runs))?;
        let texts = (0..posts).map(|index| post(place, &index.to_string()));
        self.save(place, texts.collect())?;
        Ok((place, dids))
    }

    fn new_group(&mut self) -> Result<Place> {
        let profile = Profile {
            name: "Timed".into(),
            about: String::new(),
            public: true,
            open: true,
        };
        let found = Action::Found {
            host: self.wire.host(),
            profile,
        };
        let (ids, founding) = seal(&self.device, None, &[(found, None)])?;
        let (group, name) = (ids[0].founded_group(), "general".into());
        let channel = [(Action::CreateChannel { name }, None)];
        let (ids, first) = seal(&self.device, Some(group), &channel)?;
        self.wire.submit(&[founding, first])?;
        Ok(Place {
            group,
            channel: ids[0],
        })
    }

    pub(crate) fn save(&mut self, place: Place, changes: Vec<Change>) -> Result<Vec<EditId>> {
        let mut all_ids = Vec::new();
        for flight in changes.chunks(FLIGHT_RUNS * limits::RUN_EDITS) {
            let mut runs = Vec::new();
            for changes in flight.chunks(limits::RUN_EDITS) {
                let (ids, run) = seal(&self.device, Some(place.group), changes)?;
                all_ids.extend(ids);
                runs.push(run);
            }
            self.wire.submit(&runs)?;
        }
        Ok(all_ids)
    }
}

impl<W: Wire> Interface for Host<W> {
    fn found(&mut self) -> Result<()> {
        self.new_group().map(drop)
    }

    fn join(&mut self, place: Place) -> Result<Did> {
        self.save(place, vec![(Action::Join { invitation: None }, None)])?;
        Ok(self.device.author)
    }

    fn post(&mut self, place: Place, text: &str) -> Result<()> {
        let ids = self.save(place, vec![post(place, text)])?;
        self.posts.extend(ids);
        Ok(())
    }

    fn ban(&mut self, place: Place, member: Did) -> Result<()> {
        let ban = Action::Ban { member, on: true };
        self.save(place, vec![(ban, None)]).map(drop)
    }

    fn page(&mut self, place: Place, before: u32) -> Result<Vec<Option<String>>> {
        let page = self.wire.posts(GetPosts {
            group: place.group,
            channel: 0,
            before: Some(before),
            limit: Some(PAGE_POSTS),
        })?;
        let text = |body: Blob| Ok(cbor::decode::<Record>(&body)?.text);
        let posts = page.posts.into_iter();
        posts.map(|post| post.body.map(text).transpose()).collect()
    }

    fn member(&mut self, place: Place, number: u32) -> Result<Did> {
        let found = self.wire.members(GetMembers {
            group: place.group,
            did: None,
            key: None,
            from: number,
            limit: Some(1),
        })?;
        Ok(found.members.first().context("no such member")?.did)
    }

    fn post_many(&mut self, place: Place, count: usize) -> Result<()> {
        let ids = self.save(place, (0..count).map(|_| post(place, "again")).collect())?;
        self.posts.extend(ids);
        Ok(())
    }

    fn retract_all(&mut self, place: Place) -> Result<()> {
        let retract = |post| (Action::Retract { post }, None);
        let retractions = self.posts.drain(..).map(retract).collect();
        self.save(place, retractions).map(drop)
    }
}

fn new_device() -> Device {
    let [root, key] = rand::random::<[_; 2]>().map(|seed| SecretKey::from_seed(&seed));
    Device::granted(&root, key)
}

fn post(place: Place, text: &str) -> Change {
    let body = Blob::of(&Record::post(text.into(), Salt(rand::random())));
    let action = Action::Post {
        channel: place.channel,
        content: Content::of(&body),
        parent: None,
    };
    (action, Some(body))
}

fn seal(
    device: &Device,
    group: Option<GroupId>,
    changes: &[Change],
) -> Result<(Vec<EditId>, Submission)> {
    let (mut drafts, mut bodies) = (Vec::new(), Vec::new());
    for ((action, body), place) in changes.iter().zip(0..=u8::MAX) {
        let edit = Edit {
            created_us: UNIX_EPOCH.elapsed()?.as_micros() as u64,
            nonce: Nonce(rand::random()),
            after: None,
            action: action.clone(),
        };
        drafts.push(device.draft(group, &edit)?);
        bodies.extend(body.clone().map(|bytes| AttachedBody {
            edit: place,
            bytes,
            uncached: false,
        }));
    }
    let run = Submission {
        token: 0,
        run: device.seal(group, drafts.iter()),
        bodies,
        backlog: false,
        owes: false,
        grounds: None,
        conditions: None,
    };
    Ok((drafts.iter().map(|draft| draft.id).collect(), run))
}
