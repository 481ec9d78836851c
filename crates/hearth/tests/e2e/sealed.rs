//! Sealed groups, as members, owners and the operator meet them.

use hearth_core::{Did, PublicKey};
use serde_json::Value;

use crate::harness::{Cli, Dev, Fields, Ran, Tap, eventually};
use crate::keeping::recovered;
use crate::keys::add_device;

impl Dev {
    /// Runs a command of the operator's on the first node, which may be a restored one.
    pub(crate) fn on_first_node(&self, args: &[&str]) -> Ran {
        let restored = self.dir().join("restored/node-1/config.toml");
        let config = Some(restored).filter(|it| it.exists());
        let config = config.unwrap_or_else(|| self.config("node-1"));
        let config = format!("--config={}", config.display());
        Cli::new(self.dir()).run(&[&["cluster"], args, &[&config]].concat())
    }

    /// What `hearth cluster seals` says.
    pub(crate) fn seals(&self, group: &str) -> String {
        self.on_first_node(&["seals", group]).out
    }

    /// Loses all since the backup while these personal servers are down, and voids their proofs.
    pub(crate) fn lose_the_proofs_too(&mut self, homes: &[&str]) {
        homes.iter().for_each(|home| self.kill(home));
        self.lose_all_since_the_backup();
        let authority = format!("--authority={}/authority", self.dir().display());
        let ran = self.on_first_node(&["replace-key", "--exposed=all", &authority]);
        assert_eq!(ran.code, 0, "{ran:?}");
    }

    /// Has the operator end a group's seal, which shows the posts that survived.
    pub(crate) fn reopen(&self, group: &str) {
        eventually("it takes writes", || {
            self.on_first_node(&["unseal", group]).code == 0
        });
    }

    /// Has the operator let a member's devices read, though their root key has not vouched for them.
    pub(crate) fn waive_devices(&self, group: &str, member: &Cli) {
        let waived = self.on_first_node(&["unseal", group, "--devices-of", &member.did()]);
        assert_eq!(waived.code, 0, "{waived:?}");
    }

    /// Has the operator end a group's seal, and waive all that it waits for.
    pub(crate) fn waive_seal(&self, group: &str) {
        eventually("nothing is sealed", || {
            let listed = self.seals(group);
            let names = listed
                .lines()
                .filter_map(|it| it.strip_prefix("  ")?.split(' ').next());
            let waive = names.flat_map(|name| ["--waive", name]);
            let args = Vec::from_iter(["unseal", group].into_iter().chain(waive));
            self.on_first_node(&args).out.contains("Nothing is sealed")
        });
    }
}

/// The names of all that a member sees the seal wait for.
fn wanted(member: &Cli, group: &str) -> Vec<Value> {
    match &member.run(&["group", "show", group, "--json"]).json()["seal"] {
        Value::Null => Vec::new(),
        seal => seal.column("waits_for", "name"),
    }
}

/// Whether a lost post has returned to a group that a missing closing has sealed again.
fn is_back(author: &Cli, post: &Value, dev: &Dev, group: &str) -> bool {
    dev.seals(group).contains("sealed. It waits") && author.edit(post)["why"] == "withheld"
}

fn can_read(member: &Cli, group: &str) -> bool {
    member.run(&["read", group]).code == 0
}

fn is_refused(member: &Cli, group: &str) -> bool {
    member.run(&["read", group]).err.contains("is private")
}

#[test]
fn a_member_whose_ban_only_the_absent_owner_knows_of_is_given_no_text() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let [banned, other] = ["banned", "other"].map(|name| dev.add_home(name));
    let group = &owner.found_private_with(&[&author, &banned, &other]);
    dev.kill("banned");
    dev.kill("other");
    author.post(group, "survives");
    dev.back_up_host();
    dev.kill("home-b");
    dev.restart_offline("banned");
    owner.ok(&["ban", group, &banned.did()]);
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    // The host takes the text all the same, so its author need not wait for the owner.
    dev.restart("home-b");
    dev.until_noticed("home-b");
    author.ok(&["flush"]);
    dev.go_online("banned");
    dev.until_noticed("banned");
    eventually("they read nothing", || {
        banned
            .fails(&["read", group])
            .contains("private and sealed")
    });
    dev.go_offline("banned");
    banned.meet_once(&author);
    assert!(!banned.run(&["read", group]).out.contains("survives"));
    dev.kill("home-b");

    dev.go_online("banned");
    dev.restart("other");
    dev.restart("home-a");
    eventually("it is shown", || other.texts(group) == ["survives"]);
    eventually("the ban holds", || is_refused(&banned, group));
    assert!(dev.files_holding("banned", "survives").is_empty());
}

