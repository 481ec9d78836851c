//! Every limit that is part of the format or the rules.

/// Bytes in a DID.
pub const DID_BYTES: usize = 63;
/// Bytes in one encoded edit.
pub const EDIT_BYTES: usize = 4096;
/// Edits under one signature.
pub const RUN_EDITS: usize = 256;
/// Bytes in one encoded run.
pub const RUN_BYTES: usize = 128 << 10;
/// Waits for earlier edits that one run's conditions ask for.
pub const RUN_BEHIND: usize = 512;
/// Guards in one run's conditions.
pub const RUN_GUARDS: usize = 64;
/// Bytes in one encoded record.
pub const BODY_BYTES: usize = 64 << 10;
/// Files attached to one post.
pub const ATTACHMENTS: usize = 4;
/// Bytes in those files together.
pub const ATTACHED_BYTES: usize = 5 << 20;
/// Bytes of a file in one of its parts.
pub const PART_BYTES: usize = 60_000;
/// Parts of one post's files together.
pub const PARTS: usize = ATTACHED_BYTES / PART_BYTES + ATTACHMENTS;
/// Parts asked for in one call.
pub const CALL_PARTS: usize = 16;
/// Bytes in one message or request from a client.
pub const CLIENT_MESSAGE_BYTES: usize = 1 << 20;
/// The same as a relay carries it, which may spell it a little longer.
pub const CARRIED_BYTES: usize = 2 * CLIENT_MESSAGE_BYTES;
/// Bytes in one message or reply from a server.
pub const SERVER_MESSAGE_BYTES: usize = 16 << 20;
/// Ids, pages, posts or bodies asked for in one call.
pub const CALL_ITEMS: usize = 1000;
/// Members whose bodies one connection can offer. A personal server has no more.
pub const HELD_MEMBERS: usize = 100_000;
/// Bytes in the name of a group, channel, role or list.
pub const NAME_BYTES: usize = 200;
/// Bytes in a group's description.
pub const ABOUT_BYTES: usize = 3000;
/// Bytes in a member's display name.
pub const DISPLAY_NAME_BYTES: usize = 64;
/// The highest limit that a group can set on joins a minute.
pub const JOINS_PER_MINUTE: usize = 1000;
/// The longest wait that slow mode can set.
pub const SLOW_SECONDS: usize = 6 * 3600;
/// Bytes in the reason for a ban, a removal or a timeout.
pub const REASON_BYTES: usize = 500;
/// Seconds between one member's reports.
pub const REPORT_SECONDS: u16 = 5;
/// Bytes in a reaction.
pub const EMOJI_BYTES: usize = 40;
/// The largest time, so that JavaScript holds every time exactly.
pub const TIME_MAX: u64 = (1 << 53) - 1;

/// Channels in a group, closed ones included.
pub const CHANNELS: usize = 4000;
/// Private channels in a group, closed ones included. A change to a member can make entries in each.
pub const PRIVATE_CHANNELS: usize = 64;
/// Roles in a group.
pub const ROLES: usize = 250;
/// Invites in force in a group.
pub const INVITES: usize = 1000;
/// Requests to join that wait for an answer.
pub const REQUESTS: usize = 1000;
/// Bans in force that hide all of someone's posts.
pub const HIDING_BANS: usize = 4000;
/// Devices that a seal lists as awaited at one time.
pub const AWAITED: usize = 1000;
/// Closings that a seal lists as missing.
pub const MISSING: usize = 1000;
/// Other devices that a report names.
pub const REPORTED_DEVICES: usize = 64;
/// Members and closings that one edit waives.
pub const WAIVERS: usize = 50;
/// The later reactions that a returning clearing can list as spared. Its entry is then under 4 MiB.
pub const SPARED_REACTIONS: usize = 1 << 16;
/// How far returning edits may go past a limit, which they also no more than double.
pub const RETURNING_EXCESS: usize = 1000;
/// Display names in one of a group's 1,024 pages of them.
pub const PAGE_NAMES: usize = 1024;
/// People who ever joined or were banned from a group.
pub const MEMBERS: u32 = 1 << 24;
/// Posts in a channel.
pub const POSTS: u32 = u32::MAX;
/// Pinned lists in a group.
pub const LISTS: usize = 32;
/// Pinned posts in a list. As many unpinned ones are remembered as places.
pub const PINS: usize = 500;
/// Revisions of a post.
pub const REVISIONS: usize = 1000;
/// Different reactions that a post shows.
pub const EMOJIS: usize = 32;
/// Different reactions on a post, with those that bans hide.
pub const HELD_EMOJIS: usize = 512;
/// Reactions in one reactors page: twice what its 1,024 members can show on a post.
pub const PAGE_REACTORS: usize = 1 << 16;

/// How long a view stays fresh after it sent a probe that was answered.
pub const FRESH_MS: u64 = 10_000;
/// A client that is given no credit keeps quiet for at least this long, unless it is given some.
pub const QUIET_MS: u64 = 8_000;
/// A backlog of up to this many edits is short, and is served before long ones.
pub const SHORT_BACKLOG_EDITS: usize = 16;
/// If a resting group has gained more entries than this since the last poll, their frames wait for the next.
pub const FLOOD_ENTRIES: u64 = 1_000;
