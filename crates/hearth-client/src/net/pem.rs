//! Reading certificates, of which none is left out in silence.

use std::io;

use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

const BEGIN: &str = "-----BEGIN ";

/// Every certificate in a PEM text, or an error if one cannot be read.
pub fn certificates_in(pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    // The parser passes over a section that does not begin its line, as in files that were joined.
    let text = String::from_utf8_lossy(pem).replace(BEGIN, &format!("\n{BEGIN}"));
    let found = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let found = found.map_err(io::Error::other)?;
    let last = text.trim_end().lines().next_back();
    let is_cut_short = last.is_some_and(|it| BEGIN.starts_with(it));
    if is_cut_short || text.matches("CERTIFICATE--").count() != 2 * found.len() {
        return Err(io::Error::other("one of its certificates cannot be read"));
    }
    Ok(found)
}

#[test]
fn a_text_is_read_whole_or_refused() {
    let one = "-----BEGIN CERTIFICATE-----\nAQID\n-----END CERTIFICATE-----";
    let count = |text: &[u8]| certificates_in(text).ok().map(|it| it.len());
    for between in ["", "\n", "\r\n", "\n\u{feff}", "\n  ", "\n# The issuer\n"] {
        assert_eq!(count([one, between, one].concat().as_bytes()), Some(2));
    }
    let both = [one, "\n", one].concat().into_bytes();
    for end in one.len() + 2..both.len() {
        assert_ne!(count(&both[..end]), Some(1), "cut at {end}");
    }
    for bit in 0..8 * both.len() {
        let mut text = both.clone();
        text[bit / 8] ^= 1 << (bit % 8);
        assert!(count(&text).is_none_or(|it| it == 2), "bit {bit}");
    }
}
