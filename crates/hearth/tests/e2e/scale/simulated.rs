//! The load tool's simulated personal servers cost a host what real ones do.

use std::thread::sleep;
use std::time::Duration;

use hearth_core::{Blob, GroupId, Record, Salt};
use hearth_load::Specimen;

use crate::harness::{Dev, Fields, Tap, eventually, post};

/// Probes are sent at random times, so it takes many groups for their counts to be close.
const GROUPS: usize = 16;
const POSTS: usize = 40;

#[test]
fn a_simulated_personal_server_has_the_traffic_of_a_real_one() {
    let mut dev = Dev::start();
    let (founder, member) = dev.members();
    let found = |place| {
        let kind = ["--open", "--public"][place % 2];
        let group = founder.ok(&["group", "create", "Kiln", kind]).text("group");
        member.ok(&["join", &group]);
        group
    };
    let groups: Vec<_> = (0..GROUPS).map(found).collect();
    let ids: Vec<GroupId> = groups.iter().map(|it| it.parse().unwrap()).collect();
    let channels = [0, 1].map(|place| {
        let shown = founder.fresh(&["channel", "list", &groups[place]]);
        shown["channels"][0].text("id").parse().unwrap()
    });
    let host = dev.xrpc("describeServer").text("host").parse().unwrap();
    let node = dev.process("node-1").address.parse().unwrap();
    let taps = [Tap::to(node), Tap::to(node)];
    dev.reroute("home-b", taps[0].address);
    let mut simulated = Specimen::start(&taps[1].address.to_string(), host, &ids).unwrap();
    // A view that has had a frame shows it to the host on returning.
    groups
        .iter()
        .for_each(|group| drop(founder.post(group, "Welcome.")));
    sleep(Duration::from_secs(3));
    taps.iter().for_each(|tap| _ = tap.take());

    // For half of this time the groups are probed, and then polled.
    sleep(Duration::from_secs(31));
    compare("idle", &taps);

    let text = "The kiln is lit. ".repeat(6);
    let bytes = Blob::of(&Record::post(text.clone(), Salt([7; _]))).len() as u32;
    let api = member.api();
    for place in (0..POSTS).map(|number| number % 2) {
        api.call(&post(&groups[place], &text)).unwrap();
        sleep(Duration::from_millis(60));
        simulated.post(place, channels[place], bytes).unwrap();
        sleep(Duration::from_millis(60));
    }
    // Nobody is looking, so the frames of those posts come with each server's next poll.
    sleep(Duration::from_secs(9));
    compare("writing", &taps);

    simulated.leave(0, channels[0], bytes, POSTS).unwrap();
    taps[0].cut();
    for number in 0..POSTS {
        api.call(&post(&groups[0], &text)).unwrap();
        // Each server checks some pages at a random time, and what it missed must outweigh those.
        founder.post(&groups[number % 2], &text.repeat(20));
    }
    taps.iter().for_each(|tap| _ = tap.take());
    taps[0].mend();
    simulated.come_back().unwrap();
    eventually("the real one's outbox is empty", || {
        !member
            .ok(&["outbox"])
            .column("edits", "status")
            .contains(&"pending".into())
    });
    sleep(Duration::from_secs(4));
    compare("returning", &taps);
}

fn compare(phase: &str, taps: &[Tap; 2]) {
    let [real, simulated] = taps.each_ref().map(Tap::take);
    println!("{phase}\n  real      {real:?}\n  simulated {simulated:?}");
    assert!(real.messages.iter().all(|&count| count >= GROUPS));
    let counts =
        [real, simulated].map(|it| [&it.bytes[..], &it.messages, &[it.connections]].concat());
    for (real, simulated) in counts[0].iter().zip(&counts[1]) {
        let difference = real.abs_diff(*simulated);
        assert!(
            difference == 0 || 5 * difference < *real,
            "{phase}: {real} and {simulated}"
        );
    }
}
