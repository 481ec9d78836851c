//! The files in `web/` that a browser loads, built into the program.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($($kind:literal => $($path:literal)+;)+) => {
        [$($((concat!("/", $path), $kind, include_str!(concat!("../../web/", $path))),)+)+]
    };
}

pub(super) fn router() -> Router {
    let files = files! {
        "text/html; charset=utf-8" => "courier.html" "index.html" "join.html";
        "image/svg+xml" => "icon.svg";
        "application/manifest+json" => "manifest.json";
        "text/css" => "style/controls.css" "style/layout.css" "style/posts.css" "style/theme.css";
        "text/javascript" =>
            "app/actions.js" "app/api.js" "app/composer.js" "app/cursor.js" "app/dialogs.js" "app/dom.js"
            "app/drafts.js" "app/fields.js" "app/files.js" "app/keys.js" "app/live.js"
            "app/main.js" "app/mentions.js" "app/morph.js" "app/notices.js" "app/place.js"
            "app/strays.js" "app/saving.js" "app/scrolling.js" "app/sending.js"
            "app/session.js" "app/socket.js" "app/steady.js" "app/times.js" "app/tray.js"
            "app/order.js" "app/silence.js" "app/turns.js" "app/verdicts.js" "app/courier.js"
            "app/entry.js" "app/join.js" "app/passkeys.js" "app/phrase.js" "app/signing.js"
            "app/presses.js" "app/push.js" "app/farewells.js" "app/reading.js" "app/returning.js" "notifier.js";
    };
    let serve = |router: Router, (path, kind, text): (&str, &'static str, &'static str)| {
        let path = match path {
            "/index.html" => "/",
            "/join.html" => "/join",
            path => path,
        };
        router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    };
    files.into_iter().fold(Router::new(), serve)
}
