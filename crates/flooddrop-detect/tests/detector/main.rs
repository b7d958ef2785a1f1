//! Tests of the detector's public interface, on one site in virtual time.

mod alerts;
mod bystanders;
mod captures;
mod estimates;
mod evidence;
mod floods;
mod guard;
mod imports;
mod lifecycle;
mod many_victims;
mod new_services;
mod recordings;
mod scope;
mod senders;
mod similar_traffic;
mod site;
mod start_up;
mod summary;
mod surges;
