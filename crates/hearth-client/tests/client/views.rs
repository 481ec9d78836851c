use hearth_client::*;
use hearth_core::wire::*;
use hearth_core::*;

use crate::host::{Host, key, react};
use crate::world::{World, config};

/// A group with 300 posts, all under its checkpoint.
pub(crate) fn busy_host() -> (Host, Vec<EditId>) {
    let mut host = Host::new();
    let posts = host.chatter(300);
    host.flush();
    (host, posts)
}

fn resets(world: &World) -> Vec<(Seq, Reload)> {
    let resets = world.events.iter().filter_map(|event| match event {
        Event::Reset { seq, why, .. } => Some((*seq, *why)),
        _ => None,
    });
    resets.collect()
}

fn calls(world: &World) -> Vec<&Call> {
    let calls = world.sent.iter().filter_map(|message| match message {
        ClientMessage::Call(request) => Some(&request.call),
        _ => None,
    });
    calls.collect()
}

fn faults(world: &World) -> usize {
    world.count(|event| matches!(event, Event::Fault { .. }))
}

fn first_look(frames: bool) -> Following {
    Following {
        newest: vec![0],
        frames,
        ..Following::default()
    }
}

/// Has `meddle` see each `getView` reply.
fn meddle_with_views(world: &mut World, mut meddle: impl FnMut(&mut call::View) + 'static) {
    world.meddler = Box::new(move |message| {
        if let ServerMessage::Reply(response) = message
            && let Reply::GetView(reply) = &mut response.reply
        {
            meddle(reply);
        }
        true
    });
}

fn starting(host: Host, following: Following) -> World {
    let mut world = World::with(host, config());
    world.client.connect();
    world.client.follow(world.host.group, following);
    world
}

#[test]
fn a_new_reader_is_current_with_the_newest_posts_and_their_bodies_after_one_call() {
    let (mut host, _) = busy_host();
    host.post("bob", 0, "after the checkpoint");
    let world = World::following(host, first_look(true));
    assert_eq!(resets(&world), [(306, Reload::Start)]);
    assert_eq!(calls(&world).len(), 1);
    let posts = world.view().posts(0, None, 50);
    assert!(posts.iter().map(|post| post.index).eq(251..301));
    assert!(posts.iter().all(|it| it.status == PostStatus::Available));
}

#[test]
fn a_first_view_that_was_altered_forged_or_cut_is_refused() {
    let forgeries: [fn(&mut call::View); 5] = [
        |view| view.header = Signed::new(&view.header.unverified().unwrap(), &key("relay")),
        |view| view.peaks[0].0[0] ^= 1,
        |view| view.pages[1].bytes = Page::empty(view.pages[1].key).encode().into(),
        |view| view.pages[2].key = PageKey::Timeline(1, 0),
        |view| view.pages.truncate(2),
    ];
    for forge in forgeries {
        let mut world = starting(busy_host().0, first_look(true));
        meddle_with_views(&mut world, forge);
        world.run(1000);
        assert!(faults(&world) > 0 && world.status().seq == 0);
    }
}

#[test]
fn a_first_view_takes_no_wrong_or_retracted_body() {
    let (mut host, posts) = busy_host();
    let at = |index| PostAt { channel: 0, index };
    let retracted = host.shown(at(299)).body.unwrap();
    host.write("ann", Action::Retract { post: posts[299] });
    let (mut world, bytes) = (starting(host, first_look(true)), retracted.clone());
    meddle_with_views(&mut world, move |view| {
        view.bodies[0].bytes = b"forged".to_vec().into();
        (view.bodies[1].at, view.bodies[1].bytes) = (at(299), bytes.clone());
    });
    world.until(|world| world.status().fresh);
    let saved = world.view().save();
    let holds = |text: &[u8]| saved.windows(text.len()).any(|it| it == text);
    assert!(holds(&world.host.shown(at(290)).body.unwrap()));
    assert!(!holds(b"forged") && !holds(&retracted));
}

