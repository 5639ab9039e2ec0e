//! The lock that every library holds while it changes a log's file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::io::AsRawFd;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::thread::sleep;
use std::time::{Duration, Instant};

extern "C" {
    fn lockf(file: i32, command: i32, length: i64) -> i32;
}

const TRY_LOCK: i32 = 2;
const PATIENCE: Duration = Duration::from_secs(60);

/// The system's lock belongs to the whole program, and goes when that closes the file anywhere.
static PROGRAM_LOCKS: [Mutex<()>; 4] = [
    Mutex::new(()),
    Mutex::new(()),
    Mutex::new(()),
    Mutex::new(()),
];

/// The closure gets the file and its size.
pub fn locked<T>(log: &Path, change: impl FnOnce(&File, u64) -> io::Result<T>) -> io::Result<T> {
    let mutex = &PROGRAM_LOCKS[fs::metadata(log)?.ino() as usize % PROGRAM_LOCKS.len()];
    let _held = mutex.lock().unwrap_or_else(PoisonError::into_inner);
    let file = File::options().read(true).write(true).open(log)?;
    let start = Instant::now();
    // SAFETY: the descriptor is open, and the call touches no memory.
    while unsafe { lockf(file.as_raw_fd(), TRY_LOCK, 0) } != 0 {
        let error = io::Error::last_os_error();
        use io::ErrorKind::{Interrupted, PermissionDenied, WouldBlock};
        if !matches!(error.kind(), WouldBlock | PermissionDenied | Interrupted)
            || start.elapsed() > PATIENCE
        {
            let message = format!(
                "{} can't be locked, as when a paused program holds it: {error}",
                log.display()
            );
            return Err(io::Error::new(error.kind(), message));
        }
        sleep(Duration::from_millis(1));
    }
    change(&file, file.metadata()?.len())
}
