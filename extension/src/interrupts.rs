//! Ends a blocked call whose query has been cancelled.
//!
//! Most hosts, such as DuckDB's CLI, interrupt the connection on SIGINT. Python handles a signal
//! only on its main thread and between calls, so it cannot cancel a query that blocks that thread.
//! An observer is therefore put in front of Python's handler, or of one that a library such as
//! Polars has put in front of that. No handler of another host is ever replaced.
//!
//! A SIGINT during a commit reaches Python only after that statement has returned, since its
//! `KeyboardInterrupt` would report a saved commit as failed.

#![expect(unsafe_code, reason = "signal handlers and Python's C API have no safe interface")]

use std::cell::OnceCell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;
use std::{mem, ptr, thread};

use pailfs_client::{Error, ErrorKind, Result, read_clock};

use crate::bridge::ffi::IsQueryInterrupted;

/// A call that ends sooner is left to DuckDB's own cancellation, which keeps a writer usable.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(1);
/// The time that the program has to note a commit's success, unless it starts a query sooner.
const SIGINT_DELAY: Duration = Duration::from_millis(250);
/// A call that has committed returns its first rows within this time.
const MAX_RESULT_DEFERRAL: Duration = Duration::from_secs(10);
const RESULT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Python's C handler, once it has been seen.
static PYTHON_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// The last handler that was found not to be Python's.
static FOREIGN_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// The handler behind [`record_chained_sigint`]. It is set only once, since a later handler can
/// call that observer.
static CHAINED_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// False while the program has its own handler, as for a graceful shutdown.
static DOES_SIGINT_CANCEL: AtomicBool = AtomicBool::new(false);
/// The [`read_clock`] time of the last SIGINT.
static SIGINT_MILLISECONDS: AtomicU64 = AtomicU64::new(0);
static SIGINT_COUNT: AtomicU64 = AtomicU64::new(0);
/// The value of [`SIGINT_COUNT`] when no SIGINT was last found to be pending.
static HANDLED_SIGINT_COUNT: AtomicU64 = AtomicU64::new(0);
/// True while the main thread commits.
static IS_DEFERRING: ProcessFlag = ProcessFlag::new();
static HAS_DEFERRED_SIGINT: ProcessFlag = ProcessFlag::new();
/// The process that has a [`ResultDeferral`] in the upper half, and its number in the lower. Else 0.
static RESULT_DEFERRAL_ID: AtomicU64 = AtomicU64::new(0);

/// A flag that a forked child does not inherit. Holds the id of the process that has set it, or 0.
struct ProcessFlag(AtomicU32);

impl ProcessFlag {
    const fn new() -> Self {
        Self(AtomicU32::new(0))
    }

    fn set_flag(&self) {
        self.0.store(std::process::id(), SeqCst);
    }

    fn is_set(&self) -> bool {
        let process_id = self.0.load(SeqCst);
        process_id != 0 && process_id == std::process::id()
    }

    /// Clears the flag, and returns whether it was set.
    fn take_flag(&self) -> bool {
        self.0.swap(0, SeqCst) == std::process::id()
    }
}

thread_local! {
    static CANCELLATION_FLAG: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Lets another thread end this thread's blocked calls, by setting `flag`.
pub(crate) fn set_cancellation_flag(flag: Arc<AtomicBool>) {
    CANCELLATION_FLAG.with(|cell| drop(cell.set(flag)));
}

fn is_cancellation_flag_set() -> bool {
    // A host's thread-local destructor can make a call.
    CANCELLATION_FLAG.try_with(|cell| cell.get().is_some_and(|flag| flag.load(SeqCst))) == Ok(true)
}

/// Keeps SIGINTs from Python until it is dropped. Has no effect outside the main thread.
pub(crate) struct SigintDeferral;

pub(crate) fn defer_sigints() -> Box<SigintDeferral> {
    if is_main_thread() {
        IS_DEFERRING.set_flag();
    }
    Box::new(SigintDeferral)
}

impl Drop for SigintDeferral {
    fn drop(&mut self) {
        if is_main_thread() && IS_DEFERRING.take_flag() && HAS_DEFERRED_SIGINT.is_set() {
            // If no thread can start, the next query delivers the signal.
            drop(thread::Builder::new().spawn(|| {
                thread::sleep(SIGINT_DELAY);
                send_deferred_sigint();
            }));
        }
    }
}

/// Delays a SIGINT by [`SIGINT_DELAY`] until it is dropped. Python looks for signals while it waits for
/// the rows of a statement that has committed before them.
pub(crate) struct ResultDeferral {
    drop_signal: Option<Sender<()>>,
}

/// To be called before the commit. Has no effect outside the main thread.
pub(crate) fn defer_sigints_for_result() -> Box<ResultDeferral> {
    static DEFERRAL_COUNT: AtomicU32 = AtomicU32::new(0);
    if !is_main_thread() || !DOES_SIGINT_CANCEL.load(SeqCst) {
        return Box::new(ResultDeferral { drop_signal: None });
    }
    let id = u64::from(std::process::id()) << 32 | u64::from(DEFERRAL_COUNT.fetch_add(1, SeqCst));
    let end_deferral = move || RESULT_DEFERRAL_ID.compare_exchange(id, 0, SeqCst, SeqCst).is_ok();
    let (sender, receiver) = channel();
    RESULT_DEFERRAL_ID.store(id, SeqCst);
    // A signal handler cannot start a thread.
    let watcher = thread::Builder::new().spawn(move || {
        let mut duration = Duration::ZERO;
        while receiver.recv_timeout(RESULT_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            if !IS_DEFERRING.is_set() {
                duration += RESULT_POLL_INTERVAL;
                if HAS_DEFERRED_SIGINT.is_set() || duration >= MAX_RESULT_DEFERRAL {
                    break;
                }
            }
        }
        if end_deferral() && HAS_DEFERRED_SIGINT.is_set() {
            thread::sleep(SIGINT_DELAY);
            send_deferred_sigint();
        }
    });
    if watcher.is_err() {
        end_deferral();
    }
    Box::new(ResultDeferral { drop_signal: Some(sender) })
}

impl ResultDeferral {
    /// Whether Python has a SIGINT from before this deferral, which it would raise after the commit.
    pub fn has_earlier_sigint(&self) -> bool {
        self.drop_signal.is_some() && has_unhandled_sigint(Duration::ZERO)
    }
}

/// Cancels the query that the main thread is starting, if the last commit has deferred a SIGINT.
pub(crate) fn deliver_deferred_sigint() {
    if HAS_DEFERRED_SIGINT.is_set() && !IS_DEFERRING.is_set() && is_main_thread() {
        send_deferred_sigint();
    }
}

fn send_deferred_sigint() {
    if HAS_DEFERRED_SIGINT.take_flag() {
        RESULT_DEFERRAL_ID.store(0, SeqCst);
        // SAFETY: Neither call has a precondition. The main thread's id is that of the process.
        unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::getpid(), libc::SIGINT) };
    }
}