#[test]
fn the_operator_ends_all_seals_and_releases_nothing_until_it_is_waived() {
    let mut dev = Dev::start();
    let (owner, author) = dev.members();
    let banned = dev.add_home("banned");
    let other = dev.add_home("other");
    let group = &owner.found_private_with(&[&author, &banned, &other]);
    let idle = &owner.found_with(&[]);
    author.post(group, "survives");
    dev.back_up_host();
    let ban = owner.ok(&["ban", group, &banned.did()]).text("id");
    let lost = author.ok(&["post", group, "general", "lost"]);
    let owner = owner.did();
    dev.kill("home-a");
    dev.lose_all_since_the_backup();

    eventually("it is back", || author.edit(&lost)["why"] == "withheld");
    assert!(!can_read(&author, group));
    assert!(
        dev.seals(group)
            .contains(&format!("{ban}  the ban of {}", banned.did()))
    );
    assert!(
        dev.seals(idle)
            .contains("None of its members has been back")
    );
    let new = author.queue(&["post", group, "general", "new"]);
    eventually("it waits", || author.edit(&new)["why"] == "sealed");

    assert_eq!(dev.on_first_node(&["unseal", "--all"]).code, 0);
    assert_eq!(author.verdict(&new)["status"], "saved");
    assert_eq!(wanted(&author, group), [owner.clone(), ban.clone()]);
    assert!(dev.seals(idle).contains("takes writes"));
    let away = "(unavailable)";
    eventually("only what survived is shown", || {
        other.texts(group) == ["survives", away, away]
    });
    eventually("the banned one reads nothing", || {
        is_refused(&banned, group)
    });

    assert_eq!(
        dev.on_first_node(&["unseal", group, "--waive", &author.did()])
            .code,
        1
    );
    assert_eq!(
        dev.on_first_node(&["unseal", group, "--waive", &ban]).code,
        0
    );
    eventually("the new post is shown", || {
        can_read(&banned, group) && banned.texts(group) == ["survives", away, "new"]
    });
    assert_eq!(
        dev.on_first_node(&["unseal", group, "--waive", &owner])
            .code,
        0
    );
    eventually("all is shown", || {
        banned.texts(group) == ["survives", "lost", "new"]
    });
    assert_eq!(author.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_seal_waits_for_each_of_the_owners_devices_and_a_ban_passes_what_waits() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let laptop = dev.add_home("laptop");
    add_device(&owner, &laptop);
    let post = &laptop.post(group, "from the laptop");
    owner.ok(&["hide", post]);
    dev.back_up_host();
    dev.kill("laptop");
    dev.lose_all_since_the_backup();

    eventually("one device is left", || {
        dev.seals(group).matches("a report from").count() == 1
    });
    assert_eq!(wanted(&member, group), [owner.did()]);
    let unhide = owner.queue(&["unhide", post]);
    eventually("it waits", || owner.edit(&unhide)["why"] == "sealed");
    owner.ok(&["ban", group, &member.did()]);

    // The laptop may be the one that knows this device to be stolen.
    dev.restart("laptop");
    assert_eq!(owner.verdict(&unhide)["status"], "saved");
    assert_eq!(wanted(&owner, group), [""; 0]);
}

#[test]
fn a_member_who_only_saw_someone_leave_keeps_new_posts_from_them_and_from_their_peers() {
    let mut dev = Dev::start();
    let (owner, leaver) = dev.members();
    let group = &owner.found_private_with(&[&leaver]);
    dev.back_up_host();
    let before = dev.dir().join("before");
    dev.kill("home-b");
    crate::formats::copy(&dev.process("home-b").dir, &before);
    dev.restart("home-b");
    let left = leaver.ok(&["leave", group]);
    eventually("the owner has the host's word on it", || {
        !dev.files_holding("home-a", "closes").is_empty()
    });
    // The leaver's server forgets that, so it is as good as one that keeps it back.
    dev.kill("home-b");
    std::fs::remove_dir_all(&dev.process("home-b").dir).unwrap();
    std::fs::rename(before, &dev.process("home-b").dir).unwrap();
    dev.lose_all_since_the_backup();
    dev.restart("home-b");

    eventually("it is missing", || {
        wanted(&owner, group) == [left.text("id")]
    });
    let post = owner.queue(&["post", group, "general", "between us"]);
    eventually("it waits", || owner.edit(&post)["why"] == "sealed");
    eventually("the leaver reads nothing", || is_refused(&leaver, group));
    assert_eq!(owner.add_peer(&leaver)["given"], 0);
    assert!(dev.files_holding("home-b", "between us").is_empty());

    owner.ok(&["remove", group, &leaver.did()]);
    assert_eq!(owner.verdict(&post)["status"], "saved");
    assert_eq!(owner.texts(group), ["between us"]);
    assert!(dev.files_holding("home-b", "between us").is_empty());
}

#[test]
fn a_closing_that_is_queued_behind_a_post_is_in_force_before_the_seal_ends() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    dev.back_up_host();
    dev.go_offline("home-a");
    let post = owner.queue(&["post", group, "general", "first"]);
    let private = owner.queue(&["group", "set", group, "--public", "false"]);
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");
    let [post, private] = [post, private].map(|it| owner.verdict(&it)["seq"].as_u64().unwrap());
    assert!(private < post);
}

