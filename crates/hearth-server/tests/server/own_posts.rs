//! An author's list of their own posts.

use hearth_core::wire::call::{GetAttestations, GetOwnPosts, ListGroups, OwnPost};
use hearth_core::wire::{Problem, ProblemCode};
use hearth_core::{Action, GroupId, Seq};

use crate::access::{Paths, two_devices};
use crate::feeds::founded;
use crate::reader::connect;
use crate::support::{Client, Member};

impl Client {
    /// All of a member's posts, and where each call's search ended.
    async fn own_posts(
        &mut self,
        group: GroupId,
        by: &Member,
    ) -> Result<(Vec<OwnPost>, Vec<Seq>), Problem> {
        let (mut posts, mut ends, mut next) = (Vec::new(), Vec::new(), Some(0));
        while let Some(cursor) = next {
            let found = self
                .call(GetOwnPosts::after(group, cursor), Some(by))
                .await?;
            let list = found.signed.verify(self.hello.host).unwrap();
            assert_eq!((list.author, &list.posts), (by.device.author, &found.posts));
            posts.extend(found.posts);
            ends.push(list.last);
            next = found.cursor;
        }
        Ok((posts, ends))
    }
}

#[tokio::test]
async fn a_banned_author_learns_of_their_own_posts_and_a_stranger_of_no_group() {
    let (mut paths, [kept, lost]) = (Paths::private().await, two_devices());
    let (group, writer, owner) = (paths.group, &mut paths.writer, &paths.owner);
    (writer.act(&lost, group, Action::Join { invitation: None })).await;
    let (first, _) = writer.post(&lost, group, b"one").await;
    writer.post(owner, group, b"another's").await;
    let (second, _) = writer.post(&lost, group, b"two").await;
    let (member, on) = (kept.device.author, true);
    let (_, ban) = writer.act(owner, group, Action::Ban { member, on }).await;
    writer.post(owner, group, b"about them").await;
    (writer.act(&kept, group, Action::Retract { post: first })).await;
    let key = lost.device.key.public();
    (writer.act(&kept, group, Action::RevokeKey { key, sig: None })).await;

    for address in paths.addresses {
        let mut client = connect(address).await;
        let own = [(first, true), (second, false)].map(|(id, retracted)| OwnPost {
            id,
            retracted,
            version: None,
        });
        let found = client.own_posts(group.id, &kept).await;
        assert_eq!(found, Ok((own.into(), vec![ban])));
        let (group, cursor) = (group.id, Seq::MAX);
        let beyond = client.call(GetOwnPosts::after(group, cursor), Some(&kept));
        assert_eq!(beyond.await.unwrap().signed.unverified().unwrap().last, ban);

        let missing = client.own_posts(GroupId([7; 20]), &kept).await;
        assert_eq!(missing.clone().unwrap_err().error, ProblemCode::NotFound);
        assert_eq!(client.own_posts(group, &Member::new()).await, missing);
        assert_eq!(client.own_posts(group, &lost).await, missing);
    }
}

#[tokio::test]
async fn each_call_searches_a_bounded_stretch_and_gives_a_bounded_list() {
    let (cluster, mut writer, owner, group) = founded(1).await;
    let author = writer.join(group).await;
    let (early, _) = writer.post(&author, group, b"early").await;
    let mut filled = 0;
    for _ in 0..33 {
        filled = writer.save(&owner.backlog(group, 8, 256)).await[2047];
    }
    cluster.until_checkpoint(1, group, filled).await;
    let head = writer.fill(&author, group, 5).await;
    let (posts, ends) = writer.own_posts(group.id, &author).await.unwrap();
    assert_eq!((posts[0].id, posts.len()), (early, 1 + 5 * 256));
    assert!(ends[0] <= 64 << 10, "{ends:?}");
    assert!(ends.ends_with(&[filled + 1000, head]), "{ends:?}");
}

#[tokio::test]
async fn the_log_is_searched_once_however_many_authors_ask() {
    let (_cluster, mut writer, owner, group) = founded(1).await;
    let mut authors = Vec::new();
    for _ in 0..8 {
        let author = writer.join(group).await;
        authors.push((writer.post(&author, group, b"early").await.0, author));
    }
    let head = writer.fill(&owner, group, 8).await;
    for (post, author) in &authors {
        let (posts, _) = writer.own_posts(group.id, author).await.unwrap();
        assert_eq!(Vec::from_iter(posts.iter().map(|it| it.id)), [*post]);
    }
    let counts = hearth_client::counts::all();
    assert_eq!(counts.get("entries_searched"), Some(&head));
}

#[tokio::test]
async fn someone_who_was_unbanned_is_not_told_that_there_were_no_closings() {
    let (mut paths, [gone, _]) = (Paths::private().await, two_devices());
    let (group, writer, owner) = (paths.group, &mut paths.writer, &paths.owner);
    (writer.act(&gone, group, Action::Join { invitation: None })).await;
    let mut client = connect(paths.addresses[0]).await;
    for on in [true, false] {
        let member = gone.device.author;
        let (_, seq) = writer.act(owner, group, Action::Ban { member, on }).await;
        let get = GetAttestations {
            group: group.id,
            ids: Vec::new(),
            closings_after: 0,
        };
        let readers = client.call(get, Some(&gone)).await.unwrap().readers;
        let newest = readers.map(|it| it.closings.last().map(|it| it.seq));
        assert_eq!(newest, on.then_some(Some(seq)));
    }
}

#[tokio::test]
async fn only_a_member_is_told_their_groups_and_no_name_of_one_that_they_have_left() {
    let (mut paths, [kept, lost]) = (Paths::private().await, two_devices());
    let (group, writer) = (paths.group, &mut paths.writer);
    let public = writer.found(&kept).await;
    writer.found(&paths.owner).await;
    let key = lost.device.key.public();
    (writer.act(&kept, public, Action::RevokeKey { key, sig: None })).await;
    for action in [Action::Join { invitation: None }, Action::Leave {}] {
        writer.act(&kept, group, action).await;
    }
    let mut expected = vec![(group.id, false), (public.id, true)];
    expected.sort();

    for address in paths.addresses {
        let mut client = connect(address).await;
        let mut list = async |by: Option<&Member>| {
            let own = ListGroups {
                own: true,
                ..ListGroups::default()
            };
            let found = client.call(own, by).await.map_err(|it| it.error)?.groups;
            Ok(Vec::from_iter(found.iter().map(|it| {
                (it.group, !it.name.is_empty() || it.members > 0)
            })))
        };
        let stranger = Member::new();
        assert_eq!(list(Some(&kept)).await, Ok(expected.clone()));
        assert_eq!(list(Some(&stranger)).await, Ok(Vec::new()));
        assert_eq!(list(Some(&lost)).await, Err(ProblemCode::Forbidden));
        assert_eq!(list(None).await, Err(ProblemCode::AuthRequired));
    }
}
