//! Delegates and aggregators, connected without delay.

mod fleet;
mod hints;
mod limits;
mod load;
mod sums;
