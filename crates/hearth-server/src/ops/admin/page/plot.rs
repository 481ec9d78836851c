//! Line plots in SVG, which stretch to any width. Their labels are HTML, and so do not.

use std::fmt::Write;

use maud::{Markup, html};

use super::pulse::PAST_S;
use super::render::figure;

const HEIGHT: f64 = 100.0;

/// One line: its name, and a value for each second that has one.
pub(super) type Line<'a> = (&'a str, Vec<Option<f64>>);

pub(super) fn plot(title: &str, lines: &[Line]) -> Markup {
    let values = lines.iter().flat_map(|(_, values)| values).flatten();
    let top = round_up(values.copied().fold(1.0, f64::max));
    html! {
        figure {
            figcaption {
                h2 { (title) }
                @for (number, (name, _)) in lines.iter().enumerate() {
                    @if lines.len() > 1 { span class={ "key line-" (number) } { (name) } }
                }
            }
            div.scale { span { (figure(top)) } span { (figure(top / 2.0)) } span { "0" } }
            svg viewBox={ "0 0 " (PAST_S) " " (HEIGHT) } preserveAspectRatio="none" role="img" aria-label=(title) {
                path.grid d={ "M0 0H" (PAST_S) "M0 " (HEIGHT / 2.0) "H" (PAST_S) "M0 " (HEIGHT) "H" (PAST_S) } {}
                @for (number, (_, values)) in lines.iter().enumerate() {
                    path class={ "line-" (number) } d=(path(values, top)) {}
                }
            }
            div.times { span { (PAST_S / 60) " minutes ago" } span { "now" } }
        }
    }
}

/// The least of 2, 4, 6, 8 and 10 times a power of ten that is as high, so that its half is whole.
fn round_up(value: f64) -> f64 {
    let step = 2.0 * 10_f64.powf(value.log10().floor());
    (value / step).ceil() * step
}

/// A second with no value leaves a gap. One between two gaps is a dot.
#[expect(clippy::expect_used, reason = "a string takes any text")]
fn path(values: &[Option<f64>], top: f64) -> String {
    let (mut path, mut is_drawing) = (String::new(), false);
    for (x, value) in values.iter().enumerate() {
        if let Some(value) = value {
            let y = HEIGHT * (1.0 - value / top);
            let step = if is_drawing { 'L' } else { 'M' };
            write!(path, "{step}{x} {y:.1}h0").expect("a string takes any text");
        }
        is_drawing = value.is_some();
    }
    path
}
