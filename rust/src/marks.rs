//! The files that get a run rejected, since an event or a whole log is missing from it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process;
use std::sync::{Mutex, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use crate::with_ending;

pub const LACKS_AN_EVENT: &str = ".jsonl.lacks-an-event";
pub const UNSTARTED: &str = " could not be started.jsonl";

/// The marks that this program has left: its id, the log's stem, and the mark. No other may be removed.
static OWN: Mutex<Vec<(u32, PathBuf, PathBuf)>> = Mutex::new(Vec::new());

pub fn exists(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

/// Fails if the mark exists. Only the first way takes a descriptor, and an object store keeps no
/// empty folder.
fn make(mark: &Path, log: &Path) -> bool {
    File::options()
        .write(true)
        .create_new(true)
        .open(mark)
        .is_ok()
        || make_without_opening(mark)
        || fs::hard_link(log, mark).is_ok()
        || fs::create_dir(mark).is_ok()
}

#[cfg(target_os = "linux")]
fn make_without_opening(file: &Path) -> bool {
    use std::ffi::CString;
    use std::os::raw::c_char;
    use std::os::unix::ffi::OsStrExt;

    extern "C" {
        fn mknod(path: *const c_char, mode: u32, device: u64) -> i32;
    }
    const REGULAR_FILE: u32 = 0o100_666;
    CString::new(file.as_os_str().as_bytes()).map_or(false, |path| {
        // SAFETY: the path ends in a zero, and outlives the call.
        unsafe { mknod(path.as_ptr(), REGULAR_FILE, 0) == 0 }
    })
}

#[cfg(not(target_os = "linux"))]
fn make_without_opening(_: &Path) -> bool {
    false
}

pub fn mark_incomplete(log: &Path) {
    let mark = with_ending(&log.with_extension(""), LACKS_AN_EVENT);
    if !make(&mark, log) && !exists(&mark) {
        let _ = fs::rename(log, mark); // That needs no room at all.
    }
}

/// No process can have such a name, so the run is rejected.
pub fn mark_unstarted(stem: &Path) {
    let mut own = OWN.lock().unwrap_or_else(PoisonError::into_inner);
    let id = process::id();
    if own
        .iter()
        .any(|it| it.0 == id && it.1 == stem && exists(&it.2))
    {
        return;
    }
    let other = stem.parent().and_then(any_log_in);
    let now = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default();
    for token in [String::new(), format!(" ({id}-{})", now.as_nanos())] {
        let mark = with_ending(stem, &(token + UNSTARTED));
        if make(&mark, other.as_deref().unwrap_or(stem)) {
            own.retain(|it| it.0 != id || it.1 != stem);
            own.push((id, stem.to_owned(), mark));
            return;
        }
    }
    if let Some(log) = other {
        mark_incomplete(&log);
    }
}

pub fn unmark_unstarted(stem: &Path) {
    let mut own = OWN.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(at) = own
        .iter()
        .position(|it| it.0 == process::id() && it.1 == stem)
    {
        let mark = own.swap_remove(at).2;
        let _ = fs::remove_file(&mark).or_else(|_| fs::remove_dir(&mark));
    }
}

fn any_log_in(folder: &Path) -> Option<PathBuf> {
    let mut paths = fs::read_dir(folder).ok()?.flatten().map(|file| file.path());
    paths.find(|path| {
        path.extension()
            .map_or(false, |ending| ending == "cut" || ending == "jsonl")
    })
}