pub(crate) fn count_sigints() -> u64 {
    SIGINT_COUNT.load(SeqCst)
}

fn is_main_thread() -> bool {
    // SAFETY: Neither call has a precondition.
    unsafe { libc::gettid() == libc::getpid() }
}

pub(crate) fn check_interrupt(blocked_for: Duration) -> Result<()> {
    if blocked_for < MIN_BLOCKED_DURATION {
        return Ok(());
    }
    if IsQueryInterrupted()
        || is_cancellation_flag_set()
        || (is_main_thread() && has_unhandled_sigint(blocked_for))
    {
        if is_main_thread() {
            // The error states the commit's outcome, so no `KeyboardInterrupt` may replace it.
            HAS_DEFERRED_SIGINT.take_flag();
        }
        let message = format!("the query was cancelled after waiting for {blocked_for:.1?}");
        return Err(Error::new(ErrorKind::Interrupted, message));
    }
    Ok(())
}

/// Returns whether the main thread, which has been blocked for `blocked_for`, has a SIGINT that Python
/// has not raised yet. That can have arrived at any time since Python entered the call.
fn has_unhandled_sigint(blocked_for: Duration) -> bool {
    let sigint_count = count_sigints();
    if sigint_count == HANDLED_SIGINT_COUNT.load(SeqCst) {
        return false;
    }
    let sigint_at = Duration::from_millis(SIGINT_MILLISECONDS.load(SeqCst));
    let is_unhandled = sigint_at + blocked_for >= read_clock()
        || HAS_DEFERRED_SIGINT.is_set()
        || has_pending_python_sigint() == Some(true);
    if !is_unhandled {
        HANDLED_SIGINT_COUNT.store(sigint_count, SeqCst);
    }
    is_unhandled
}

/// Counts a SIGINT, and returns whether the next handler gets it now.
fn count_sigint() -> bool {
    if DOES_SIGINT_CANCEL.load(SeqCst) {
        SIGINT_MILLISECONDS.store(read_clock().as_millis() as u64, SeqCst);
        SIGINT_COUNT.fetch_add(1, SeqCst);
        // A forked child has no thread that would deliver the signal.
        let has_result = RESULT_DEFERRAL_ID.load(SeqCst) >> 32 == u64::from(std::process::id());
        if IS_DEFERRING.is_set() || has_result {
            HAS_DEFERRED_SIGINT.set_flag();
            return false;
        }
    }
    true
}

type InfoHandler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

extern "C" fn record_chained_sigint(
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    if count_sigint() {
        let handler = CHAINED_HANDLER.load(SeqCst);
        // SAFETY: `install_sigint_observer` stores an `SA_SIGINFO` handler before it installs this.
        unsafe { mem::transmute::<usize, InfoHandler>(handler)(signal, info, context) }
    }
}

extern "C" fn record_sigint(signal: c_int) {
    if !count_sigint() {
        return;
    }
    // SAFETY: `install_sigint_observer` stores a one-argument handler before it installs this one.
    unsafe { mem::transmute::<usize, extern "C" fn(c_int)>(PYTHON_HANDLER.load(SeqCst))(signal) }
}

