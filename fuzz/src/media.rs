//! Photos and videos, which anyone who may post can give to a personal server.

use std::fs;

use crate::Target;

pub const MEDIA: Target = Target {
    run: |input| {
        let cleaned = hearth_media::cleaner(input, "image/unknown").and_then(|clean| clean(input));
        // A drawing's text is escaped anew.
        assert!(cleaned.is_none_or(|it| it.len() <= 6 * input.len() + 1024));
    },
    seeds: || {
        let photos = fs::read_dir("../crates/hearth-media/tests/photos").unwrap();
        let drawing = br#"<svg xmlns="http://www.w3.org/2000/svg"><metadata>a</metadata><text x="1">b</text></svg>"#;
        (photos.map(|it| fs::read(it.unwrap().path()).unwrap()))
            .chain([drawing.to_vec()])
            .collect()
    },
};
