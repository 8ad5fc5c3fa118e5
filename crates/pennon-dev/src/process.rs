//! Child processes that do not outlive this one.

use std::{
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{LazyLock, mpsc},
};

use anyhow::{Context, Result};

use crate::NodeInfo;

const LOG_TAIL_LINE_COUNT: usize = 20;

type SpawnRequest = (Command, mpsc::SyncSender<io::Result<Child>>);

/// Linux sends the parent-death signal when the *thread* that spawned the child exits, so children
/// are spawned from one that lives as long as the process.
static SPAWNER: LazyLock<mpsc::SyncSender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::sync_channel::<SpawnRequest>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in receiver {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

pub(crate) fn spawn_node(node: &NodeInfo, extra_arguments: &[&str]) -> Result<Child> {
    let log = File::options().create(true).append(true).open(&node.log_file)?;
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).args(extra_arguments);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    // A terminal's Ctrl-C then reaches only the parent, which stops the nodes in order.
    command.process_group(0);
    // These variables would override the node's configuration file or its credentials.
    let is_override = |name: &str| {
        name.starts_with("PENNON_") && !name.starts_with("PENNON_LOG")
            || name.starts_with("AWS_") && !node.credential_variables.is_empty()
    };
    for (name, _) in std::env::vars_os().filter(|it| it.0.to_str().is_some_and(is_override)) {
        command.env_remove(name);
    }
    command.envs(node.credential_variables.iter().cloned());
    #[cfg(target_os = "linux")]
    request_kill_on_parent_death(&mut command);
    let (sender, receiver) = mpsc::sync_channel(1);
    SPAWNER.send((command, sender)).ok().context("the spawner thread has stopped")?;
    receiver.recv()?.with_context(|| format!("cannot run {}", node.command[0]))
}

#[cfg(target_os = "linux")]
fn request_kill_on_parent_death(command: &mut Command) {
    use nix::{
        sys::{prctl::set_pdeathsig, signal::Signal},
        unistd::{getpid, getppid},
    };
    let parent_id = getpid();
    let request_signal = move || {
        set_pdeathsig(Signal::SIGKILL)?;
        // The parent may have died before that call.
        if getppid() == parent_id { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: the closure makes only async-signal-safe system calls, and does not allocate.
    unsafe { command.pre_exec(request_signal) };
}

pub(crate) fn read_log_tail(node: &NodeInfo) -> String {
    let log = fs::read(&node.log_file).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}
