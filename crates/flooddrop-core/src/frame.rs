//! Conversion between raw frames and packet headers.
