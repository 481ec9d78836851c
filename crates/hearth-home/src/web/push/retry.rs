//! What a push service's answer means, and when to try again (RFC 8030, section 8.4).

use std::time::{Duration, SystemTime};

/// The rest after a failure: the first, and the most that it doubles to.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// The longest rest that a service can ask for.
const LONGEST: Duration = Duration::from_secs(24 * 3600);

/// What became of a notice.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Delivery {
    Taken,
    /// The subscription has ended, or no later try would fare better.
    Refused,
    /// It may be taken later, but not within this time.
    PutOff(Duration),
}

impl Delivery {
    /// That of a notice to which no answer came.
    pub(super) const UNANSWERED: Self = Self::PutOff(Duration::ZERO);

    pub(super) fn of(status: u16, retry_after: Option<&str>, now: SystemTime) -> Self {
        let asked = |text: &str| match text.parse() {
            Ok(seconds) => Some(Duration::from_secs(seconds)),
            Err(_) => httpdate::parse_http_date(text)
                .ok()?
                .duration_since(now)
                .ok(),
        };
        match status {
            200..300 => Self::Taken,
            // 401 and 403 speak of our token, as when this machine's clock is wrong (RFC 8292, section 4.2).
            // Microsoft's service throttles with 406.
            401 | 403 | 406 | 408 | 425 | 429 | 500.. => {
                Self::PutOff(retry_after.and_then(asked).unwrap_or_default())
            }
            _ => Self::Refused,
        }
    }
}

/// How long a service is left alone that has `asked` for a rest, after so many earlier `failures` in a row.
pub(super) fn rest_ms(asked: Duration, failures: u32) -> u64 {
    let own = REST.0.saturating_mul(2u32.saturating_pow(failures));
    asked.clamp(own.min(REST.1), LONGEST).as_millis() as u64
}

/// An end that is further off than any rest lasts was noted by a clock that was wrong.
pub(super) fn is_resting(until_ms: u64, now_ms: u64) -> bool {
    until_ms > now_ms && Duration::from_millis(until_ms - now_ms) <= LONGEST
}

#[test]
fn a_service_is_left_alone_for_as_long_as_it_asks_and_a_lasting_error_ends_the_tries() {
    let of = |status, header| Delivery::of(status, header, SystemTime::UNIX_EPOCH);
    let asked = Duration::from_secs(300);
    for header in ["300", "Thu, 01 Jan 1970 00:05:00 GMT"] {
        assert_eq!(of(429, Some(header)), Delivery::PutOff(asked));
    }
    assert_eq!(of(503, Some("soon")), Delivery::UNANSWERED);
    assert_eq!([401, 403].map(|it| of(it, None)), [Delivery::UNANSWERED; 2]);
    for status in [301, 400, 404, 410, 413] {
        assert_eq!(of(status, None), Delivery::Refused);
    }
    assert_eq!(rest_ms(asked, 0), 300_000);
    assert_eq!(
        [0, 1, 99].map(|it| rest_ms(Duration::ZERO, it)),
        [2000, 4000, 60_000]
    );
    assert!(is_resting(rest_ms(Duration::MAX, 0), 0) && !is_resting(u64::MAX, 0));
}
