//! What ends the process early: termination signals and panics.

use std::{io, panic, process};

use tokio::signal::unix::{Signal, SignalKind, signal};

/// The exit code of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;

/// The error of an operation that SIGTERM or SIGINT has ended.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by a signal")]
pub struct SignalError;

/// Receives SIGTERM and SIGINT. Once it has been created, they no longer end the process.
pub struct TerminationSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl TerminationSignals {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub async fn wait_for_signal(&mut self) {
        tokio::select! { _ = self.terminate.recv() => {}, _ = self.interrupt.recv() => {} }
    }
}

/// An ignored SIGCHLD is inherited, and makes the kernel discard the exit status of each child.
#[expect(unsafe_code, reason = "`signal` has no safe interface")]
pub fn reset_child_signal() {
    // SAFETY: the default action runs no code of this process, and no handler is installed yet.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

/// Makes a panic on any thread end the process before it unwinds, or only the task group of a
/// daemon's volume.
///
/// The protocol tolerates a crash at any step, but not the loss of one task: the readers of its
/// download would wait forever, and a sync could publish the completed part of its write.
pub fn install_panic_handler() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print_panic(info);
        if !pailfs_store::is_panic_contained() && !pailfs_store::end_current_task_group() {
            process::exit(PANIC_EXIT_CODE);
        }
    }));
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use pailfs_store::{Platform, TaskGroup};

    use super::*;

    const CHILD_VARIABLE: &str = "PAILFS_PANIC_TEST_CHILD";

    fn run_child(test_name: &str) -> process::Output {
        let mut command = process::Command::new(std::env::current_exe().unwrap());
        command.args([test_name, "--nocapture"]).env(CHILD_VARIABLE, "1").output().unwrap()
    }

    /// Runs itself in a child process, which exits with code 0 if the runtime catches the panic.
    #[tokio::test]
    async fn panic_in_a_background_task_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            install_panic_handler();
            tokio::spawn(async { panic!("injected failure") }).await.unwrap_err();
            return;
        }
        let output = run_child("panic_in_a_background_task_ends_the_process");
        assert_eq!(output.status.code(), Some(PANIC_EXIT_CODE));
        assert!(String::from_utf8_lossy(&output.stderr).contains("injected failure"));
    }

    /// Records whether its group had ended when the panic dropped it.
    struct UnwindObserver<'a>(&'a TaskGroup, &'a Cell<bool>);

    impl Drop for UnwindObserver<'_> {
        fn drop(&mut self) {
            self.1.set(self.0.has_ended());
        }
    }

    #[tokio::test]
    async fn panic_in_a_task_group_ends_that_group_before_it_unwinds() {
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let output = run_child("panic_in_a_task_group_ends_that_group_before_it_unwinds");
            assert!(output.status.success(), "{output:?}");
            return assert!(String::from_utf8_lossy(&output.stderr).contains("injected failure"));
        }
        install_panic_handler();
        let (group, had_ended) = (TaskGroup::new(tracing::Span::none()), Cell::new(false));
        let task = async {
            let _observer = UnwindObserver(&group, &had_ended);
            panic!("injected failure");
        };
        assert!(group.run_task(task).await.is_none() && had_ended.get());
    }
}
