//! "My data": records, devices, peers, export and retract-all.

use hearth_core::GroupId;
use maud::{Markup, html};

use super::{Pane, account, group_name, pager};
use crate::Error;
use crate::api::{
    AddGuardedPeer, Change, DecideRetractions, Devices, Export, FindDevices, GroupSummary,
    PeerKind, PeerList, RemovePeer, Resend, RetractAll, RevokeDevice, SyncPeers,
};
use crate::search::Words;
use crate::store::rooms;
use crate::web::gather::{Look, OwnEdit};
use crate::web::html::{Call, PUNCTUATION, card, counted, field, search_box, time, unsent};
use crate::web::place::{Page, Place};
use crate::web::questions::RETRACT;

pub(super) async fn pane(look: &Look<'_>, groups: &[GroupSummary]) -> Result<Pane, Error> {
    let (app, me) = (look.app, look.me);
    let (known, others, (disowned, count)) = tokio::try_join!(
        app.owning.devices(me),
        app.peers.list_peers(me),
        look.disowned()
    )?;
    let only_here = app.owning.phrase_state(me).await?.only_here;
    // Someone who signed up from a link cannot run commands here.
    let did = me.did;
    let has_shell = app.db.read(move |db| rooms::of(db, &did)).await?.is_none();
    let records = html! {
        p { "You are " code #did { (me.did) } }
        @if only_here { p { "If this computer is lost, so is your identity. Run " code { "hearth key phrase" } " and write the words down." } }
        p.muted { "What you write is kept on this server. An export has all of it, signed, and no secret key." }
        div.row {
            a.button href=(Place::page(None, Page::Records).href()) { "Browse my records" }
            (Call::of(&Export::default()).save("hearth-export.jsonl").button("button", "Export"))
        }
    };
    let content = html! {
        (card("Records", records))
        @if count > 0 { div #disowned { (card("Retractions by a revoked device", retractions(&disowned, count, groups))) } }
        (account::cards(look).await?)
        (card("Devices", devices(&known, app.members.identity(me).root_key_here, has_shell)))
        (card("Peers", peers(&others, app.peers.peer_address(me).ok().map(|it| it.address))))
        (card("Retract everything", retract_all(groups)))
    };
    Ok(Pane::sheet("file", "My data", content))
}

pub(super) async fn records(look: &Look<'_>, groups: &[GroupSummary]) -> Result<Pane, Error> {
    let (query, skip) = (Words::new(&look.place.q), look.place.start().unwrap_or(0));
    let (found, next) = look.records(None, &query, skip).await?;
    let list = html! {
        div {
            @for edit in &found {
                // Retracting a copy would leave the post that was sent in its place.
                @let retract = edit.state.uri.filter(|_| !edit.is_copy).map(|post| Call::write(edit.state.group, Change::Retract { post })
                    .confirm(RETRACT)
                    .button("button small danger", "Retract"));
                (unsent::record(edit, group_name(groups, edit.state.group), retract.unwrap_or_default()))
            }
        }
        @if found.is_empty() { p.muted { "There are none." } }
    };
    let content = html! {
        (search_box("Search my records"))
        (card("Every version that you have not retracted", list))
        (pager(look, next))
    };
    Ok(Pane::sheet("pen", "My records", content))
}

fn retractions(listed: &[OwnEdit], count: usize, groups: &[GroupSummary]) -> Markup {
    let decide = |sign, only| Call::of(&DecideRetractions { sign, only });
    let question = format!(
        "Retract the {} listed here? Every version is erased for good.",
        counted(listed.len(), "post", "posts")
    );
    html! {
        p { "A device that was revoked tried to retract " (counted(count, "post", "posts")) " of yours. If it was stolen, that may not have been you." }
        div {
            @for edit in listed {
                @let one = Call::of(&Resend { edit: edit.state.id, channel: None, yes: false, agreed: Vec::new() }).confirm(RETRACT);
                (unsent::target(edit, group_name(groups, edit.state.group), one.button("button small danger", "Retract")))
            }
        }
        @if count > listed.len() { p.muted { "The other " (count - listed.len()) " are listed once you have signed these." } }
        div.row {
            (decide(true, Some(listed.iter().map(|it| it.state.id).collect())).confirm(question).button("button danger", "Sign again"))
            (decide(false, None).button("button", "They are not mine"))
        }
    }
}

fn devices(known: &Devices, root_key_here: bool, has_shell: bool) -> Markup {
    html! {
        div {
            @for device in &known.devices {
                div.line id={ "device-" (device.key) } {
                    span.grow.clip { b { @if device.name.is_empty() { "Unnamed" } @else { bdi { (device.name) } } } small.clip { (device.key) } }
                    @if device.key == known.this { span.tag { "this server" } }
                    @if known.pending.contains(&device.key) { span.tag.pending { "revocation pending" } }
                    @else if device.revoked { span.tag.rejected { "revoked" } } @else if device.key != known.this && root_key_here {
                        (Call::of(&RevokeDevice { key: device.key, phrase: None })
                            .confirm(format!("Revoke the device {} {}, for good, in all your groups on this host? Other hosts will not hear of it.", device.name, device.key))
                            .button("button small danger", "Revoke"))
                    }
                }
            }
        }
        @if has_shell && known.devices.iter().any(|device| device.revoked) {
            p {
                "A revocation from here reaches only this server's host. On every other host the device can still act as you, until you run "
                code { "hearth device revoke KEY" } " on a personal server of yours for that host."
            }
        }
        div.row {
            (Call::of(&FindDevices {}).button("button", "Look for lost devices"))
        }
        small {
            @if has_shell {
                "To add a device, run " code { "hearth pair" } "."
                @if !root_key_here { " Revoking one takes your recovery phrase, which belongs on the command line too." }
            } @else { "A device is a server that can act as you. To use another phone or computer, see “Signing in”, above." }
        }
    }
}

fn peers(list: &PeerList, own_address: Option<String>) -> Markup {
    let add = html! {
        (field("A fellow member's address", html! { input name="address" required data-drop=(PUNCTUATION) placeholder="KEY@HOST:PORT" spellcheck="false"; }))
        button.button { "Add" }
    };
    html! {
        p.muted { "Peers carry your edits when you cannot reach the host. This server carries " (counted(list.carrying, "edit", "edits")) " for others." }
        div {
            @for peer in &list.peers {
                @let (key, endpoint) = peer.address.split_once('@').unwrap_or_default();
                div.line id={ "peer-" (key) } {
                    span.grow {
                        b { (endpoint) }
                        @if let Some(last) = &peer.last {
                            small { (time(last.time)) ": " (last.error.as_deref().unwrap_or("synced")) }
                        }
                    }
                    span.tag { @match peer.kind { PeerKind::Own => "yours", PeerKind::Added => "added", PeerKind::Published => "published" } }
                    @if let (Ok(key), false) = (key.parse(), peer.kind == PeerKind::Published) {
                        @let remove = Call::of(&RemovePeer { key });
                        @let question = "Stop syncing with this device of yours? It can still act as you until you revoke it.";
                        @let remove = if peer.kind == PeerKind::Own { remove.confirm(question) } else { remove };
                        (remove.button("button small", "Remove"))
                    }
                }
            }
        }
        (Call::of(&AddGuardedPeer { address: String::new() }).clear().form("row fields", add))
        div.row {
            (Call::of(&SyncPeers {}).button("button", "Sync now"))
            @if let Some(address) = own_address { button.button type="button" data-copy=(address) { "Copy my address" } }
        }
    }
}

/// Others choose groups' names, and can make two look alike. So each has the start of its id.
fn distinct_name(groups: &[GroupSummary], id: GroupId) -> String {
    format!("{} ({:.6})", group_name(groups, id), id.to_string())
}

fn retract_all(groups: &[GroupSummary]) -> Markup {
    let scope = html! {
        select name="group" required {
            option value="" selected { "Choose…" }
            @for it in groups { option value=(it.group) { (distinct_name(groups, it.group)) } }
            option value="" { "Every group" }
        }
    };
    let fields = html! { (field("Where", scope)) button.button.danger { "Retract all my posts" } };
    html! {
        p.muted { "Your posts are hidden from everyone, and their texts are erased here and in every cache." }
        (Call::of(&RetractAll { group: None }).confirm("Retract all your posts in “{choice}”? This cannot be undone.")
            .says("No posts were left to retract").form("row fields", fields))
    }
}
