//! The mapped file beside a log, which holds its latest events and says how long it is.

use std::ffi::c_void;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::io::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::with_ending;

pub const MAGIC: &[u8; 8] = b"\x89CTP\r\n\0\x01";
const COMMIT: usize = 8;
pub const TAKEN: usize = 16;
pub const BLOCKS: usize = 24;
const SIZE: usize = 256 << 10;

extern "C" {
    fn mmap(
        at: *mut c_void,
        size: usize,
        access: i32,
        flags: i32,
        file: i32,
        offset: i64,
    ) -> *mut c_void;
    fn munmap(at: *mut c_void, size: usize) -> i32;
}

const READ_WRITE: i32 = 3;
const SHARED: i32 = 1;

pub struct Tape(*mut u8);

// SAFETY: the mapping belongs to this value alone, and to no thread.
unsafe impl Send for Tape {}

impl Tape {
    pub fn create(log: &Path, log_bytes: u64) -> io::Result<Tape> {
        let mut content = [*MAGIC, (log_bytes << 24).to_le_bytes()].concat();
        content.resize(SIZE, 0);
        remove(log)?;
        let mut file = File::options()
            .read(true)
            .write(true)
            .create_new(true)
            .open(with_ending(log, ".tape"))?;
        file.write_all(&content)?;
        // SAFETY: this asks for a new mapping, of a file that has that size.
        let memory = unsafe {
            mmap(
                std::ptr::null_mut(),
                SIZE,
                READ_WRITE,
                SHARED,
                file.as_raw_fd(),
                0,
            )
        };
        match memory as isize {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(Tape(memory.cast())),
        }
    }

    /// Returns false if the block does not fit.
    pub fn put(&mut self, at: usize, block: &[u8]) -> bool {
        let fits = BLOCKS + at + block.len() <= SIZE;
        if fits {
            // SAFETY: the range lies in the mapping, to which there is no reference.
            unsafe {
                self.0
                    .add(BLOCKS + at)
                    .copy_from_nonoverlapping(block.as_ptr(), block.len())
            };
        }
        fits
    }

    pub fn commit(&self, log_bytes: u64, tape_bytes: u64) {
        self.word(COMMIT)
            .store((log_bytes << 24) | tape_bytes, Ordering::SeqCst);
    }

    /// Whether somebody has begun to seal the log. If not, they will see every earlier commit.
    pub fn is_taken(&self) -> bool {
        self.word(TAKEN).load(Ordering::SeqCst) != 0
    }

    fn word(&self, at: usize) -> &AtomicU64 {
        // SAFETY: both words are aligned, lie in the mapping, and are used only in this way.
        unsafe { &*self.0.add(at).cast() }
    }
}

impl Drop for Tape {
    fn drop(&mut self) {
        // SAFETY: nothing uses the mapping after this.
        unsafe { munmap(self.0.cast(), SIZE) };
    }
}

pub fn remove(log: &Path) -> io::Result<()> {
    match fs::remove_file(with_ending(log, ".tape")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