#[test]
fn a_view_without_frames_is_loaded_anew_on_request_and_when_stale() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, first_look(false));
    world.host.write("ann", Action::Retract { post: posts[0] });
    world.run(5000);
    assert_eq!((world.status().seq, calls(&world).len()), (305, 1));
    world.run(6000);
    assert_eq!((world.status().seq, world.status().fresh), (306, true));
    world.host.chatter(1);
    world.sync();
    assert_eq!(world.status().seq, 307);
    let old = world.read(0, Some(100), 100);
    assert_eq!((old.len(), old[0].status), (100, PostStatus::Retracted));
    let follows = |it: &ClientMessage| matches!(it, ClientMessage::Follow(_));
    assert!(!world.sent.iter().any(follows));
}

#[test]
fn a_stale_reply_never_makes_a_view_fresh() {
    let mut world = starting(busy_host().0, first_look(false));
    meddle_with_views(&mut world, |view| view.stale = true);
    world.run(5000);
    assert_eq!((world.status().seq, world.status().fresh), (305, false));
    assert!(calls(&world).len() < 30 && world.servers().len() > 1);
    world.meddler = Box::new(|_| true);
    world.until(|world| world.status().fresh);
}

#[test]
fn a_reader_scrolls_back_to_the_first_post() {
    let mut world = World::following(busy_host().0, Following::default());
    let (mut before, mut seen) = (None, 0);
    while let posts @ [oldest, ..] = &world.read(0, before, 50)[..] {
        assert!(posts.iter().all(|it| it.status == PostStatus::Available));
        (before, seen) = (Some(oldest.index), seen + posts.len());
    }
    assert_eq!((before, seen), (Some(0), 300));
}

#[test]
fn a_page_from_an_older_checkpoint_never_revives_a_retracted_post() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    world.host.write("ann", Action::Retract { post: posts[0] });
    world.sync();
    let saved = world.view().save();
    assert_eq!(world.read(0, Some(1), 1)[0].status, PostStatus::Retracted);
    assert!(matches!(calls(&world)[1], Call::GetPages(_)));

    // A restored view has not kept the retraction, so it takes the page from the head.
    let start = Start::Saved(Box::new(View::restore(&saved).unwrap()));
    let mut world = World::following(
        world.host,
        Following {
            start,
            ..Following::default()
        },
    );
    assert_eq!(world.read(0, Some(1), 1)[0].status, PostStatus::Retracted);
    assert!(matches!(calls(&world)[..], [Call::GetView(_)]));
}

#[test]
fn a_page_from_before_the_tail_is_not_shown() {
    let (mut host, posts) = busy_host();
    let ask = call::GetPages {
        group: host.group,
        keys: Vec::from_iter(proof::newest_pages(0, 1)),
        newest: Vec::new(),
    };
    let outdated = host.pages(&ask);
    host.write("ann", Action::Retract { post: posts[0] });
    host.flush();
    let mut world = World::following(host, Following::default());
    world.sync();
    world.meddler = Box::new(move |message| {
        if let ServerMessage::Reply(response) = message
            && let Reply::GetPages(reply) = &mut response.reply
        {
            **reply = outdated.clone();
        }
        true
    });
    assert_eq!(world.read(0, Some(1), 1)[0].status, PostStatus::Retracted);
    assert!(matches!(
        calls(&world)[1..],
        [Call::GetPages(_), Call::GetView(_)]
    ));
}

#[test]
fn a_page_from_a_newer_checkpoint_waits_for_the_view() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    world.sync();
    world.meddler = Box::new(|message| !matches!(message, ServerMessage::Frame(_)));
    world.host.write("ann", Action::Retract { post: posts[0] });
    world.host.flush();
    world.client.posts(world.host.group, 0, Some(1), 1);
    world.run(100);
    assert_eq!(world.client.posts(world.host.group, 0, Some(1), 1), None);
    world.meddler = Box::new(|_| true);
    assert_eq!(world.read(0, Some(1), 1)[0].status, PostStatus::Retracted);
}

