//! The tape of docs/column-logs.md, which is only ever appended to.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::taped_log::{FRAME, HEADER};
use crate::{refusal, with_ending};

const MAGIC: &[u8; 8] = b"\x89CTP\r\n\0\x02";
const OLDER_MAGIC: &[u8; 8] = b"\x89CTP\r\n\0\x01";
const TAKEN: u8 = 0xFF;
const SIZE: u64 = 256 << 10;

pub fn beside(log: &Path) -> PathBuf {
    with_ending(log, ".tape")
}

pub fn add_record(records: &mut Vec<u8>, block: &[u8]) {
    records.push(b'[');
    records.extend(block[..4].iter().map(|byte| !byte));
    records.extend(block);
    records.push(b']');
}

/// A tape that is being written.
pub struct Tape {
    file: File,
    size: u64,
}

impl Tape {
    pub fn create(log: &Path, base: u64, records: &[u8]) -> io::Result<Tape> {
        let file = File::options()
            .append(true)
            .create_new(true)
            .open(beside(log))?;
        let mut tape = Tape { file, size: 0 };
        tape.append(&[MAGIC, &base.to_le_bytes(), records].concat())?;
        Ok(tape)
    }

    pub fn has_room_for(&self, record: &[u8]) -> bool {
        self.size + record.len() as u64 <= SIZE
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.size += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    /// Whether nobody else has written to it or taken it. Whoever seals will then see all of it.
    pub fn is_own(&mut self) -> io::Result<bool> {
        Ok(self.file.seek(SeekFrom::End(0))? == self.size)
    }

    /// Its size now, against what this writer has given it.
    pub fn growth(&mut self) -> io::Result<std::cmp::Ordering> {
        Ok(self.file.seek(SeekFrom::End(0))?.cmp(&self.size))
    }

    /// The same as `is_own`, after which a forked copy can add nothing unnoticed.
    pub fn take_if_own(&mut self) -> io::Result<bool> {
        if self.is_own()? {
            self.append(&[TAKEN])?;
        }
        self.is_own()
    }
}

/// What a tape says: the size of the log when it was started, and the blocks that follow.
#[derive(Default)]
pub struct Content {
    base: u64,
    blocks: Vec<u8>,
    /// Those of the log, up to the last of these blocks.
    pub events: u64,
}

/// Returns a tape's bytes, if there is one, after telling its writer that it is too late.
pub fn take(log: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::options().read(true).append(true).open(beside(log)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => {
            let mut file = file?;
            file.write_all(&[TAKEN])?;
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
        }
    }
    while bytes.last() == Some(&TAKEN) {
        bytes.pop();
    }
    if bytes.starts_with(OLDER_MAGIC) {
        return Err(refusal(format!(
            "{} is from cutcheck 4.0: seal its folder with that library, or copy it with `cutcheck convert --to columns`",
            beside(log).display()
        )));
    }
    Ok(bytes)
}

impl Content {
    /// None if the tape is damaged, or newer than a log of that size.
    pub fn of(bytes: &[u8], log_size: u64) -> Option<Content> {
        let base = u64::from_le_bytes(bytes.strip_prefix(MAGIC)?.get(..8)?.try_into().ok()?);
        let mut content = Content {
            base,
            ..Content::default()
        };
        let mut rest = &bytes[16..];
        while rest.len() >= 9 && rest[0] != TAKEN {
            let length = word(&rest[5..]);
            if rest[0] != b'[' || word(&rest[1..]) != !length {
                return None;
            }
            let end = 5 + FRAME + length as usize;
            match rest.get(end) {
                None => break, // Its call never returned.
                Some(b']') => content.blocks.extend(&rest[5..end]),
                Some(_) => return None,
            }
            content.events = events_after(&rest[5 + FRAME..end])?;
            rest = &rest[end + 1..];
        }
        (base <= log_size).then_some(content)
    }

    /// How many of the file's bytes count, and the blocks that follow them. The tape is spent if
    /// the file ends with one whole block that is not the tape's. None if more follows that.
    pub fn join(&self, file: &File, size: u64) -> io::Result<Option<(u64, &[u8])>> {
        let start = self.base.max(HEADER.len() as u64);
        let excess = size.saturating_sub(start) as usize;
        let mut found = vec![0; excess.min(self.blocks.len() + FRAME)];
        file.read_exact_at(&mut found, start)?;
        let mut at = 0;
        while at + FRAME <= found.len() {
            let end = at + FRAME + word(&found[at..]) as usize;
            if end > excess {
                break;
            }
            if end > self.blocks.len() || found[at..end] != self.blocks[at..end] {
                return Ok((end == excess).then_some((size, &[])));
            }
            at = end;
        }
        Ok(Some((self.base + at as u64, &self.blocks[at..])))
    }
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])
}

/// The number of a log's events up to the end of a block.
pub fn events_after(body: &[u8]) -> Option<u64> {
    let mut numbers = body
        .split_inclusive(|&byte| byte < 128)
        .skip(1)
        .map(|bytes| {
            bytes
                .iter()
                .rev()
                .fold(0, |sum, byte| (sum << 7) | u64::from(byte & 127))
        });
    numbers.next()?.checked_add(numbers.next()?)
}

pub fn remove(log: &Path) -> io::Result<()> {
    match fs::remove_file(beside(log)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
