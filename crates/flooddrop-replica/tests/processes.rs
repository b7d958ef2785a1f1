//! Five replica processes with real files, under real signals.

#[path = "support/processes.rs"]
mod processes;
mod support;

use std::fs;
use std::sync::Mutex;
use std::time::Duration;

use flooddrop_config::NodeConfig;
use flooddrop_log::Operation;
use flooddrop_net::Conditions;
use rustix::process::Signal;

use crate::processes::{Processes, run_replica_if_child};
use crate::support::{Fleet, build_rule, wait_until};

#[test]
fn signals_and_disk_faults_lose_no_saved_rule() {
    run_replica_if_child();
    let fleet = Fleet::new(5, &Conditions::default());
    let mut processes = Processes::start(&fleet, &["--nocapture", "signals_and_disk_faults"]);
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(run_faults(&fleet, &mut processes));
}

async fn run_faults(fleet: &Fleet, processes: &mut Processes) {
    let (agent, saved_ids) = (fleet.start_agent(), Mutex::new(Vec::new()));
    let list_saved_ids = || saved_ids.lock().unwrap().clone();
    let load = async {
        loop {
            if let Ok(outcome) = agent
                .submit_operation(Operation::Create(build_rule(rand::random())))
                .await
            {
                saved_ids.lock().unwrap().push(outcome.rule.unwrap().0);
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let wait_for_writes = async || {
        let expected_count = list_saved_ids().len() + 10;
        wait_until("rules are saved", async || {
            (list_saved_ids().len() >= expected_count).then_some(())
        })
        .await;
    };
    let get_log_file = |node: &NodeConfig| node.data_directory.join("replica.log");
    let get_backup_file = |node: &NodeConfig| node.data_directory.with_extension("backup");
    let faults = async {
        wait_for_writes().await;
        let leader = processes.wait_until_ready().await;
        leader.send_signal(Signal::STOP);
        wait_for_writes().await;
        leader.send_signal(Signal::CONT);
        processes
            .wait_until_ready()
            .await
            .restart_with_empty_disk()
            .await;
        processes.wait_until_ready().await;
        processes.restart_all(|_| {}).await;
        wait_for_writes().await;
        processes.reboot_all().await;
        wait_for_writes().await;
        // The files are copied while they are being written.
        let backed_up_ids = list_saved_ids();
        for process in &processes.0 {
            fs::copy(get_log_file(&process.node), get_backup_file(&process.node)).unwrap();
        }
        wait_for_writes().await;
        processes
            .restart_all(|node| fs::rename(get_backup_file(node), get_log_file(node)).unwrap())
            .await;
        processes.wait_until_ready().await;
        assert_eq!(fleet.count_lost_rules(backed_up_ids).await, 0);
    };
    tokio::select! {
        () = load => {}
        () = faults => {}
    }
}
