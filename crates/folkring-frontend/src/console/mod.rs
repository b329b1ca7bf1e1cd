//! The console's static files, embedded in the binary. They need no token; the page calls the API with the user's.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";
/// Path, content type and content.
const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/console/main.js", SCRIPT_TYPE, include_str!("main.js")),
    ("/console/elements.js", SCRIPT_TYPE, include_str!("elements.js")),
    ("/console/session.js", SCRIPT_TYPE, include_str!("session.js")),
    ("/console/activity.js", SCRIPT_TYPE, include_str!("activity.js")),
    ("/console/fleets.js", SCRIPT_TYPE, include_str!("fleets.js")),
    ("/console/rates.js", SCRIPT_TYPE, include_str!("rates.js")),
    ("/console/ring.js", SCRIPT_TYPE, include_str!("ring.js")),
    ("/console/lookup.js", SCRIPT_TYPE, include_str!("lookup.js")),
    ("/console/cluster.js", SCRIPT_TYPE, include_str!("cluster.js")),
    ("/console/controls.js", SCRIPT_TYPE, include_str!("controls.js")),
];
/// The page holds a token, so it may load nothing from, and send nothing to, another origin.
const SECURITY_POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
