//! A bot that joins an open group, and greets each newcomer in its first channel.
//!
//!     cargo run -p hearth-client --example greeter -- ws://127.0.0.1:PORT GROUP
//!
//! It shows the three things that every client does: follow a group, write, and supply its own
//! records when the host asks. It keeps nothing on disk, so each run is a new member.

use std::collections::HashMap;
use std::error::Error;
use std::time::{SystemTime, UNIX_EPOCH};

use hearth_client::{Client, Config, Connection, Event, Following, Network, Writing};
use hearth_core::wire::call::Body;
use hearth_core::{
    Action, Blob, Content, Device, Effect, GroupId, Record, Salt, SecretKey, Standing,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [server, group] = &arguments[..] else {
        return Err("usage: greeter ws://HOST:PORT GROUP".into());
    };
    let group: GroupId = group.parse()?;
    let key = || SecretKey::from_seed(&rand::random());
    let me = Device::granted(&key(), key());

    // Nothing here waits: the client queues it all, and does it whenever it has a connection.
    let mut connection = Connection::new(Network::new(vec![server.parse()?]), Config::default());
    let client = connection.client();
    client.connect();
    client.hold(me.clone());
    client.follow(group, Following::default());
    for action in [
        Action::Join { invitation: None },
        Action::SetName {
            name: "Greeter".into(),
        },
    ] {
        client.write(&me, Some(group), Writing::new(action, now_us()))?;
    }

    let mut records = HashMap::new();
    loop {
        match connection.next().await {
            Event::Advanced { entries, .. } => {
                for applied in entries {
                    if let Effect::Standing {
                        did,
                        to: Standing::Active,
                        ..
                    } = applied.entry.effect
                        && did != me.author
                    {
                        let body =
                            post(connection.client(), &me, group, format!("Welcome, {did}!"))?;
                        records.insert(Content::of(&body).cid, body);
                    }
                }
            }
            // The host's cache may drop a body, and then asks its owner.
            Event::Want(want) => {
                let own = want.refs.iter().filter(|it| it.uri.owner == me.author);
                let bodies = own.filter_map(|it| {
                    Some(Body {
                        uri: it.uri,
                        bytes: records.get(&it.cid)?.clone(),
                        uncached: false,
                    })
                });
                connection.client().supply(want.token, bodies.collect());
            }
            // An edit is sent again until it has a verdict, so a retry needs no action.
            Event::Answers { answers, .. } => answers
                .iter()
                .for_each(|(id, answer)| println!("{id}: {answer:?}")),
            Event::Fresh { seq, .. } => println!("up to date at entry {seq}"),
            Event::Stale { .. } => println!("stale"),
            Event::Ended { problem, .. } | Event::Refused { problem, .. } => {
                return Err(problem.into());
            }
            _ => {}
        }
    }
}

/// Queues a post to the group's first channel, and gives its body.
fn post(
    client: &mut Client,
    me: &Device,
    group: GroupId,
    text: String,
) -> Result<Blob, Box<dyn Error>> {
    let core = client.view(group).and_then(|view| view.core());
    let channel = core
        .and_then(|core| core.channels.first())
        .ok_or("the group has no channel")?
        .id;
    let body = Blob::of(&Record::post(text, Salt(rand::random())));
    let (content, parent) = (Content::of(&body), None);
    let mut writing = Writing::new(
        Action::Post {
            channel,
            content,
            parent,
        },
        now_us(),
    );
    writing.body = Some(body.clone());
    client.write(me, Some(group), writing)?;
    Ok(body)
}

fn now_us() -> u64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .map_or(0, |since| since.as_micros() as u64)
}
