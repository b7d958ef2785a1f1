//! Runs `demo`, `run` and `fleet` as a user does, on fleets that fit two cores.

mod bad_input;
mod fleet_up;
mod scenarios;

use std::process::{Command, Output};

fn create_command() -> Command {
    Command::new(env!("CARGO_BIN_EXE_flooddrop"))
}

/// Asserts the exit code, and returns standard error followed by standard output.
#[track_caller]
fn assert_exit_code(output: &Output, expected_code: i32) -> String {
    let text = [&output.stderr, &output.stdout]
        .map(|stream| String::from_utf8_lossy(stream))
        .concat();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}
