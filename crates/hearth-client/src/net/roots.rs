//! The certificates that the system trusts.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustls_native_certs::CertificateResult;
use tokio_rustls::rustls::pki_types::CertificateDer;

/// How long a reading that had an error is used. The error may last, and a reading takes milliseconds.
const DOUBTED: Duration = Duration::from_secs(5);

/// Something that is made of the system's certificates. It is kept for good only once all could be read,
/// so a passing fault, such as a lack of descriptors, does not leave the process trusting nobody.
pub struct SystemRoots<T> {
    make: fn(Vec<CertificateDer<'static>>) -> T,
    /// What was made last, and when it is to be made again.
    made: Mutex<Option<(T, Option<Instant>)>>,
}

impl<T: Clone> SystemRoots<T> {
    /// Nothing is read until it is needed.
    pub const fn new(make: fn(Vec<CertificateDer<'static>>) -> T) -> Self {
        let made = Mutex::new(None);
        Self { make, made }
    }

    /// What is made of them.
    pub fn get(&self) -> T {
        self.get_by(rustls_native_certs::load_native_certs, Instant::now())
    }

    #[expect(clippy::expect_used, reason = "nothing panics under it")]
    fn get_by(&self, read: impl FnOnce() -> CertificateResult, now: Instant) -> T {
        let mut made = self.made.lock().expect("nothing panics under it");
        made.take_if(|(_, until)| until.is_some_and(|it| it <= now));
        let anew = || {
            let found = read();
            let is_doubted = found.certs.is_empty() || !found.errors.is_empty();
            (
                (self.make)(found.certs),
                is_doubted.then_some(now + DOUBTED),
            )
        };
        made.get_or_insert_with(anew).0.clone()
    }
}

#[test]
fn they_are_read_again_until_that_succeeds() {
    let (roots, start) = (SystemRoots::new(|all| all.len()), Instant::now());
    let counts = [0, 1, 2].map(|count| {
        let mut found = CertificateResult::default();
        found.certs = vec![vec![7].into(); count];
        roots.get_by(|| found, start + DOUBTED * count as u32)
    });
    assert_eq!(counts, [0, 1, 1]);
}
