//! Making, ending and checking the tokens of bots and apps.

use crate::Error;
use crate::api::{CreateToken, NewToken, TokenLimits, Tokens};
use crate::members::Member;
use crate::store::app_tokens;
use crate::web::App;
use hearth_core::{Did, Hash, Invalid, limits};

impl App {
    pub(crate) async fn create_token(
        &self,
        member: &Member,
        request: CreateToken,
    ) -> Result<NewToken, Error> {
        let CreateToken {
            name,
            read_only,
            group,
        } = request;
        let group = match group {
            Some(text) => Some(self.views.group_named(member, &text).await?),
            None => None,
        };
        // Some changes that name a private channel's log act on the whole group.
        if group.is_some_and(|it| it.is_channel()) {
            return Err(Error::Invalid(
                "a token cannot be limited to one channel; name its group".into(),
            ));
        }
        let limits = TokenLimits { read_only, group };
        Invalid::within("a token's name in bytes", name.len(), limits::NAME_BYTES)?;
        let (did, era, token) = (
            member.did,
            self.site.era(),
            Hash(rand::random()).to_string(),
        );
        let hash = Hash::of(&[token.as_bytes()]);
        self.db
            .write(move |db| app_tokens::put(db, era, &did, &name, hash, limits))
            .await?;
        let lasts = self.site.has_proxy();
        Ok(NewToken { token, lasts })
    }

    pub(crate) async fn revoke_token(
        &self,
        member: &Member,
        name: String,
    ) -> Result<Tokens, Error> {
        let did = member.did;
        match self
            .db
            .write_urgently(move |db| app_tokens::remove(db, &did, &name))
            .await?
        {
            true => self.tokens(member).await,
            false => Err(Error::NotFound(
                "you have no token of that name; see `hearth token list`".into(),
            )),
        }
    }

    pub(crate) async fn tokens(&self, member: &Member) -> Result<Tokens, Error> {
        let (did, era) = (member.did, self.site.era());
        let all = self
            .db
            .read(move |db| app_tokens::all_of(db, era, &did))
            .await?;
        Ok(Tokens {
            tokens: all.iter().map(|it| it.0.clone()).collect(),
            limits: (all.into_iter())
                .filter(|it| it.1 != TokenLimits::default())
                .collect(),
        })
    }

    /// The member whom the token with this hash acts for, and its limits, while it is in force.
    pub(crate) async fn app_member(&self, hash: Hash) -> Result<Option<(Did, TokenLimits)>, Error> {
        let era = self.site.era();
        self.db
            .read(move |db| app_tokens::member(db, era, hash))
            .await
    }
}
