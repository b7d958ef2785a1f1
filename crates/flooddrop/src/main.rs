//! The `flooddrop` command line.

fn main() {}