#[test]
fn closings_with_no_proof_are_in_force_before_the_seal_of_a_refounded_group_goes() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let banned = dev.add_home("banned");
    dev.back_up_host();
    let group = &owner.found_with(&[&moderator, &banned]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    let ban = moderator.ok(&["ban", group, &banned.did()]);
    let code = owner.ok(&["invite", "create", group]).text("code");
    let revocation = owner.ok(&["invite", "revoke", group, &code]);
    owner.post(group, "after the ban");
    let away = moderator.did();
    dev.lose_the_proofs_too(&["home-a", "home-b", "banned"]);

    dev.restart("home-a");
    eventually("the owner has reported, and the seal waits on", || {
        let seals = dev.seals(group);
        seals.contains(&away) && seals.contains("the invite") && !seals.contains(&owner.did())
    });
    dev.restart("home-b");
    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    assert_eq!(moderator.verdict(&ban)["status"], "saved");
    assert_eq!(owner.verdict(&revocation)["status"], "saved");
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_moderator_who_was_banned_reports_before_their_role_and_ban_are_back() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_private_with(&[&moderator]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    dev.back_up_host();
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    owner.ok(&["ban", group, &moderator.did()]);
    eventually("they know", || {
        moderator.ok(&["group", "list"])["groups"][0]["standing"] == "banned"
    });
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-b");
    eventually("they have been back", || {
        dev.seals(group).contains("It waits for")
    });
    dev.restart("home-a");
    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
}

#[test]
fn a_closing_that_is_held_behind_an_edit_which_meets_the_seal_does_not_keep_it() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let code = owner.ok(&["invite", "create", group]).text("code");
    dev.back_up_host();
    dev.go_offline("home-a");
    let post = |text| owner.queue(&["post", group, "general", text]).text("uri");
    let first = post("first");
    post("second");
    owner.queue(&["retract", &first]);
    owner.queue(&["group", "set", group, "--public", "false"]);
    let new = owner.queue(&["invite", "create", group]).text("code");
    post("third");
    let closings = [
        owner.queue(&["invite", "revoke", group, &new]),
        owner.queue(&["invite", "revoke", group, &code]),
        owner.queue(&["ban", group, &member.did()]),
    ];
    dev.lose_all_since_the_backup();
    dev.go_online("home-a");

    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    let [of_new, of_old, ban] = closings.map(|it| owner.verdict(&it));
    assert_eq!([&of_new["status"], &ban["status"]], ["saved"; 2]);
    // The loss had ended that invite.
    assert_eq!(of_old["reason"], "invite_invalid");
}

#[test]
fn of_a_members_edits_with_no_proof_the_last_prevails() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let (banned, promoted) = (&member.housemate("banned").did(), &member.did());
    owner.ok(&["ban", group, banned]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    dev.back_up_host();
    let edits = [
        owner.ok(&["unban", group, banned]),
        owner.ok(&["ban", group, banned]),
        owner.ok(&["role", "give", group, "mod", promoted]),
        owner.ok(&["role", "take", group, "mod", promoted]),
    ];
    dev.lose_the_proofs_too(&["home-a"]);
    dev.restart("home-a");
    dev.until_noticed("home-a");

    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    let [unban, ban, given, taken] = edits.map(|it| owner.verdict(&it)["seq"].as_u64().unwrap());
    assert!(unban < ban && given < taken);
}

#[test]
fn only_the_operator_ends_a_seal_and_waives_an_absent_moderator() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_with(&[&moderator]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    let away = moderator.did();
    dev.back_up_host();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();

    eventually("only they are awaited", || {
        wanted(&owner, group) == [&*away]
    });
    let invite = owner.queue(&["invite", "create", group]);
    let post = owner.queue(&["post", group, "general", "we are back"]);
    eventually("it waits", || owner.edit(&invite)["why"] == "sealed");
    assert_eq!(dev.on_first_node(&["unseal", group]).code, 0);
    assert_eq!(owner.verdict(&post)["status"], "saved");
    assert_eq!(owner.edit(&invite)["status"], "pending");
    dev.waive_seal(group);
    assert_eq!(owner.verdict(&invite)["status"], "saved");
    assert_eq!(wanted(&owner, group), [""; 0]);
}

