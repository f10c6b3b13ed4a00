//! Serves the console page from the binary. The page holds no data: it asks the API, with its user's token.

use axum::Router;
use axum::http::{HeaderName, header};
use axum::response::Redirect;
use axum::routing::get;

/// Only this origin's own files and API. No form can put a token in a URL, and no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    // An upgrade must not mix old files with new.
    (header::CACHE_CONTROL, "no-store"),
];

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Each file's path, media type and text.
const FILES: [(&str, &str, &str); 15] = [
    ("/console/", "text/html; charset=utf-8", include_str!("../../console/page/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../console/page/style.css")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../console/page/icon.svg")),
    ("/console/api.js", SCRIPT, include_str!("../../console/page/api.js")),
    ("/console/booking.js", SCRIPT, include_str!("../../console/page/booking.js")),
    ("/console/bookings.js", SCRIPT, include_str!("../../console/page/bookings.js")),
    ("/console/certificate.js", SCRIPT, include_str!("../../console/page/certificate.js")),
    ("/console/dom.js", SCRIPT, include_str!("../../console/page/dom.js")),
    ("/console/inventory.js", SCRIPT, include_str!("../../console/page/inventory.js")),
    ("/console/main.js", SCRIPT, include_str!("../../console/page/main.js")),
    ("/console/network.js", SCRIPT, include_str!("../../console/page/network.js")),
    ("/console/statement.js", SCRIPT, include_str!("../../console/page/statement.js")),
    ("/console/tools.js", SCRIPT, include_str!("../../console/page/tools.js")),
    ("/console/traffic.js", SCRIPT, include_str!("../../console/page/traffic.js")),
    ("/console/words.js", SCRIPT, include_str!("../../console/page/words.js")),
];

pub fn router() -> Router {
    // Relative, like every address in the page, so that a proxy may serve it all under a prefix.
    let to_page = || get(async || Redirect::temporary("console/"));
    let entrances = Router::new().route("/", to_page()).route("/console", to_page());
    FILES.into_iter().fold(entrances, |router, (path, media_type, text)| {
        router.route(path, get(move || async move { (HEADERS, [(header::CONTENT_TYPE, media_type)], text) }))
    })
}
