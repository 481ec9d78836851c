//! Readers fall behind, lose their links, and meet replicas that are behind them.

use hearth_client::Start;

use crate::scene::{Fault, Flow, Line, Reader, Scene, pass_seconds, wait_until};

stories! {
    a_reader_whose_link_goes_silent_says_stale,
    a_reader_that_cannot_keep_up_says_stale,
    a_reader_waits_at_a_replica_that_is_behind_it,
}

fn fresh_reader(scene: &mut Scene, line: &Line, node: usize) -> Reader {
    let reader = scene.reader(line, node, scene.group(), Start::Beginning);
    wait_until("the reader to be fresh", || reader.status().fresh);
    reader
}

fn a_reader_whose_link_goes_silent_says_stale(replicas: usize) {
    let (mut scene, line) = (Scene::new(replicas), Line::default());
    let reader = fresh_reader(&mut scene, &line, 0);
    line.set(Flow::Silent);
    pass_seconds(11);
    assert!(!reader.status().fresh);
    line.set(Flow::Open);
    scene.finish();
}

/// The checker holds each of the reader's looks to the bound; this only makes it fall behind.
fn a_reader_that_cannot_keep_up_says_stale(replicas: usize) {
    let (mut scene, line) = (Scene::new(replicas), Line::default());
    let reader = fresh_reader(&mut scene, &line, 0);
    line.set(Flow::Trickle);
    scene.traffic.burst(true);
    pass_seconds(5);
    scene.traffic.burst(false);
    let saved = scene.saved(scene.group());
    pass_seconds(30);
    let status = reader.status();
    assert!(
        status.seq < saved && !status.fresh,
        "{status:?}, with {saved} long saved"
    );
    line.set(Flow::Open);
    scene.finish();
}

fn a_reader_waits_at_a_replica_that_is_behind_it(replicas: usize) {
    let (mut scene, line) = (Scene::new(replicas), Line::default());
    let (group, behind) = (scene.group(), 1);
    line.lead_only_to(scene.address(0));
    let reader = fresh_reader(&mut scene, &line, 0);
    scene.inject(&[behind], Fault::Isolate);
    scene.progress();
    let saved = scene.saved(group);
    wait_until("the reader to get ahead", || reader.status().seq >= saved);

    line.lead_only_to(scene.address(behind));
    wait_until("the reader to reconnect", || {
        reader.server() == Some(behind)
    });
    let reached = reader.status().seq;
    assert!(scene.read(behind, group, None).seq < reached);
    pass_seconds(11);
    let status = reader.status();
    assert!(status.seq == reached && !status.fresh, "{status:?}");
    scene.undo(&[behind], Fault::Isolate);
    scene.finish();
}