#[test]
fn a_ban_with_no_proof_returns_though_the_device_that_made_it_was_revoked() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let (laptop, tablet) = (dev.add_home("laptop"), dev.add_home("tablet"));
    let key = add_device(&owner, &laptop);
    let awaited = add_device(&owner, &tablet);
    dev.back_up_host();
    // Only the tablet is left with the ban, so the revocation returns first.
    dev.kill("home-a");
    let ban = laptop.ok(&["ban", group, &member.did()]);
    tablet.add_peer(&laptop);
    assert_eq!(tablet.verdict(&ban)["status"], "saved");
    ["laptop", "tablet"].iter().for_each(|home| dev.kill(home));
    dev.restart("home-a");
    owner.ok(&["device", "revoke", &key]);
    dev.lose_the_proofs_too(&["home-a"]);
    dev.restart("home-a");
    eventually("only the tablet is still to report", || {
        dev.seals(group).contains(&awaited)
    });
    dev.restart("tablet");
    dev.until_noticed("tablet");

    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    assert_eq!(tablet.verdict(&ban)["status"], "saved");
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn whoever_is_reading_when_a_seal_lists_their_ban_is_stopped_until_it_is_waived() {
    let mut dev = Dev::start();
    let (owner, prover) = dev.members();
    let (alone, host) = (dev.add_home("alone"), dev.add_home("shared"));
    host.did();
    let housemate = host.housemate("housemate");
    let group = &owner.found_private_with(&[&prover, &alone, &host, &housemate]);
    host.post(group, "survives");
    dev.back_up_host();
    let dids = [alone.did(), housemate.did()];
    ["alone", "shared"].iter().for_each(|it| dev.kill(it));
    for banned in &dids {
        owner.ok(&["ban", group, banned]);
    }
    let lost = prover.ok(&["post", group, "general", "lost"]);
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();
    ["alone", "shared"].iter().for_each(|it| dev.restart(it));
    dev.reopen(group);
    for reader in [&alone, &host, &housemate] {
        eventually("they read", || reader.texts(group) == ["survives"]);
    }

    // The listing seals the group again, for everyone.
    dev.restart("home-b");
    dev.until_erased("alone", "survives");
    eventually("the post is back", || is_back(&prover, &lost, &dev, group));
    dev.reopen(group);
    eventually("the other member of the server sees the post", || {
        host.texts(group)[1..] == ["(unavailable)"]
    });
    for banned in [&alone, &housemate] {
        eventually("they read nothing", || is_refused(banned, group));
    }

    dev.until_erased("alone", "survives");
    dev.waive_seal(group);
    eventually("their server follows again, unasked", || {
        !dev.files_holding("alone", "survives").is_empty()
    });
    for reader in [&alone, &housemate] {
        eventually("they read again", || {
            can_read(reader, group) && reader.texts(group) == ["survives", "lost"]
        });
    }
}

