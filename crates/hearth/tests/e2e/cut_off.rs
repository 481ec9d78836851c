//! A personal server that reaches only a peer, after its host has been restored.

use crate::harness::{Dev, eventually};

#[test]
fn a_peer_brings_the_new_epoch_with_its_verdicts_and_news_and_takes_texts_again() {
    let mut dev = Dev::start();
    let (carrier, author) = dev.members();
    let group = &carrier.found_private_with(&[&author]);
    carrier.ok(&["group", "set", group, "--about", "a closing"]);
    let old = &author.post(group, "old");
    author.texts(group);
    author.add_peer(&carrier);
    dev.go_offline("home-b");
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    carrier.post(group, "news");

    author.ok(&["peer", "sync"]);
    let edits = [
        author.queue(&["post", group, "general", "mine"]),
        author.queue(&["revise", old, "revised"]),
    ];
    eventually("both have it all", || {
        author.run(&["peer", "sync"]);
        edits.iter().all(|it| author.edit(it)["status"] == "saved")
            && author.stale_texts(group) == ["revised", "news", "mine"]
            && carrier.texts(group) == ["revised", "news", "mine"]
    });
}

#[test]
fn a_peer_gets_no_text_while_a_closing_that_its_author_knows_of_is_lost() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let carrier = dev.add_home("carrier");
    let group = &owner.found_private_with(&[&author, &carrier]);
    dev.back_up_host();
    dev.kill("carrier");
    owner.ok(&["group", "set", group, "--about", "a closing"]);
    author.post(group, "its verdict names the closing");
    dev.kill("home-a");
    author.texts(group);
    dev.go_offline("home-b");
    dev.lose_all_since_the_backup();
    dev.restart("carrier");
    dev.until_noticed("carrier");
    dev.waive_seal(group);
    carrier.post(group, "news");

    let post = author.queue(&["post", group, "general", "between us"]);
    author.add_peer(&carrier);
    eventually("it is saved", || {
        author.run(&["peer", "sync"]);
        author.edit(&post)["status"] == "saved"
    });
    assert_eq!(carrier.texts(group), ["news", "(unavailable)"]);
    assert!(dev.files_holding("carrier", "between us").is_empty());
}
