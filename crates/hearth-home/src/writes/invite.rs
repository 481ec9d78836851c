//! Invite codes: one word that holds all it takes to join.

use std::fmt;

use hearth_client::View;
use hearth_core::{Did, EditId, GroupId, Invitation};

use super::Writes;
use crate::Error;
use crate::api::{EditState, Written};
use crate::keys::Seed;
use crate::members::Member;
use crate::store::edits;

/// The lengths of a code's first and last parts, by which it is told from the words around it.
const GROUP_CHARS: usize = 32;
const SECRET_CHARS: usize = 52;

/// `GROUP-INVITE-SECRET`. The secret never reaches the host, which knows only its public key.
pub(crate) struct InviteCode {
    pub(crate) group: GroupId,
    /// The edit that created the invite.
    pub(crate) invite: EditId,
    pub(crate) secret: Seed,
}

impl InviteCode {
    /// Finds a code in what was pasted: alone or in a link, broken over lines, and among other words.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        Self::find(text).map(|(_, code)| code)
    }

    /// The same, with all that stands before it, as one line.
    pub(super) fn find(text: &str) -> Option<(String, Self)> {
        let text = unwrapped(text);
        text.match_indices('-').find_map(|(dash, _)| {
            let (before, rest) = text.split_at_checked(dash.checked_sub(GROUP_CHARS)?)?;
            let mut parts = rest.splitn(3, '-');
            let code = Self {
                group: parts.next()?.parse().ok()?,
                invite: parts.next()?.parse().ok()?,
                secret: Seed::from_text(parts.next()?.get(..SECRET_CHARS)?)?,
            };
            Some((before.into(), code))
        })
    }

    /// Whether a text has the beginning of a link or of a code.
    pub(super) fn is_meant_by(text: &str) -> bool {
        let text = unwrapped(text);
        let is_id = |word: &str| word.parse::<GroupId>().is_ok() || word.parse::<EditId>().is_ok();
        ["web+hearth:", "/join?", "/join#"]
            .iter()
            .any(|it| text.contains(it))
            || text.contains('-') && text.split(|it: char| !it.is_alphanumeric()).any(is_id)
    }

    /// What someone is told whose invite cannot be read.
    pub(crate) fn damaged() -> Error {
        Error::Invalid(
            "This link is cut short or damaged. Copy all of it, or ask for a new invite.".into(),
        )
    }

    /// The reply to the write that made the invite.
    pub(super) fn with(&self, edits: Vec<EditState>) -> Written {
        Written {
            edits,
            link: Some(format!("web+hearth://join/{self}")),
            code: Some(self.to_string()),
        }
    }

    /// What lets `member`, and nobody else, join.
    pub(super) fn invitation(&self, member: &Did) -> Box<Invitation> {
        Box::new(Invitation::new(
            self.invite,
            &self.secret.key(),
            self.group,
            member,
        ))
    }
}

/// A text without what mail adds where it breaks or quotes a line.
fn unwrapped(text: &str) -> String {
    text.replace(
        |it: char| it.is_whitespace() || ['>', '\u{ad}', '\u{200b}'].contains(&it),
        "",
    )
}

impl Writes {
    /// The invite that a member means by its code or id, unless it is known to be of another group.
    /// Its revocation would wait in this one for ever, and leave it valid.
    pub(super) async fn invite_in(
        &self,
        member: &Member,
        group: GroupId,
        text: &str,
    ) -> Result<EditId, Error> {
        let (invite, known) = match InviteCode::parse(text) {
            Some(code) => (code.invite, Some(code.group)),
            None => {
                let id = text.parse()?;
                let made = self.db.read(move |db| edits::get(db, id)).await?;
                let own = made.filter(|it| it.author == member.did);
                let known = own.map(|it| it.group);
                (id, known.or_else(|| self.group_listing(member, id)))
            }
        };
        match known.filter(|it| *it != group) {
            Some(other) => Err(Error::Invalid(format!(
                "the invite {invite} is of the group {other}, and not of {group}; name that one"
            ))),
            None => Ok(invite),
        }
    }

    /// The group whose view shows a member that this invite is in force.
    fn group_listing(&self, member: &Member, invite: EditId) -> Option<GroupId> {
        let mut link = self.link.lock();
        link.visible(&member.did).into_iter().find(|&group| {
            let core = link.view_for(group, &member.did).and_then(View::core);
            core.is_some_and(|core| core.invites.iter().any(|it| it.id == invite))
        })
    }
}

impl fmt::Display for InviteCode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", self.group, self.invite, self.secret.text())
    }
}

#[test]
fn a_code_is_found_however_it_was_pasted_and_a_part_of_one_is_known_as_such() {
    let code = InviteCode {
        group: GroupId([1; 20]),
        invite: EditId([2; 28]),
        secret: Seed::from_text(&hearth_core::Hash([3; 32]).to_string()).unwrap(),
    };
    let (code, base) = (
        code.to_string(),
        "web+hearth://join/?host=a-b.example&key=k#",
    );
    let link = format!("{base}{code}");
    for at in 1..link.len() {
        let (head, tail) = link.split_at(at);
        let pasted = format!("Coming? Voilà - <{head}\r\n> {tail}> see you/all");
        let (before, found) = InviteCode::find(&pasted).unwrap();
        assert!(before.ends_with(base) && found.to_string() == code);
        assert!(InviteCode::parse(head).is_none());
        assert_eq!(InviteCode::is_meant_by(head), head.contains(':'));
    }
    assert!(InviteCode::parse(&format!("use {code} today")).is_some());
    assert!(InviteCode::is_meant_by(&code[..40]) && InviteCode::is_meant_by(&code[9..]));
    assert!(!InviteCode::is_meant_by("Stay-at-home parents"));
}
