//! A pinned list keeps its order through a loss.

use hearth_core::*;
use rand::prelude::*;

use crate::losses::Host;

#[test]
fn a_pin_stays_where_it_was_put_though_the_one_above_it_has_moved_since() {
    let mut host = Host::new();
    let [low, high, new] = [(); 3].map(|()| host.keep("ann", host.post()).written.id);
    let list = String::from("best");
    let pin = |post, below| Action::Pin {
        list: list.clone(),
        post,
        below,
    };
    host.keep("owner", pin(low, None));
    host.keep("owner", pin(high, None));
    host.back_up();
    let mut pinned = host.keep("mod", pin(new, Some(low)));
    let mut moved = host.keep(
        "owner",
        Action::MovePin {
            list,
            post: low,
            below: None,
        },
    );
    let before = host.core().lists[0].places.clone();
    host.restore();
    host.take_back(&mut moved);
    host.take_back(&mut pinned);
    assert!(host.core().lists[0].places == before);
}

fn pinned(host: &Host) -> Vec<EditId> {
    let pins = host.core().lists.iter().flat_map(|it| it.pinned());
    pins.map(|it| it.post).collect()
}

/// Pins, moves and unpins at random, and brings the lost edits back in any order.
fn keeps_its_order(rules: u16, seed: u64) -> bool {
    let (mut host, mut rng) = (Host::under(rules), StdRng::seed_from_u64(seed));
    let posts = [(); 6].map(|()| host.keep("ann", host.post()).written.id);
    let mut change = |host: &mut Host| {
        let (post, list) = (*posts.choose(&mut rng).unwrap(), "best".into());
        let below = posts.choose(&mut rng).copied().filter(|it| *it != post);
        let action = match pinned(host).contains(&post) {
            false => Action::Pin { list, post, below },
            true if rng.random_bool(0.7) => Action::MovePin { list, post, below },
            true => Action::Unpin { list, post },
        };
        host.keep("mod", action)
    };
    (0..seed % 8).for_each(|_| _ = change(&mut host));
    host.back_up();
    let mut lost = Vec::from_iter((0..12).map(|_| change(&mut host)));
    let before = pinned(&host);
    host.restore();
    for _ in 0..lost.len() {
        lost.shuffle(&mut rng);
        lost.retain_mut(|it| !matches!(host.submit(it), Answer::Saved(_)));
    }
    lost.is_empty() && pinned(&host) == before
}

#[test]
fn a_list_ends_as_it_was_in_any_order_of_return() {
    assert_eq!((0..150).find(|it| !keeps_its_order(6, *it)), None);
    assert!((0..10).any(|it| !keeps_its_order(5, it)));
}
