//! Work that must outlast its caller.

use crate::Error;

/// Runs work as a task of its own, so that a caller who hangs up cannot stop it half way, with an edit
/// stored and not sent, or an erasure taken up and not written.
pub(crate) async fn to_its_end<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let output = tokio::spawn(work).await;
    if output.as_ref().is_err_and(|error| error.is_cancelled()) {
        // The server is stopping. A refusal would say that nothing was done.
        std::future::pending::<()>().await;
    }
    output.map_err(|error| Error::Unavailable(error.to_string()))?
}