/// Installs the observer again if `signal.signal` has removed it, as a notebook does for each cell.
/// Returns the count above which a SIGINT cancels a query that this thread starts now.
pub(crate) fn install_sigint_observer() -> u64 {
    if !is_main_thread() {
        return u64::MAX;
    }
    let observer = record_sigint as extern "C" fn(c_int) as usize;
    // SAFETY: All zeros is a valid `sigaction`, and both pointers are valid for the calls.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGINT, ptr::null(), &mut action);
        let handler = action.sa_sigaction;
        if ![observer, libc::SIG_DFL, FOREIGN_HANDLER.load(SeqCst)].contains(&handler) {
            if action.sa_flags & libc::SA_SIGINFO == 0 && is_python_function(handler) {
                DOES_SIGINT_CANCEL.store(has_default_python_handler() == Some(true), SeqCst);
                PYTHON_HANDLER.store(handler, SeqCst);
                action.sa_sigaction = observer;
                libc::sigaction(libc::SIGINT, &action, ptr::null_mut());
            } else if action.sa_flags & libc::SA_SIGINFO != 0
                && handler != libc::SIG_IGN
                && CHAINED_HANDLER.load(SeqCst) == 0
                && has_default_python_handler() == Some(true)
            {
                DOES_SIGINT_CANCEL.store(true, SeqCst);
                CHAINED_HANDLER.store(handler, SeqCst);
                action.sa_sigaction = record_chained_sigint as InfoHandler as usize;
                libc::sigaction(libc::SIGINT, &action, ptr::null_mut());
            } else {
                FOREIGN_HANDLER.store(handler, SeqCst);
            }
        }
    }
    count_sigints()
}

/// Returns the process's function `name`. `F` must be its pointer type.
unsafe fn find_function<F>(name: &CStr) -> Option<F> {
    // SAFETY: `name` is terminated, and the caller vouches for `F`.
    unsafe {
        let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
        (!address.is_null()).then(|| mem::transmute_copy(&address))
    }
}

/// Whether `address` is in the executable or library that holds the Python interpreter.
fn is_python_function(address: usize) -> bool {
    // SAFETY: All zeros is a valid `Dl_info`, and `dladdr` accepts any address.
    unsafe {
        let find_base = |address: usize| {
            let mut info: libc::Dl_info = mem::zeroed();
            (libc::dladdr(address as *const c_void, &mut info) != 0).then_some(info.dli_fbase)
        };
        let python_base = find_function::<usize>(c"Py_IsInitialized").and_then(find_base);
        python_base.is_some() && python_base == find_base(address)
    }
}

/// Runs `call` with Python's global interpreter lock, unless the interpreter has been finalized.
fn run_with_gil<T>(call: impl FnOnce() -> Option<T>) -> Option<T> {
    // SAFETY: The types are those of Python's stable ABI.
    unsafe {
        let is_initialized: extern "C" fn() -> c_int = find_function(c"Py_IsInitialized")?;
        let acquire_gil: extern "C" fn() -> c_int = find_function(c"PyGILState_Ensure")?;
        let release_gil: extern "C" fn(c_int) = find_function(c"PyGILState_Release")?;
        let gil_state = (is_initialized() != 0).then(|| acquire_gil())?;
        let result = call();
        release_gil(gil_state);
        result
    }
}

/// Returns whether Python has received a SIGINT whose handler has not run, and leaves that pending.
fn has_pending_python_sigint() -> Option<bool> {
    // SAFETY: The types are those of Python's stable ABI.
    run_with_gil(|| unsafe {
        let take_sigint: extern "C" fn() -> c_int = find_function(c"PyOS_InterruptOccurred")?;
        let set_sigint: extern "C" fn() = find_function(c"PyErr_SetInterrupt")?;
        let is_pending = take_sigint() != 0;
        if is_pending {
            set_sigint();
        }
        Some(is_pending)
    })
}

/// Evaluates `signal.getsignal(SIGINT) is signal.default_int_handler`.
fn has_default_python_handler() -> Option<bool> {
    type Object = *mut c_void;
    type Name = *const c_char;
    // SAFETY: The types are those of Python's stable ABI.
    run_with_gil(|| unsafe {
        let import_module: extern "C" fn(Name) -> Object = find_function(c"PyImport_ImportModule")?;
        let get_attribute: extern "C" fn(Object, Name) -> Object =
            find_function(c"PyObject_GetAttrString")?;
        let call_method: extern "C" fn(Object, Name, Name, ...) -> Object =
            find_function(c"PyObject_CallMethod")?;
        let release_object: extern "C" fn(Object) = find_function(c"Py_DecRef")?;
        let clear_error: extern "C" fn() = find_function(c"PyErr_Clear")?;
        // Unlike `signal`, the built-in module runs no bytecode, and so no pending handler.
        let module = import_module(c"_signal".as_ptr());
        let is_default = !module.is_null() && {
            let default = get_attribute(module, c"default_int_handler".as_ptr());
            let current = call_method(module, c"getsignal".as_ptr(), c"i".as_ptr(), libc::SIGINT);
            release_object(default);
            release_object(current);
            !current.is_null() && current == default
        };
        release_object(module);
        clear_error();
        Some(is_default)
    })
}
