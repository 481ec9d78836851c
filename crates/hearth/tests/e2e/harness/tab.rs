//! What a browser's tab is sent, without the browser.

use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio_websockets::{ClientBuilder, Message, WebSocketStream};

use super::{Cli, Fields, agent};

pub(crate) struct Tab {
    socket: WebSocketStream<TcpStream>,
    runtime: Runtime,
    token: String,
}

impl Tab {
    /// Signs in as this member.
    pub(crate) fn open(member: &Cli) -> Self {
        let link = member.ok(&["web"]).text("link");
        let (origin, key) = link.split_once("/#key=").unwrap();
        Self::sign_in(origin, key)
    }

    /// The same at the server's own port, where its links lead to a proxy.
    pub(crate) fn open_past_proxy(member: &Cli) -> Self {
        let link = member.ok(&["web"]).text("link");
        let contact = std::fs::read(member.home.join("api.json")).unwrap();
        let address = serde_json::from_slice::<Value>(&contact)
            .unwrap()
            .text("address");
        Self::sign_in(
            &format!("http://{address}"),
            link.split_once("/#key=").unwrap().1,
        )
    }

    fn sign_in(origin: &str, key: &str) -> Self {
        let request = agent().post(format!("{origin}/sign-in"));
        let reply = request.header("origin", origin).send(key).unwrap();
        let reply: Value = serde_json::from_reader(reply.into_body().into_reader()).unwrap();
        let runtime = Builder::new_current_thread().enable_all().build();
        let (runtime, address) = (runtime.unwrap(), &origin["http://".len()..]);
        let socket = runtime.block_on(async {
            let builder = ClientBuilder::new().uri(&format!("ws://{address}/live"));
            let named = ("origin".parse().unwrap(), origin.parse().unwrap());
            let builder = builder.unwrap().add_header(named.0, named.1).unwrap();
            let stream = TcpStream::connect(address).await.unwrap();
            builder.connect_on(stream).await.unwrap().0
        });
        let token = reply.text("token");
        Self {
            socket,
            runtime,
            token,
        }
    }

    /// The whole page at a place, as its title and its markup.
    pub(crate) fn look(&mut self, place: &str) -> (String, String) {
        let question = json!({"ask": 1, "token": self.token, "place": place, "watching": true, "afresh": true});
        let answer = self.runtime.block_on(async {
            let question = Message::text(question.to_string());
            self.socket.send(question).await.unwrap();
            self.socket.next().await.unwrap().unwrap()
        });
        let answer: Value = serde_json::from_slice(answer.as_payload()).unwrap();
        (answer.text("title"), answer.text("html"))
    }
}
