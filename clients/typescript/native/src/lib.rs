//! The Node.js addon. An error's message starts with its kind and a space.

use chimera_binding::Failure;
use napi::bindgen_prelude::Object;
use napi::{Env, Error, Result};
use napi_derive::napi;

fn throw(Failure { kind, message }: Failure) -> Error {
    Error::from_reason(format!("{kind} {message}"))
}

#[napi(catch_unwind)]
pub fn reconcile(statement: String, changes: String, earlier: Option<String>, own_feed: bool) -> Result<()> {
    chimera_binding::reconcile(&statement, &changes, earlier.as_deref(), own_feed).map_err(throw)
}

#[napi]
pub struct Knowledge {
    inner: chimera_binding::Knowledge,
}

#[napi]
impl Knowledge {
    #[napi(constructor, catch_unwind)]
    pub fn new(genesis: String) -> Result<Knowledge> {
        Ok(Knowledge { inner: chimera_binding::Knowledge::new(&genesis).map_err(throw)? })
    }

    #[napi(catch_unwind)]
    pub fn adopt(&self, sets: String) -> Result<()> {
        self.inner.adopt(&sets).map_err(throw)
    }

    #[napi(catch_unwind)]
    pub fn accept(&self, charter: String) -> Result<()> {
        self.inner.accept(&charter).map_err(throw)
    }

    #[napi(catch_unwind)]
    pub fn trust(&self, checkpoint: String) -> Result<()> {
        self.inner.trust(&checkpoint).map_err(throw)
    }

    #[napi(catch_unwind)]
    pub fn checkpoint(&self) -> Result<String> {
        self.inner.checkpoint().map_err(throw)
    }

    #[napi(catch_unwind)]
    pub fn verify(&self, outcome: String, op: Option<String>, account: Option<String>) -> Result<String> {
        self.inner.verify(&outcome, op.as_deref(), account.as_deref()).map_err(throw)
    }

    #[napi]
    pub fn note(&self, token: String) {
        self.inner.note(token);
    }

    #[napi]
    pub fn latest(&self, partition: String) -> Option<String> {
        self.inner.latest(&partition)
    }
}

#[napi]
pub struct Signer {
    inner: chimera_binding::Signer,
}

#[napi]
impl Signer {
    #[napi(constructor, catch_unwind)]
    pub fn new(knowledge: &Knowledge, secret: String) -> Result<Signer> {
        Ok(Signer { inner: chimera_binding::Signer::new(&knowledge.inner, &secret).map_err(throw)? })
    }

    #[napi]
    pub fn identity(&self) -> String {
        self.inner.identity()
    }

    #[napi(catch_unwind)]
    pub fn sign(&self, quote: String) -> Result<String> {
        self.inner.sign(&quote).map_err(throw)
    }
}

#[napi]
pub struct Session {
    inner: Option<chimera_binding::Session>,
}

#[napi]
impl Session {
    #[napi(constructor, catch_unwind)]
    pub fn new(knowledge: &Knowledge, settings: String) -> Result<Session> {
        Ok(Session { inner: Some(chimera_binding::Session::new(&knowledge.inner, &settings).map_err(throw)?) })
    }

    /// A promise of the outcome's JSON.
    #[napi]
    pub fn send<'env>(&self, env: &'env Env, op: String) -> Result<Object<'env>> {
        let session = self.inner.as_ref().ok_or_else(|| Error::from_reason("config the client is closed"))?;
        let (deferred, promise) = env.create_deferred()?;
        session.send(op, move |reply| deferred.resolve(move |_| reply.map_err(throw)));
        Ok(promise)
    }

    #[napi]
    pub fn close(&mut self) {
        self.inner = None;
    }
}
