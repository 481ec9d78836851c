//! What every request from a browser or a program is given.

use std::ops::Deref;

use super::Site;
use crate::folder::Folder;
use crate::home::Home;

/// The server, with where browsers reach it.
pub(crate) struct App {
    pub(crate) home: Home,
    pub(crate) site: Site,
    pub(crate) folder: Folder,
}

impl Deref for App {
    type Target = Home;

    fn deref(&self) -> &Home {
        &self.home
    }
}