#[test]
fn a_group_is_private_while_its_seal_lists_a_lost_change_to_private() {
    const LOST: &str = "written for members alone";
    let mut dev = Dev::start();
    let (owner, prover) = dev.members();
    let (stranger, host) = (dev.add_home("stranger"), dev.add_home("shared"));
    let relay = dev.add_relay("relay", &dev.process("node-1").address);
    dev.reroute("stranger", relay.address.parse().unwrap());
    host.did();
    let housemate = host.housemate("housemate");
    let group = &owner.found_with(&[&prover, &host]);
    host.post(group, "survives");
    dev.back_up_host();
    dev.kill("shared");
    owner.ok(&["group", "set", group, "--public", "false"]);
    let lost = prover.ok(&["post", group, "general", LOST]);
    ["home-a", "home-b"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();
    dev.restart("shared");
    dev.reopen(group);
    for reader in [&stranger, &host, &housemate] {
        eventually("they read", || {
            can_read(reader, group) && reader.texts(group) == ["survives"]
        });
    }

    // The listing seals the group again, for everyone.
    dev.restart("home-b");
    eventually("the post is back", || is_back(&prover, &lost, &dev, group));
    dev.reopen(group);
    eventually("a member sees the post", || {
        can_read(&host, group) && host.texts(group)[1..] == ["(unavailable)"]
    });
    dev.until_erased("stranger", "survives");
    let newcomer = dev.add_home("newcomer");
    for outsider in [&stranger, &housemate, &newcomer] {
        eventually("they read nothing", || is_refused(outsider, group));
    }
    for folder in ["stranger", "newcomer"] {
        assert!(dev.files_holding(folder, LOST).is_empty(), "{folder}");
    }

    dev.waive_seal(group);
    for reader in [&stranger, &housemate, &newcomer] {
        eventually("they read again", || {
            can_read(reader, group) && reader.texts(group) == ["survives", LOST]
        });
    }
    eventually("its files would have shown it", || {
        !dev.files_holding("stranger", LOST).is_empty()
    });
}

#[test]
fn a_revoked_devices_retraction_with_no_proof_is_signed_again_and_its_unban_keeps_its_place() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_with(&[&member]);
    let (uri, banned) = (&owner.post(group, "regretted"), &member.did());
    let phone = dev.add_paired(&owner, "phone");
    let key = &phone.ok(&["whoami"]).text("device");
    phone.texts(group);
    dev.back_up_host();
    let edits = [
        phone.ok(&["ban", group, banned]),
        phone.ok(&["unban", group, banned]),
        phone.ok(&["ban", group, banned]),
        phone.ok(&["retract", uri]),
    ];
    phone.ok(&["peer", "sync"]);
    for edit in &edits {
        assert_eq!(owner.verdict(edit)["status"], "saved");
    }
    dev.kill("phone");
    owner.ok(&["device", "revoke", key]);
    // The revocation is back before the edits are, as it may be by way of any other group.
    let tablet = recovered(&mut dev, &owner, "tablet");
    let phrase = owner.ok(&["key", "phrase"]).text("phrase");
    tablet.texts(group);
    dev.lose_the_proofs_too(&["home-a", "home-b"]);
    dev.until_noticed("tablet");
    tablet.typing(&phrase).ok(&["device", "revoke", key]);
    dev.restart("home-a");
    dev.until_noticed("home-a");

    eventually("the bans and the unban are back", || {
        let is_back = |it| owner.edit(it)["status"] == "saved";
        dev.seals(group).contains("Nothing is sealed") && edits[..3].iter().all(is_back)
    });
    let newcomer = dev.add_home("newcomer");
    eventually("the post is retracted", || {
        newcomer.texts(group) == ["(retracted)"]
    });
    dev.restart("home-b");
    dev.until_noticed("home-b");
    // The unban must not lift the ban that followed it.
    let join = member.queue(&["join", group]);
    assert_eq!(member.verdict(&join)["reason"], "banned");
    assert!(owner.edit(&edits[1])["resent"].is_null());
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_carrier_whose_join_waits_for_one_seal_delivers_to_other_groups() {
    let mut dev = Dev::start();
    let (owner, carrier) = dev.members();
    let away = dev.add_home("away");
    let (sealed, group) = (&away.found_with(&[]), &owner.found_with(&[&carrier]));
    let uri = &carrier.post(group, "spam");
    dev.back_up_host();
    let join = carrier.ok(&["join", sealed]);
    dev.lose_the_proofs_too(&["home-a", "home-b", "away"]);
    for home in ["home-a", "home-b"] {
        dev.restart(home);
        dev.until_noticed(home);
    }
    eventually("the join waits", || carrier.edit(&join)["why"] == "sealed");
    owner.post(group, "all is well");
    for member in [&owner, &carrier] {
        eventually("the other group is open", || {
            member.texts(group) == ["spam", "all is well"]
                && member.fresh(&["group", "show", group])["seal"].is_null()
        });
    }

    dev.go_offline("home-a");
    owner.queue(&["hide", uri]);
    owner.meet_once(&carrier);
    eventually("the hiding is delivered", || {
        carrier.texts(group) == ["(hidden)", "all is well"]
    });
}

#[test]
fn a_closing_that_is_held_for_a_join_with_no_proof_does_not_keep_the_seal() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_with(&[]);
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    dev.back_up_host();
    moderator.ok(&["join", group]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    moderator.fresh(&["members", group]);
    dev.go_offline("home-b");
    let ban = moderator.queue(&["ban", group, &Did::of(&PublicKey([7; 32])).to_string()]);
    let away = moderator.did();
    dev.lose_the_proofs_too(&["home-a", "home-b"]);
    dev.restart("home-a");
    eventually("it awaits them", || dev.seals(group).contains(&away));

    dev.restart_offline("home-b");
    dev.go_online("home-b");
    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    moderator.verdict(&ban);
}

#[test]
fn a_banned_moderator_reports_to_a_seal_that_begins_again_after_their_return() {
    let mut dev = Dev::start();
    let (owner, admin) = dev.members();
    let banned = dev.add_home("banned");
    let group = &owner.found_private_with(&[&admin, &banned]);
    let other = &banned.found_with(&[]);
    owner.ok(&[
        "role",
        "create",
        group,
        "admin",
        "--rank=9",
        "--permissions=roles,ban",
    ]);
    owner.ok(&[
        "role",
        "create",
        group,
        "keeper",
        "--rank=5",
        "--permissions=ban",
    ]);
    owner.ok(&["role", "give", group, "admin", &admin.did()]);
    dev.back_up_host();
    let role = admin.ok(&["role", "give", group, "keeper", &banned.did()]);
    owner.ok(&["ban", group, &banned.did()]);
    eventually("they know of their ban", || is_refused(&banned, group));
    let absent = [admin.did()];
    dev.kill("home-b");
    dev.kill("banned");
    dev.lose_all_since_the_backup();
    eventually("only the absent admin is awaited", || {
        wanted(&owner, group) == absent
    });
    dev.waive_seal(group);

    dev.restart("banned");
    banned.verdict(&banned.queue(&["post", other, "general", "back"]));
    assert_eq!(
        banned.verdict(&banned.queue(&["join", group]))["reason"],
        "banned"
    );
    dev.restart("home-b");
    eventually("the role is back", || {
        let now = admin.edit(&role);
        now["status"] == "saved" && now["seq"] != role["seq"]
    });
    eventually("nothing is sealed", || {
        dev.seals(group).contains("Nothing is sealed")
    });
}

#[test]
fn a_seal_outlasts_the_owners_only_device_and_ends_by_their_phrase() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_private_with(&[&member]);
    let phrase = &owner.ok(&["key", "phrase"]).text("phrase");
    owner.typing(phrase).ok(&["key", "remove"]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();

    eventually("only the root key is awaited", || {
        let listed = dev.seals(group);
        listed.contains("the root key") && listed.matches("a report from").count() == 1
    });
    eventually("the owner is told what to do", || {
        owner
            .fails(&["read", group])
            .contains("hearth group confirm")
    });
    let other = &member.ok(&["key", "phrase"]).text("phrase");
    owner.typing(other).fails(&["group", "confirm", group]);
    owner.typing(phrase).ok(&["group", "confirm", group]);
    eventually("the seal has gone", || {
        dev.seals(group).contains("Nothing is sealed")
    });
}

/// Whether a device is refused for want of its root key's word.
fn is_unvouched(device: &Cli, group: &str) -> bool {
    device
        .fails(&["read", group])
        .contains("hearth group confirm")
}

#[test]
fn a_stolen_device_reads_nothing_while_its_member_is_away_and_their_others_read_once_they_are_back()
{
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let group = &owner.found_private_with(&[&member]);
    let [stolen, phone] = ["stolen", "phone"].map(|name| dev.add_home(name));
    for device in [&stolen, &phone] {
        add_device(&member, device);
        device.fresh(&["members", group]);
    }
    let key = &stolen.ok(&["whoami"]).text("device");
    dev.back_up_host();
    ["home-a", "stolen"].iter().for_each(|it| dev.kill(it));
    member.ok(&["device", "revoke", key]);
    ["home-b", "phone"].iter().for_each(|it| dev.kill(it));
    dev.lose_all_since_the_backup();
    ["home-a", "stolen"].iter().for_each(|it| dev.restart(it));

    eventually("the seal has gone", || {
        dev.seals(group).contains("Nothing is sealed")
    });
    owner.post(group, "after the loss");
    eventually("it is refused", || is_unvouched(&stolen, group));
    assert_eq!(owner.add_peer(&stolen)["given"], 0);
    assert!(dev.files_holding("stolen", "after the loss").is_empty());

    ["home-b", "phone"].iter().for_each(|it| dev.restart(it));
    // The server with the root key was off at the loss, so it waits for its member's word.
    dev.until_noticed("home-b");
    member.ok(&["device", "grant", &phone.ok(&["whoami"]).text("device")]);
    eventually("the phone reads", || {
        can_read(&phone, group) && phone.texts(group) == ["after the loss"]
    });
    let tablet = dev.add_home("tablet");
    add_device(&member, &tablet);
    eventually("so does a new device", || can_read(&tablet, group));
    assert!(!can_read(&stolen, group));
    assert!(dev.files_holding("stolen", "after the loss").is_empty());
    assert_eq!(owner.fresh(&["audit", group])["sound"], true);
}

#[test]
fn a_member_with_no_root_key_retracts_at_once_and_reads_by_their_phrase_or_the_operators_word() {
    let mut dev = Dev::start();
    let (owner, first) = dev.members();
    let [second, third] = ["second", "third"].map(|name| first.housemate(name));
    let members = [&first, &second, &third];
    let groups = [(); 2].map(|()| owner.found_private_with(&members));
    let group = &groups[0];
    let regret = &first.post(group, "a regret");
    let phrases = members.map(|member| {
        let phrase = member.ok(&["key", "phrase"]).text("phrase");
        member.typing(&phrase).ok(&["key", "remove"]);
        phrase
    });
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-b");
    for member in members {
        eventually("they are told what to do", || is_unvouched(member, group));
    }
    assert_eq!(first.ok(&["retract", regret])["status"], "saved");
    eventually("the seals have gone", || {
        dev.on_first_node(&["seals"])
            .out
            .contains("Nothing is sealed")
    });

    // One phrase serves for all their groups, and for no housemate.
    first.typing(&phrases[0]).ok(&["group", "confirm", group]);
    for group in &groups {
        eventually("they read", || can_read(&first, group));
    }
    assert!(!can_read(&second, group));
    dev.waive_devices(group, &second);
    eventually("the second reads", || can_read(&second, group));
    assert!(!can_read(&third, group) && !can_read(&second, &groups[1]));
    assert_eq!(dev.on_first_node(&["unseal", "--all", "--devices"]).code, 0);
    for group in &groups {
        eventually("the third reads", || can_read(&third, group));
    }
    assert_eq!(third.fresh(&["audit", group])["sound"], true);
}

/// Makes an edit that the host must hold back for want of its root key's word.
fn held_back(device: &Cli, args: &[&str]) -> Value {
    let edit = device.queue(args);
    eventually("it says why", || {
        let state = device.edit(&edit);
        assert_eq!(state["status"], "pending");
        state["why"] == "unvouched"
    });
    edit
}

#[test]
fn a_device_that_may_be_stolen_uses_no_power_and_adds_nothing_private_until_it_is_confirmed() {
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let noisy = owner.housemate("noisy");
    let group = &owner.found_with(&[&member, &noisy]);
    let private = &owner.found_private_with(&[&member]);
    let powers = ["--permissions", "invite,ban"];
    owner.ok(&[&["role", "create", group, "staff"][..], &powers].concat());
    owner.ok(&["role", "give", group, "staff", &member.did()]);
    member.fresh(&["group", "show", group]);
    let regret = &member.post(private, "a regret");
    let channel = &member.fresh(&["group", "show", private])["channels"][0].text("id");
    let phrase = member.ok(&["key", "phrase"]).text("phrase");
    member.typing(&phrase).ok(&["key", "remove"]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-b");
    let waive = ["unseal", group, "--waive", &member.did()];
    eventually("the seals have gone", || {
        dev.on_first_node(&waive);
        (dev.on_first_node(&["seals"]).out).contains("Nothing is sealed")
    });

    member.post(group, "in the open");
    let invite = held_back(&member, &["invite", "create", group]);
    let post = held_back(&member, &["post", private, channel, "by whom?"]);
    // What only takes away passes them.
    assert_eq!(member.ok(&["retract", regret])["status"], "saved");
    assert_eq!(member.ok(&["ban", group, &noisy.did()])["status"], "saved");
    assert!(!owner.texts(private).contains(&"by whom?".into()));

    member.typing(&phrase).ok(&["group", "confirm", private]);
    for edit in [invite, post] {
        eventually("it is saved", || member.edit(&edit)["status"] == "saved");
    }
    for group in [group, private] {
        assert_eq!(owner.fresh(&["audit", group])["sound"], true);
    }
}

#[test]
fn a_moderators_ban_waits_for_the_owner_and_is_decided_before_the_seal_goes() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let victim = &Did::of(&PublicKey([7; 32])).to_string();
    let groups = [(); 2].map(|()| owner.found_with(&[&moderator]));
    for group in &groups {
        owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
        owner.ok(&["role", "give", group, "mod", &moderator.did()]);
        moderator.fresh(&["members", group]);
    }
    dev.back_up_host();
    dev.go_offline("home-b");
    owner.ok(&["role", "take", &groups[1], "mod", &moderator.did()]);
    let bans = groups
        .each_ref()
        .map(|it| moderator.queue(&["ban", it, victim]));
    dev.kill("home-a");
    dev.lose_all_since_the_backup();
    dev.go_online("home-b");
    for ban in &bans {
        eventually("it waits", || moderator.edit(ban)["why"] == "sealed");
    }

    let away = [moderator.did()];
    dev.kill("home-b");
    dev.restart("home-a");
    dev.until_noticed("home-a");
    eventually("the seal waits for the ban's author", || {
        wanted(&owner, &groups[0]) == away
    });
    dev.restart("home-b");
    assert_eq!(moderator.verdict(&bans[0])["status"], "saved");
    assert_eq!(moderator.verdict(&bans[1])["reason"], "not_permitted");
    for group in &groups {
        eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    }
}

#[test]
fn a_device_reports_to_the_seal_of_a_group_that_it_has_never_heard_of() {
    let mut dev = Dev::start();
    let (owner, _) = dev.members();
    let phone = dev.add_home("phone");
    add_device(&owner, &phone);
    // One seal comes to wait for the phone, and the other for the root key.
    let groups = [&owner, &phone].map(|it| it.found_private_with(&[]));
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    for group in &groups {
        eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    }
    assert!(
        !phone
            .ok(&["group", "list"])
            .to_string()
            .contains(&groups[0])
    );
}

#[test]
fn a_slow_clock_does_not_get_a_later_unban_rejected() {
    let mut dev = Dev::start();
    let (owner, moderator) = dev.members();
    let group = &owner.found_with(&[&moderator]);
    let banned = &Did::of(&PublicKey([7; 32])).to_string();
    owner.ok(&["role", "create", group, "mod", "--permissions", "ban"]);
    owner.ok(&["role", "give", group, "mod", &moderator.did()]);
    dev.back_up_host();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-a");
    assert_eq!(
        owner.verdict(&owner.queue(&["ban", group, banned]))["status"],
        "saved"
    );

    dev.restart("home-b");
    dev.shift_clock("home-b", -3600);
    eventually("it goes", || dev.seals(group).contains("Nothing is sealed"));
    moderator.fresh(&["members", group]);
    let unban = moderator.queue(&["unban", group, banned]);
    assert_eq!(moderator.verdict(&unban)["status"], "saved");
}

#[test]
fn a_server_with_its_root_key_is_never_left_waiting_by_a_standing_or_power_that_comes_after_a_loss()
{
    let mut dev = Dev::start();
    let (owner, member) = dev.members();
    let [promoted, shut] = &[(); 2].map(|()| owner.found_with(&[&member]));
    let [left, banned] = &[(); 2].map(|()| owner.found_private_with(&[&member]));
    let asked = &owner.found_private_with(&[]);
    member.ok(&["leave", left]);
    owner.ok(&["ban", banned, &member.did()]);
    owner.ok(&["group", "door", asked, "--approval", "true"]);
    member.run(&["join", asked]);
    dev.back_up_host();
    dev.lose_all_since_the_backup();
    dev.until_noticed("home-b");
    eventually("the seals have gone", || {
        (dev.on_first_node(&["seals"]).out).contains("Nothing is sealed")
    });

    let saves = |args: &[&str]| {
        let mut edit = Value::Null;
        eventually(&args.join(" "), || {
            let ran = member.run(&[args, &["--json"]].concat());
            edit = serde_json::from_str(&ran.out).unwrap_or_default();
            edit["id"].is_string()
        });
        assert_eq!(member.verdict(&edit)["status"], "saved", "{args:?}");
    };
    owner.ok(&[
        "role",
        "create",
        promoted,
        "staff",
        "--permissions",
        "invite",
    ]);
    owner.ok(&["role", "give", promoted, "staff", &member.did()]);
    member.fresh(&["members", promoted]);
    saves(&["invite", "create", promoted]);
    owner.ok(&["group", "set", shut, "--public", "false"]);
    owner.ok(&["unban", banned, &member.did()]);
    owner.ok(&["approve", asked, &member.did()]);
    for group in [left, banned] {
        saves(&["join", group]);
    }
    for group in [shut, left, banned, asked] {
        saves(&["post", group, "general", "back again"]);
        assert_eq!(member.texts(group), ["back again"]);
    }
}

/// A server that cannot deliver its root key's word yet must not ask its member for that key.
#[test]
fn a_server_with_the_root_key_never_refuses_its_member_for_want_of_it() {
    let mut dev = Dev::start();
    let (a, b) = dev.members();
    let group = &a.ok(&["group", "create", "Back room"]).text("group");
    b.ok(&["join", &a.ok(&["invite", "create", group]).text("code")]);
    dev.back_up_host();
    dev.kill("home-b");
    dev.lose_all_since_the_backup();
    a.post(group, "after the seal");

    // This line keeps the server from learning that its word is wanted, as a stale answer would.
    let line = Tap::changing(dev.process("node-1").address.parse().unwrap(), |bytes| {
        while let Some(at) = bytes.windows(8).position(|it| it == b"gvouched") {
            bytes[at + 1] = b'w';
        }
    });
    dev.run_against("home-b", line.address);
    let mut waits = 0;
    eventually("it has said again and again that it waits", || {
        let read = b.run(&["read", group, "--json"]).json();
        assert_ne!(read["error"], "forbidden", "{read}");
        waits += usize::from(read.to_string().contains("root key's word"));
        waits == 20
    });
    dev.go_online("home-b");
    eventually("it reads", || b.texts(group) == ["after the seal"]);
}