#[test]
fn a_frame_that_was_altered_forged_or_cut_is_refused_whole() {
    let forgeries: [fn(&mut Frame); 4] = [
        |frame| frame.header.sig.0[0] ^= 1,
        |frame| frame.header = Signed::new(&frame.header.unverified().unwrap(), &key("relay")),
        |frame| frame.sections.truncate(frame.sections.len() - 1),
        |frame| {
            let mut entries = frame.sections[0].entries.to_vec();
            entries[20] ^= 1;
            frame.sections[0].entries = entries.into();
        },
    ];
    for (forge, compact) in forgeries
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::following(Host::new(), Following::default());
        world.compact = compact;
        world.meddler = Box::new(move |message| {
            if let ServerMessage::Frame(frame) = message {
                forge(frame);
            }
            true
        });
        world.host.chatter(3);
        world.run(3000);
        assert!(faults(&world) > 0 && world.servers().len() > 1);
        assert_eq!(world.status().seq, 5);
        world.meddler = Box::new(|_| true);
        world.sync();
        assert_eq!(world.status().seq, 8);
    }
}

#[test]
fn a_page_that_was_altered_or_withheld_is_refused() {
    let forgeries: [fn(&mut call::Pages); 2] = [
        |reply| reply.pages.iter_mut().for_each(|page| page.bytes = None),
        |reply| reply.pages.truncate(1),
    ];
    for forge in forgeries {
        let mut world = World::following(busy_host().0, Following::default());
        world.sync();
        world.meddler = Box::new(move |message| {
            if let ServerMessage::Reply(Response {
                reply: Reply::GetPages(reply),
                ..
            }) = message
            {
                forge(reply);
            }
            true
        });
        world.client.posts(world.host.group, 0, Some(1), 1);
        world.run(1000);
        assert!(faults(&world) > 0 && world.view().pages().count() == 1);
    }
}

#[test]
fn a_host_that_the_group_does_not_name_is_refused() {
    for start in [Start::Beginning, Start::Head] {
        let mut world = World::with(busy_host().0, config());
        world.host.key = key("impostor");
        world.client.connect();
        (world.client).follow(
            world.host.group,
            Following {
                start,
                ..Following::default()
            },
        );
        world.run(1000);
        assert!(faults(&world) > 0 && world.status().seq == 0);
    }
}

#[test]
fn a_server_is_believed_under_a_replaced_key_for_a_minute_and_no_longer() {
    let mut world = World::following(Host::new(), Following::default());
    let is_believed = |world: &mut World, serial| {
        let signing = hearth_core::SigningKey::issue(&world.host.key, serial, key("node"));
        world.host.signing = Some(signing);
        world.host.chatter(1);
        world.run(1000);
        world.status().seq == world.host.head()
    };
    assert!([1, 2, 1, 2].iter().all(|it| is_believed(&mut world, *it)));
    world.run(60_000);
    assert_eq!((faults(&world), world.client.serial()), (0, 2));
    assert!(!is_believed(&mut world, 1) && faults(&world) > 0);
}

#[test]
fn a_gap_is_reported_and_filled_and_no_entry_comes_twice() {
    for light in [false, true] {
        let start = Start::Beginning;
        let mut world = World::following(
            Host::new(),
            Following {
                start,
                light,
                ..Following::default()
            },
        );
        let mut lost = false;
        world.meddler = Box::new(move |message| {
            !matches!(message, ServerMessage::Frame(_)) || std::mem::replace(&mut lost, true)
        });
        world.host.chatter(250);
        world.sync();
        let covered = world.events.iter().filter_map(|event| match event {
            Event::Advanced { first, last, .. } => Some(*first..=*last),
            _ => None,
        });
        assert!(covered.flatten().eq(1..=255));
        assert_eq!(faults(&world), 1);
    }
}

#[test]
fn a_light_follower_does_not_read_the_sections() {
    let (start, light) = (Start::After(5), true);
    let mut world = World::following(
        Host::new(),
        Following {
            start,
            light,
            ..Following::default()
        },
    );
    world.meddler = Box::new(|message| {
        if let ServerMessage::Frame(frame) = message {
            frame.sections[0].entries = vec![0xff; 5000].into();
        }
        true
    });
    world.host.chatter(1);
    world.sync();
    assert_eq!(
        world.count(|it| matches!(it, Event::Advanced { bytes: 5000.., .. })),
        1
    );
}

