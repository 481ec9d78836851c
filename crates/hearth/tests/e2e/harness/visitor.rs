//! The requests of someone who has only a browser, without the browser.

use std::sync::Arc;

use hearth_core::{Action, Device, Did, Hash, PublicKey, SecretKey};
use hearth_home::api::{Method, Settle};
use serde_json::{Value, json};
use ureq::tls::{Certificate, TlsConfig};

use super::{Fields, PATIENCE, post};

/// An HTTP client that trusts the certificates in `pem`, and opens a connection for each request.
pub(crate) fn trusting(pem: &str) -> ureq::Agent {
    let roots = hearth_client::certificates_in(pem.as_bytes()).unwrap();
    let roots = roots.iter().map(|it| Certificate::from_der(it).to_owned());
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(Arc::new(hearth_client::tls_provider()))
        .root_certs(roots.into());
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .max_idle_connections(0)
        .http_status_as_error(false);
    config.tls_config(tls.build()).build().into()
}

#[derive(Clone)]
pub(crate) struct Visitor {
    agent: ureq::Agent,
    origin: String,
    /// What their recovery phrase spells.
    seed: [u8; 32],
    token: String,
}

impl Visitor {
    pub(crate) fn new(agent: &ureq::Agent, origin: &str) -> Self {
        Self {
            agent: agent.clone(),
            origin: origin.into(),
            seed: rand::random(),
            token: String::new(),
        }
    }

    pub(crate) fn did(&self) -> Did {
        Did::of(&self.root().public())
    }

    pub(crate) fn phrase(&self) -> String {
        bip39::Mnemonic::from_entropy(&self.seed)
            .unwrap()
            .to_string()
    }

    /// Opens a link that signs in.
    pub(crate) fn open(&mut self, link: &str) -> Result<(), Value> {
        let key = link.strip_prefix(&format!("{}/#key=", self.origin));
        self.token = self.send("/sign-in", key.unwrap().into())?.text("token");
        Ok(())
    }

    pub(crate) fn sign_up(&mut self, invite: &str, name: &str) -> Result<(), Value> {
        let (proof, grant) = self.answer_challenge()?;
        let form = json!({"invite": invite, "name": name, "proof": proof, "grant": grant});
        self.token = self.send("/sign-up", form.to_string())?.text("token");
        Ok(())
    }

    /// Types their phrase, and agrees to whatever is asked. Returns whether their account had to be brought here.
    pub(crate) fn use_phrase(&mut self) -> Result<bool, Value> {
        self.use_phrase_slowly(|| {})
    }

    /// The same, on a line so slow that `meanwhile` happens before their word for the server's key arrives.
    pub(crate) fn use_phrase_slowly(&mut self, meanwhile: impl FnOnce()) -> Result<bool, Value> {
        let (proof, _) = self.answer_challenge()?;
        let mut begun = self.send("/sign-in/phrase", proof.to_string())?;
        let moves_in = begun["may_move_in"] == true;
        if moves_in {
            let (proof, grant) = self.answer_challenge()?;
            begun = self.send(
                "/move-in",
                json!({"proof": proof, "grant": grant}).to_string(),
            )?;
        }
        self.token = begun.text("token");
        meanwhile();
        if let Some(epoch) = begun["vouch"]["epoch"].as_u64() {
            let device =
                PublicKey(serde_json::from_value(begun["vouch"]["device"].take()).unwrap());
            let Action::Vouch { sig, .. } = Action::vouch(&self.root(), epoch as u32, vec![device])
            else {
                unreachable!()
            };
            let word = json!({"root": self.root().public().0, "signature": sig.0.to_vec()});
            self.send("/vouch", word.to_string())?;
        }
        Ok(moves_in)
    }

    /// A program that shows this token.
    pub(crate) fn with_token(self, token: &str) -> Self {
        let token = token.into();
        Self { token, ..self }
    }

    pub(crate) fn call<M: Method>(&self, request: &M) -> Result<Value, Value> {
        let input = serde_json::to_string(request).unwrap();
        self.send(&format!("/api/{}", M::NAME), input)
    }

    /// Posts to "general", and returns the edit once it is saved.
    #[track_caller]
    pub(crate) fn post(&self, group: &str, text: &str) -> Value {
        self.saved(&self.call(&post(group, text)).unwrap())
    }

    /// The first edit of a write, once it is saved.
    #[track_caller]
    pub(crate) fn saved(&self, written: &Value) -> Value {
        let settle = Settle {
            edits: vec![written["edits"][0].text("id").parse().unwrap()],
            wait_ms: PATIENCE.as_millis() as u32,
        };
        let edit = self.call(&settle).unwrap()["edits"][0].take();
        assert_eq!(edit["status"], "saved", "{edit}");
        edit
    }

    fn root(&self) -> SecretKey {
        SecretKey::from_seed(&self.seed)
    }

    /// The root key's proof for a new challenge, and its grant of the key that came with that.
    fn answer_challenge(&self) -> Result<(Value, Vec<u8>), Value> {
        let (root, mut asked) = (self.root(), self.send("/challenge", "{}".into())?);
        let challenge = asked.text("challenge");
        let signed = format!("hearth.sign-in.1\0{}\0{challenge}", self.origin);
        let signature = root.sign(&Hash::of(&[signed.as_bytes()])).0.to_vec();
        let device = PublicKey(serde_json::from_value(asked["device"].take()).unwrap());
        let proof =
            json!({"challenge": challenge, "root": root.public().0, "signature": signature});
        Ok((proof, Device::grant(&root, device).0.to_vec()))
    }

    fn send(&self, path: &str, body: String) -> Result<Value, Value> {
        let request = self.agent.post(format!("{}{path}", self.origin));
        let request = request
            .header("origin", &self.origin)
            .header("authorization", format!("Bearer {}", self.token))
            .content_type("application/json");
        let mut reply = request.send(body).map_err(|it| json!(it.to_string()))?;
        let text = reply.body_mut().read_to_string().unwrap_or_default();
        let output = serde_json::from_str(&text).unwrap_or(text.into());
        match reply.status().is_success() {
            true => Ok(output),
            false => Err(output),
        }
    }
}
