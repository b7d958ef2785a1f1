//! Tests of the detector's public interface, on one site in virtual time.

mod alerts;
mod captures;
mod estimates;
mod evidence;
mod floods;
mod guard;
mod lifecycle;
mod recordings;
mod scope;
mod senders;
mod site;
mod start_up;
mod summary;
mod surges;