#[test]
fn a_filtered_view_gets_the_common_section_and_can_open_a_channel_later() {
    let (host, posts) = busy_host();
    let channels = Some(Vec::new());
    let mut world = World::following(
        host,
        Following {
            channels,
            ..Following::default()
        },
    );
    world.host.post("bob", 0, "unseen");
    world
        .host
        .write("ann", Action::Retract { post: posts[299] });
    world.sync();
    let erased = world.count(|event| matches!(event, Event::Erase { .. }));
    assert_eq!((world.status().seq, erased), (307, 1));
    let statuses: Vec<_> = (world.read(0, None, 2).iter())
        .map(|it| it.status)
        .collect();
    assert_eq!(statuses, [PostStatus::Retracted, PostStatus::Available]);
    assert_eq!(faults(&world), 0);
}

#[test]
fn a_reader_too_far_behind_jumps_openly() {
    let jump_entries = 200;
    let mut world = World::following(
        Host::new(),
        Following {
            jump_entries,
            ..Following::default()
        },
    );
    world.client.disconnect();
    world.host.chatter(1000);
    world.host.flush();
    world.client.connect();
    world.sync();
    assert_eq!(resets(&world), [(5, Reload::Start), (1005, Reload::Behind)]);
}

/// A host whose entry 6 is `text`, with a checkpoint there.
fn host_with(text: &str) -> Host {
    let mut host = Host::new();
    host.post("ann", 0, text);
    host.flush();
    host
}

#[test]
fn a_view_whose_log_or_pages_differ_from_a_checkpoint_says_so_and_reloads() {
    for channels in [None, Some(vec![0])] {
        let mut world = World::following(
            host_with("one"),
            Following {
                channels,
                ..Following::default()
            },
        );
        world.read(0, None, 1);
        world.host = host_with("another");
        world.until(|world| {
            world.host.post("bob", 1, "elsewhere");
            world.host.flush();
            world.run(2000);
            resets(world).len() == 2
        });
        assert_eq!(resets(&world)[1].1, Reload::Drift);
        assert_eq!(world.read(0, None, 1)[0].cid, Cid::of(b"another"));
    }
}

#[test]
fn only_a_signed_view_of_a_new_epoch_lets_the_number_fall() {
    let mut world = World::following(busy_host().0, Following::default());
    world.host = host_with("restored");
    world.run(20_000);
    assert_eq!(world.status().seq, 305);
    world.host.epoch += 1;
    world.sync();
    assert_eq!(resets(&world)[1..], [(6, Reload::Epoch)]);
    assert!(world.status().fresh);
}

#[test]
fn a_view_that_an_earlier_release_kept_reads_offline_and_is_loaded_anew() {
    [1, 2].into_iter().for_each(is_loaded_anew_in);
}

fn is_loaded_anew_in(epoch: u32) {
    let mut host = busy_host().0;
    host.epoch = epoch;
    let mut world = World::following(host, Following::default());
    let posts = world.read(0, None, 50);
    let mut world = upgraded(world);
    assert_eq!(world.read(0, None, 50), posts);
    world.client.connect();
    world.sync();
    assert!(matches!(resets(&world)[..], [(_, Reload::Start)]));
}

#[test]
fn a_view_that_is_loaded_anew_after_an_upgrade_keeps_the_texts_that_still_stand() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    for before in [100, 200, 300] {
        world.read(0, Some(before), 100);
    }
    let at = |index| PostAt { channel: 0, index };
    let retracted = world.host.shown(at(77)).body.unwrap();
    let mut world = upgraded(world);
    world.host.write("ann", Action::Retract { post: posts[77] });
    world.host.flush();
    world.client.connect();
    world.sync();
    world.run(5_000);
    for at in (0..300).map(at) {
        assert_eq!(world.view().post(at), Ok(Some(world.host.shown(at))));
    }
    let saved = world.view().save();
    assert!(
        !saved
            .windows(retracted.len())
            .any(|it| it == &retracted[..])
    );
}

