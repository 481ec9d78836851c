//! A browser's socket, whose messages are bounded in size and time.

use std::time::Duration;

use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

pub(super) const MESSAGE_BYTES: usize = 16 << 10;
/// How long a stranger may take to show a session.
const GREETING: Duration = Duration::from_secs(10);
/// How long a tab may take to ask, or to take an answer.
const SILENCE: Duration = Duration::from_secs(90);
/// The code to close with when the session is over.
const SIGNED_OUT: u16 = 4401;

/// Each method returns `None` if the conversation is over.
pub(super) struct Socket(WebSocket);

impl Socket {
    pub(super) fn accept<F: Future<Output = Option<()>> + Send + 'static>(
        upgrade: WebSocketUpgrade,
        converse: impl FnOnce(Self) -> F + Send + 'static,
    ) -> Response {
        let upgrade = upgrade.max_message_size(MESSAGE_BYTES);
        let upgrade = upgrade.max_frame_size(MESSAGE_BYTES);
        upgrade.on_upgrade(async |socket| converse(Self(socket)).await.unwrap_or_default())
    }

    /// The first message.
    pub(super) async fn greeting<T: DeserializeOwned>(&mut self) -> Option<T> {
        timeout(GREETING, self.next()).await.ok()?
    }

    pub(super) async fn next<T: DeserializeOwned>(&mut self) -> Option<T> {
        loop {
            if let Message::Text(text) = self.message().await? {
                return serde_json::from_str(&text).ok();
            }
        }
    }

    pub(super) async fn message(&mut self) -> Option<Message> {
        timeout(SILENCE, self.0.recv()).await.ok()??.ok()
    }

    #[expect(clippy::expect_used, reason = "plain data always encodes")]
    pub(super) async fn send(&mut self, message: &impl Serialize) -> Option<()> {
        let text = serde_json::to_string(message).expect("plain data");
        self.put(Message::text(text)).await
    }

    /// The same, but all except its end goes ahead in binary pieces. So a tab on a thin line sees
    /// that it is coming, and says so.
    #[expect(
        clippy::expect_used,
        clippy::indexing_slicing,
        clippy::string_slice,
        reason = "it is cut between letters; plain data always encodes"
    )]
    pub(super) async fn send_in_pieces(&mut self, message: &impl Serialize) -> Option<()> {
        let text = serde_json::to_string(message).expect("plain data");
        let end = text.floor_char_boundary(text.len() / MESSAGE_BYTES * MESSAGE_BYTES);
        for piece in text.as_bytes()[..end].chunks(MESSAGE_BYTES) {
            self.send_bytes(piece.into()).await?;
        }
        self.put(Message::text(&text[end..])).await
    }

    pub(super) async fn send_bytes(&mut self, bytes: Vec<u8>) -> Option<()> {
        self.put(Message::binary(bytes)).await
    }

    async fn put(&mut self, message: Message) -> Option<()> {
        timeout(SILENCE, self.0.send(message)).await.ok()?.ok()
    }

    /// Tells the page that its session is over.
    pub(super) async fn sign_out(mut self) -> Option<()> {
        let (code, reason) = (SIGNED_OUT, "signed out".into());
        let close = Message::Close(Some(CloseFrame { code, reason }));
        self.0.send(close).await.ok()
    }
}
