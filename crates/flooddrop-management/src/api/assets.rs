//! The dashboard's files and the `OpenAPI` document, embedded in the binary.

use axum::Router;
use axum::http::header;
use axum::routing::{MethodRouter, get};

/// The page can load nothing from elsewhere, run no inline script, and be framed by no other page.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[cfg(feature = "dashboard")]
macro_rules! embed_files {
    ($($content_type:literal => [$($name:literal),*],)*) => {
        [$($(($name, $content_type, include_str!(concat!("../../dashboard/src/", $name))),)*)*]
    };
}

/// The name, content type and content of each file of the dashboard.
#[cfg(feature = "dashboard")]
const DASHBOARD_FILES: &[(&str, &str, &str)] = &embed_files! {
    "text/html; charset=utf-8" => ["index.html"],
    "image/svg+xml" => ["icon.svg"],
    "text/css; charset=utf-8" => ["components.css", "layout.css"],
    "text/javascript; charset=utf-8" => [
        "api.js", "attacks.js", "confirmation.js", "dom.js", "explain.js", "format.js", "history-view.js", "history.js", "main.js",
        "overview.js", "pager.js", "panel.js", "plot.js", "report.js", "route.js", "rules.js", "sets.js", "signals.js", "sites.js", "suppressions.js",
        "token-overview.js", "top.js"
    ],
};

#[cfg(not(feature = "dashboard"))]
const DASHBOARD_FILES: &[(&str, &str, &str)] = &[];

fn serve_file<S: Clone + Send + Sync + 'static>(
    content_type: &'static str,
    content: &'static str,
) -> MethodRouter<S> {
    get(async move || {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        (headers, content)
    })
}

pub(super) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let document = include_str!(concat!(env!("OUT_DIR"), "/openapi.json"));
    let mut router = Router::new().route("/openapi.json", serve_file("application/json", document));
    for &(name, content_type, content) in DASHBOARD_FILES {
        let path = match name {
            "index.html" => "/".to_owned(),
            _ => format!("/dashboard/{name}"),
        };
        router = router.route(&path, serve_file(content_type, content));
    }
    router
}
