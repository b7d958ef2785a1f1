//! The exporters of one site, in memory and in virtual time.

mod allowlist;
mod groups;
mod lifecycle;
mod site;
mod speakers;
mod translation;
