//! Writing posts, and pinning them.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use hearth_core::{PostUri, limits};
use hearth_home::api::Change;

use super::{Session, attachments, read_input};

/// A post that a command is about.
#[derive(Args)]
pub(crate) struct Target {
    /// The post's address: at://...
    pub(super) uri: PostUri,
    /// The post's group, if this server has never seen the post
    #[arg(long)]
    pub(super) group: Option<String>,
}

/// A post in a pinned list.
#[derive(Args)]
pub(crate) struct Listed {
    #[command(flatten)]
    post: Target,
    /// The list
    #[arg(long, default_value = "pinned")]
    list: String,
}

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Post to a channel
    Post {
        /// The group's id or name
        group: String,
        /// The channel's name
        channel: String,
        /// The text, or - to read it from standard input
        #[arg(allow_negative_numbers = true)]
        text: String,
        /// Answer this post, which is in the same channel
        #[arg(long, value_name = "URI")]
        reply_to: Option<PostUri>,
        /// Forbid group servers to keep the text and files. They can then be read only while you are online
        #[arg(long)]
        no_cache: bool,
        /// Give the post a badge that says that a program wrote it
        #[arg(long)]
        bot: bool,
        /// Attach a file. A post takes up to 4, of 5 MiB together
        #[arg(long, value_name = "FILE")]
        attach: Vec<PathBuf>,
        /// Attach the files exactly as they are, with the position where a photo was taken
        #[arg(long, requires = "attach")]
        keep_metadata: bool,
    },
    /// Save a post's attachment to a file
    Save(attachments::Save),
    /// Give your post a new text
    Revise {
        #[command(flatten)]
        post: Target,
        /// The text, or - to read it from standard input
        #[arg(allow_negative_numbers = true)]
        text: String,
    },
    /// Take your post back, and erase its text everywhere, for good
    Retract(Target),
    /// React to a post
    React {
        #[command(flatten)]
        post: Target,
        emoji: String,
    },
    /// Take your reaction away
    Unreact {
        #[command(flatten)]
        post: Target,
        emoji: String,
    },
    /// Pin a post, at the top of a list unless you say where
    Pin {
        #[command(flatten)]
        pin: Listed,
        /// Put it below this post
        #[arg(long, value_name = "URI")]
        below: Option<PostUri>,
    },
    /// Move a pinned post, to the top of its list unless you say where
    MovePin {
        #[command(flatten)]
        pin: Listed,
        /// Put it below this post
        #[arg(long, value_name = "URI")]
        below: Option<PostUri>,
    },
    /// Take a post off a pinned list
    Unpin(Listed),
}

impl Command {
    pub(super) fn run(self, session: &Session) -> Result<ExitCode> {
        let react =
            |Target { uri: post, group }, emoji, on| (group, Change::React { post, emoji, on });
        let (group, change) = match self {
            Self::Post {
                group,
                channel,
                text,
                reply_to,
                no_cache,
                bot,
                attach,
                keep_metadata,
            } => {
                let (text, parent, uncached) = (or_input(text)?, reply_to, no_cache);
                (
                    Some(group),
                    Change::Post {
                        channel,
                        text,
                        parent,
                        uncached,
                        bot,
                        files: attachments::read_all(&attach, keep_metadata)?,
                    },
                )
            }
            Self::Save(save) => return save.run(session),
            Self::Revise { post, text } => {
                let Target { uri: post, group } = post;
                let text = or_input(text)?;
                (
                    group,
                    Change::Revise {
                        post,
                        text,
                        bot: false,
                    },
                )
            }
            Self::Retract(Target { uri: post, group }) => (group, Change::Retract { post }),
            Self::React { post, emoji } => react(post, emoji, true),
            Self::Unreact { post, emoji } => react(post, emoji, false),
            Self::Pin { pin, below } => {
                let (list, post) = (pin.list, pin.post.uri);
                (pin.post.group, Change::Pin { list, post, below })
            }
            Self::MovePin { pin, below } => {
                let (list, post) = (pin.list, pin.post.uri);
                (pin.post.group, Change::MovePin { list, post, below })
            }
            Self::Unpin(pin) => {
                let (list, post) = (pin.list, pin.post.uri);
                (pin.post.group, Change::Unpin { list, post })
            }
        };
        session.write(group, change)
    }
}

fn or_input(text: String) -> Result<String> {
    match &*text {
        "-" => read_input(limits::BODY_BYTES),
        _ => Ok(text),
    }
}