#[test]
fn a_view_that_is_stopped_while_an_upgrade_loads_it_anew_gets_its_older_posts_back() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    world.read(0, Some(100), 100);
    let mut world = upgraded(world);
    world.client.connect();
    world.until(|world| !resets(world).is_empty());
    let saved = world.view().save();
    let start = Start::Saved(Box::new(View::restore(&saved).unwrap()));
    let following = Following {
        start,
        ..Following::default()
    };
    world.host.write("ann", Action::Retract { post: posts[77] });
    world.host.flush();
    let mut world = starting(world.host, following);
    world.run(5_000);
    for at in (0..100).map(|index| PostAt { channel: 0, index }) {
        assert_eq!(world.view().post(at), Ok(Some(world.host.shown(at))));
    }
    let lists_pages = |saved: &[u8]| saved.windows(9).any(|it| it == b"to_regain");
    assert!(lists_pages(&saved) && !lists_pages(&world.view().save()));
}

/// A client that is offline, and takes the view for one that an earlier release has saved.
fn upgraded(world: World) -> World {
    let saved = world.view().save();
    let mut fields = saved[32..].to_vec();
    let name = b"knows_seals";
    let at = fields.windows(name.len()).position(|it| it == name);
    fields[at.unwrap() + name.len()] = cbor::encode(&false)[0];
    let saved = [&Hash::of(&[&fields]).0, &fields[..]].concat();

    let start = Start::Saved(Box::new(View::restore(&saved).unwrap()));
    let mut world = World::with(world.host, config());
    let following = Following {
        start,
        ..Following::default()
    };
    world.client.follow(world.host.group, following);
    world
}

#[test]
fn a_saved_view_reads_offline_and_goes_on_where_it_stopped() {
    let mut world = World::following(busy_host().0, Following::default());
    let (posts, mut saved) = (world.read(0, None, 50), world.view().save());
    let start = Start::Saved(Box::new(View::restore(&saved).unwrap()));
    let mut world = World::with(world.host, config());
    (world.client).follow(
        world.host.group,
        Following {
            start,
            ..Following::default()
        },
    );
    assert_eq!(world.read(0, None, 50), posts);
    assert!(!world.status().fresh);

    world.host.chatter(1);
    world.host.flush();
    world.client.connect();
    world.sync();
    let checkpoint = world.host.checkpoint().unwrap().unverified().unwrap();
    assert_eq!(world.view().log_root(), Some(checkpoint.log_root));
    assert_eq!(resets(&world), []);

    saved[100] ^= 1;
    assert!(View::restore(&saved).is_err());
}

#[test]
fn readers_who_need_more_pages_than_a_view_keeps_have_them_until_they_stop_asking() {
    let max_pages = 64;
    let mut world = World::following(
        Host::new(),
        Following {
            max_pages,
            ..Following::default()
        },
    );
    let (group, keys) = (
        world.host.group,
        Vec::from_iter(PageKey::all_names().take(200)),
    );
    world.until(|it| {
        keys.chunks(20)
            .filter(|some| it.client.load(group, some))
            .count()
            == 10
    });
    world.run(20_000);
    world.host.chatter(1);
    world.sync();
    assert!(world.view().pages().count() <= max_pages);
}

#[test]
fn a_view_holds_a_bounded_number_of_pages() {
    let max_pages = 64;
    let mut world = World::following(
        Host::new(),
        Following {
            max_pages,
            ..Following::default()
        },
    );
    let posts = world.host.chatter(2500);
    world.host.write("ann", Action::Retract { post: posts[0] });
    world.sync();
    assert!(world.view().pages().count() <= 64);
    assert_eq!(
        world.view().page(PageKey::Timeline(0, 0)),
        Err(hearth_client::Unheld)
    );
    assert_eq!(world.read(0, Some(1), 1)[0].status, PostStatus::Retracted);
}

#[test]
fn hidden_reactions_hold_through_others_reactions_but_not_through_a_clearing() {
    let (host, posts) = busy_host();
    let mut world = World::following(host, Following::default());
    let (place, post, emoji) = (world.view().place(), posts[0], "🔥".into());
    for (name, action, holds) in [
        ("bob", react(post, true), true),
        ("owner", Action::ClearReaction { post, emoji }, false),
    ] {
        world.host.write(name, action);
        world.host.flush();
        world.sync();
        assert_eq!(world.view().keeps_hidden_reactions_since(place), holds);
    }
    let view = world.view();
    assert!(view.keeps_hidden_reactions_since(view.place()));
}
