//! The `install` script of `init`, with stubs for systemd and the running node.

use std::process::Command;

use flooddrop_config::{InitOptions, provision_inventory};

/// Replaces the host's configuration in a new mount namespace. A restart cuts the node off if
/// `/etc/has-wrong-keys` exists.
const SETUP: &str = r#"
mount -t tmpfs tmpfs /etc
mount -t tmpfs tmpfs /usr/local/sbin
mkdir -p /etc/systemd/system
printf '%s\n' root:x:0:0::/: flooddrop-agent:x:9:9::/: >/etc/passwd
echo flooddrop-agent:x:9: >/etc/group
write_stub() { printf '#!/bin/sh\n%s\n' "$2" >"/usr/local/sbin/$1"; chmod +x "/usr/local/sbin/$1"; }
write_stub journalctl :
write_stub systemctl '[ "$1" != restart ] || [ ! -e /etc/has-wrong-keys ] || touch /etc/is-cut-off'
write_stub flooddrop 'case "$*" in *connected*) [ ! -e /etc/is-cut-off ] ;; agent*) "$FLOODDROP" "$@" ;; esac'
run_install() { ./install >&2 && echo 0 || echo $?; }
"#;

/// Runs `script` in the directory of an agent, and returns the exit code of each `run_install`.
fn list_exit_codes(script: &str) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let inventory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/inventory.toml");
    provision_inventory(inventory.as_ref(), directory.path(), InitOptions::default()).unwrap();
    let output = Command::new("unshare")
        .args(["--mount", "sh", "-ec", &format!("{SETUP}{script}")])
        .env("FLOODDROP", env!("CARGO_BIN_EXE_flooddrop"))
        .env("INVENTORY", inventory)
        .current_dir(directory.path().join("hosts/sjc-1"))
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let text = String::from_utf8(output.stdout).unwrap();
    text.lines().map(str::to_owned).collect()
}

#[test]
#[ignore = "needs root"]
fn repeated_install_fails_until_the_agent_is_connected_again() {
    let script = "run_install; touch /etc/has-wrong-keys; run_install; run_install
                  rm /etc/has-wrong-keys /etc/is-cut-off; run_install; touch /etc/is-cut-off; run_install";
    assert_eq!(list_exit_codes(script), ["0", "1", "1", "0", "0"]);
}

#[test]
#[ignore = "needs root"]
fn install_refuses_another_number_for_the_same_site() {
    let script = r#"run_install; sed -i 's/^site = .*/site = 4321/' agent.toml; run_install
                    sed -i 's/^site_name = .*/site_name = "other"/' agent.toml; run_install"#;
    assert_eq!(list_exit_codes(script), ["0", "2", "0"]);
}

#[test]
#[ignore = "needs root"]
fn install_lets_the_agent_replace_only_its_keys_and_keeps_those_of_an_enrolled_one() {
    let script = r#"run_install; installed=/etc/flooddrop/agent
        as_agent() { setpriv --reuid 9 --regid 9 --clear-groups sh -c "$1" && echo 0 || echo 1; }
        as_agent "touch $installed/agent.toml"; as_agent "touch $installed/other"
        as_agent "cd $installed/keys && echo renewed >new && mv new credentials.toml"
        sed -i 's/^is_enrolled=.*/is_enrolled=true/' install
        run_install; cat $installed/credentials.toml
        sed -i 's/^server = .*/server = 4321/' agent.toml
        run_install; head -n 1 $installed/credentials.toml"#;
    let expected = [
        "0",
        "1",
        "1",
        "0",
        "0",
        "renewed",
        "0",
        "format_version = 1",
    ];
    assert_eq!(list_exit_codes(script), expected);
}

#[test]
#[ignore = "needs root"]
fn install_keeps_the_keys_of_a_later_rotation_step() {
    let script = r#"installed=/etc/flooddrop/agent/credentials.toml
        compare_keys() { cmp -s "$1/credentials.toml" $installed && echo same || echo different; }
        cp -r . ../before; run_install
        "$FLOODDROP" init "$INVENTORY" --output ../.. --rotate-keys introduce >&2
        run_install; compare_keys .
        cd ../before; run_install; compare_keys ../sjc-1
        echo corrupt >$installed; run_install; compare_keys ."#;
    let expected = ["0", "0", "same", "0", "same", "0", "same"];
    assert_eq!(list_exit_codes(script), expected);
}
