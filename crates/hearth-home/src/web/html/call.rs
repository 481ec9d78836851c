//! Buttons and forms that call the local API. The request is written here, whole and type-checked,
//! and the browser only fills in the fields: each one's name is a path in the request.

use hearth_core::rules::Exclusion;
use hearth_core::{Action, GroupId};
use maud::{Markup, Render, html};

use crate::api::{Change, Method, Write};
use crate::web::gather::Group;
use crate::web::questions;

#[derive(Default)]
pub(in crate::web) struct Call {
    method: &'static str,
    input: String,
    confirm: Option<String>,
    weigh: bool,
    resends: Option<&'static str>,
    changes: Option<&'static str>,
    then: Option<&'static str>,
    reveal: Option<&'static str>,
    save: Option<&'static str>,
    says: Option<&'static str>,
    quiet: bool,
    clear: bool,
    if_changed: bool,
    stays: bool,
    explained: bool,
    pressed: Option<bool>,
}

impl Call {
    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    pub(in crate::web) fn of<M: Method>(input: &M) -> Self {
        Self {
            method: M::NAME,
            input: serde_json::to_string(input).expect("plain data"),
            ..Self::default()
        }
    }

    pub(in crate::web) fn write(group: GroupId, change: Change) -> Self {
        let group = Some(group.to_string());
        Self::of(&Write { group, change })
    }

    /// Asks first. `{choice}` stands for what is chosen in the form's list.
    pub(in crate::web) fn confirm(self, question: impl Into<String>) -> Self {
        let confirm = Some(question.into());
        Self { confirm, ..self }
    }

    /// Asks first what is asked before this action.
    pub(in crate::web) fn confirm_as(self, group: &Group, action: &Action) -> Self {
        let confirm = questions::on(action, &group.core, |did| group.name(did));
        Self { confirm, ..self }
    }

    /// First has the server [weigh](crate::api::Weigh) it, and asks what that finds to ask.
    pub(in crate::web) fn weigh(self) -> Self {
        Self {
            weigh: true,
            ..self
        }
    }

    /// Says what it sends again, since the browser lets no text pass what shuts someone out.
    pub(in crate::web) fn resends(self, action: &Action) -> Self {
        let closing = Exclusion::of(action).map(|_| "closing");
        let resends = closing.or(action.content().map(|_| "text"));
        Self { resends, ..self }
    }

    /// Makes it a form of changes. Only the fields that the member has changed are sent, and the
    /// rest are null. Saving it also saves any other such form in its page or dialog, and `name` then
    /// tells their verdicts apart.
    pub(in crate::web) fn changes(self, name: &'static str) -> Self {
        let changes = Some(name);
        Self { changes, ..self }
    }

    /// Goes to this address afterwards, with the edit's group, if there is one, at its end.
    pub(in crate::web) fn then(self, address: &'static str) -> Self {
        let then = Some(address);
        Self { then, ..self }
    }

    /// Shows the reply's link or code, under this sentence.
    pub(in crate::web) fn reveal(self, about: &'static str) -> Self {
        let reveal = Some(about);
        Self { reveal, ..self }.quiet()
    }

    /// Saves the reply's items in a file of this name.
    pub(in crate::web) fn save(self, name: &'static str) -> Self {
        let save = Some(name);
        Self { save, ..self }
    }

    /// Says nothing if the edit is saved, since the page shows that.
    pub(in crate::web) fn quiet(self) -> Self {
        Self {
            quiet: true,
            ..self
        }
    }

    /// Says this afterwards, if the call has made no edit.
    pub(in crate::web) fn says(self, words: &'static str) -> Self {
        let says = Some(words);
        Self { says, ..self }
    }

    /// Sends nothing unless the member has changed a field.
    pub(in crate::web) fn if_changed(self) -> Self {
        Self {
            if_changed: true,
            ..self
        }
    }

    /// Empties the form afterwards.
    pub(in crate::web) fn clear(self) -> Self {
        Self {
            clear: true,
            ..self
        }
    }

    /// Leaves the button's dialog open, since it is one of several that may be pressed.
    pub(in crate::web) fn stays(self) -> Self {
        Self {
            stays: true,
            ..self
        }
    }

    /// Gives its change the reason that is typed in the same dialog.
    pub(in crate::web) fn explained(self) -> Self {
        Self {
            explained: true,
            ..self
        }
    }

    /// Makes the button one that is on or off.
    pub(in crate::web) fn pressed(self, on: bool) -> Self {
        let pressed = Some(on);
        Self { pressed, ..self }
    }

    pub(in crate::web) fn button(self, class: &str, label: impl Render) -> Markup {
        html! {
            button class=(class) type="button" data-call=(self.method) data-input=(self.input)
                data-confirm=[self.confirm] data-then=[self.then] data-reveal=[self.reveal]
                data-save=[self.save] data-quiet[self.quiet] data-weigh[self.weigh]
                data-resends=[self.resends] data-stays[self.stays] data-explained[self.explained] aria-pressed=[self.pressed] { (label) }
        }
    }

    /// With `autocomplete` off, a browser writes none of the fields to its disk.
    pub(in crate::web) fn form(self, class: &str, fields: Markup) -> Markup {
        html! {
            form class=(class) autocomplete="off" data-call=(self.method) data-input=(self.input)
                data-confirm=[self.confirm] data-then=[self.then] data-reveal=[self.reveal]
                data-quiet[self.quiet] data-clear[self.clear] data-if-changed[self.if_changed || self.changes.is_some()] data-changes=[self.changes]
                data-weigh[self.weigh] data-resends=[self.resends] data-says=[self.says] data-explained[self.explained] { (fields) }
        }
    }
}
