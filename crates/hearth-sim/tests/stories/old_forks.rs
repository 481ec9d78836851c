//! A node returns to a leader that no longer remembers the terms of its log. Only real machines can then
//! tell whether that log was forked.

use hearth_core::{Action, Blob, Device, Edit, GroupId, Nonce, Profile, Run, SecretKey};
use hearth_replica::NodeId;
use hearth_replica::machine::Command;
use hearth_sim::{Cluster, Outcome, Server, Settings};

use crate::{A, B, C, SHARD};

/// A founding, or else a channel with this number in its name.
fn run(group: Option<GroupId>, number: u64) -> Blob {
    let (owner, name) = (
        Device::root(SecretKey::from_seed(&[1; 32])),
        format!("n{number}"),
    );
    let action = match group {
        Some(_) => Action::CreateChannel { name },
        None => Action::Found {
            host: owner.key.public(),
            profile: Profile {
                name,
                about: String::new(),
                public: true,
                open: true,
            },
        },
    };
    let edit = Edit {
        created_us: 1,
        nonce: Nonce([0; 8]),
        after: None,
        action,
    };
    owner.seal(group, [owner.draft(group, &edit).unwrap()].iter())
}

fn leader(cluster: &Cluster<Server>) -> Option<NodeId> {
    cluster.view(B)?.route(SHARD).leader
}

fn write(cluster: &mut Cluster<Server>, run: &[u8]) {
    let command = Command::encode(cluster.now_ms(), 0, true, [run]);
    cluster.wait_until("it is saved", |cluster| {
        let token = leader(cluster).and_then(|it| cluster.propose(it, SHARD, command.clone()));
        cluster.wait(100);
        matches!(
            token.and_then(|it| cluster.outcome(it)),
            Some(Outcome::At(_))
        )
    });
}

#[test]
fn a_fork_that_is_older_than_any_remembered_term_halts_the_shard_and_a_long_absence_does_not() {
    for is_forked in [false, true] {
        let mut settings = Settings::small(3);
        settings.config.remembered_terms = 1;
        let cluster = &mut Cluster::<Server>::new(settings, 1);
        let group = Run::open(&run(None, 0)).unwrap().group;
        write(cluster, &run(None, 0));
        cluster.kill(C);
        cluster.wait(500);
        let disk = cluster.disk(B).image();
        let notes = (cluster.credentials(B).image(), cluster.memory(B).image());
        write(cluster, &run(Some(group), 1));
        cluster.kill(A);
        if is_forked {
            cluster.swap_disk(B, disk);
            *cluster.credentials(B) = notes.0;
            *cluster.memory(B) = notes.1;
        }
        cluster.start(B);
        cluster.start(C);
        cluster.accept_fork();
        write(cluster, &run(Some(group), 2));
        // The term in which the logs parted is then forgotten.
        cluster.kill(B);
        cluster.kill(C);
        [B, C].into_iter().for_each(|id| cluster.start(id));
        let first_index =
            |it: &Cluster<Server>, id| it.view(id).unwrap().status()[&SHARD].first_index;
        while first_index(cluster, B).min(first_index(cluster, C)) < 30 {
            write(cluster, &[0; 2_000]);
        }
        cluster.start(A);
        cluster.wait(5_000);
        assert_eq!(leader(cluster).is_none(), is_forked);
        let reader = cluster
            .machine_of(A)
            .unwrap()
            .machine
            .group(SHARD, group)
            .unwrap();
        let saved = Run::open(&run(Some(group), 1)).unwrap().edits[0].0;
        let (head, verdicts) = reader.decided(&[saved]).unwrap();
        assert!(verdicts[0].is_some());
        assert_eq!(head, if is_forked { 2 } else { 3 });
    }
}
