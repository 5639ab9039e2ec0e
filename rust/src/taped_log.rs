//! Puts each event on the tape at once, and in the file when the tape is full.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::checksum::crc32;
use crate::encoder::{varint, Encoder, Part};
use crate::lock::locked;
use crate::marks::exists;
use crate::open_block::OpenBlock;
use crate::refusal;
use crate::seal::seal_log;
use crate::tape::{self, Tape};

pub const HEADER: &[u8; 9] = b"\x89CUT\r\n\0\x01\0";
/// A block's length and checksum.
pub const FRAME: usize = 8;
const INIT: u8 = 1;
const END: u8 = 2;
pub const OPEN: u8 = 4;
/// The size of a header, and a block with nothing in it.
const EMPTY_LOG: u64 = 22;

/// A place between two blocks.
#[derive(Clone, Copy, Default)]
pub struct Position {
    pub size: u64,
    pub events: u64,
    pub checksum: u32,
}

#[derive(Default)]
pub struct Blocks {
    encoder: Encoder,
    data: Vec<u8>,
}

impl Blocks {
    /// Returns the bytes that follow a position, with the header at the start, and moves past them.
    pub fn next(&mut self, at: &mut Position, block: &OpenBlock, part: Part, flags: u8) -> &[u8] {
        let events = match part {
            Part::EndedEvents => block.events as u64,
            _ => u64::from(part == Part::LastEvent),
        };
        self.data.clear();
        if at.size == 0 {
            self.data.extend(HEADER);
            at.checksum = crc32(0, HEADER);
        }
        let start = self.data.len();
        self.data.extend([0, 0, 0, 0, 0, 0, 0, 0, flags]);
        varint(&mut self.data, at.events);
        varint(&mut self.data, events);
        self.encoder.append(&mut self.data, block, part);
        let (frame, body) = self.data[start..].split_at_mut(FRAME);
        frame[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        at.checksum = crc32(crc32(at.checksum, &frame[..4]), body);
        frame[4..].copy_from_slice(&at.checksum.to_le_bytes());
        at.size += self.data.len() as u64;
        at.events += events;
        &self.data
    }
}

/// Changes the file only under its lock, and only while there is a tape that tells where it may be torn.
pub struct TapedLog {
    path: PathBuf,
    /// None if the file is whole.
    tape: Option<Tape>,
    pub in_file: Position,
    on_tape: Position,
    blocks: Blocks,
    record: Vec<u8>,
}

impl TapedLog {
    /// Seals what an earlier life of the process has written, and removes its end.
    pub fn open(path: PathBuf, may_exist: bool) -> io::Result<TapedLog> {
        match File::options().write(true).create_new(true).open(&path) {
            Err(error) if may_exist && error.kind() == io::ErrorKind::AlreadyExists => {}
            created => drop(created?),
        }
        let at = locked(&path, |file, size| {
            if size == 0 && !may_exist {
                // Any tape is that of a log which was deleted.
                let _ = tape::take(&path);
                return tape::remove(&path).map(|_| Position::default());
            }
            let walk = seal_log(&path, file, size)?;
            let at = match walk.flags {
                // It was killed before its initial state was whole, so it starts anew.
                0 if walk.at.size == EMPTY_LOG && walk.at.events == 0 => Position::default(),
                flags if flags & END == 0 => return Ok(walk.at),
                END if walk.before.events == walk.at.events => walk.before,
                _ => {
                    return Err(refusal(
                        "it was not written by one of these libraries".into(),
                    ))
                }
            };
            file.set_len(at.size).map(|_| at)
        })?;
        Ok(TapedLog {
            path,
            tape: None,
            in_file: at,
            on_tape: at,
            blocks: Blocks::default(),
            record: Vec::new(),
        })
    }

    /// Goes on after whatever another, such as a forked copy, has written. Returns whether there
    /// was one. The caller must then clear the block.
    pub fn catch_up(&mut self) -> io::Result<bool> {
        let is_own = match &mut self.tape {
            Some(tape) => tape.is_own()?,
            None => self.is_as_left(self.path.metadata()?.len()),
        };
        if !is_own {
            self.tape = None;
            let walk = locked(&self.path, |file, size| seal_log(&self.path, file, size))?;
            if walk.flags & END != 0
                || self.in_file.size == 0
                || walk.at.events < self.on_tape.events
            {
                return Err(taken());
            }
            (self.in_file, self.on_tape) = (walk.at, walk.at);
        }
        Ok(!is_own)
    }

    pub fn end_init(&mut self, block: &mut OpenBlock) -> io::Result<()> {
        self.append_alone(block, Part::InitialState, INIT)?
            .ok_or_else(taken)
    }

    pub fn end_event(&mut self, block: &mut OpenBlock) -> io::Result<()> {
        if self.tape.is_none() {
            self.owning(|log, file| log.start_tape(file, block))?
                .ok_or_else(taken)?;
        }
        self.record.clear();
        let encoded = self
            .blocks
            .next(&mut self.on_tape, block, Part::LastEvent, 0);
        tape::add_record(&mut self.record, encoded);
        match &mut self.tape {
            Some(tape) if tape.has_room_for(&self.record) => {
                tape.append(&self.record)?;
                block.end_event();
                tape.is_own()?.then_some(()).ok_or_else(taken)
            }
            _ => self
                .append_alone(block, Part::LastEvent, 0)?
                .ok_or_else(taken),
        }
    }

    /// Makes the file whole without its tape, unless another has taken the log over.
    pub fn flush(&mut self, block: &OpenBlock) -> io::Result<()> {
        self.owning(|log, file| log.empty_the_tape(file, block))
            .map(drop)
    }

    /// Whether its files were deleted or put back. One who takes the log over adds to the tape.
    pub fn is_lost(&mut self) -> bool {
        let size = match self.path.metadata() {
            Ok(found) => found.len(),
            Err(_) => return true,
        };
        let is_changed = !self.is_as_left(size);
        let growth = self.tape.as_mut().and_then(|tape| tape.growth().ok());
        growth.map_or(false, |it| it.is_lt() || it.is_eq() && is_changed)
    }

    /// Gets the run rejected though its folder is out of reach.
    pub fn spoil(&mut self) {
        let _ = self.tape.as_mut().map(|tape| tape.append(&[0; 16]));
    }

    /// Leaves alone a log that another has taken over.
    pub fn end(&mut self, block: &mut OpenBlock) -> io::Result<()> {
        self.append_alone(block, Part::NoEvent, END).map(drop)
    }

    fn is_as_left(&self, size: u64) -> bool {
        size == self.in_file.size && exists(&tape::beside(&self.path)) == self.tape.is_some()
    }

    /// Makes the change under the lock. None if the log is not as this writer has left it.
    fn owning(
        &mut self,
        change: impl FnOnce(&mut Self, &File) -> io::Result<()>,
    ) -> io::Result<Option<()>> {
        locked(&self.path.clone(), |file, size| {
            let is_own =
                self.is_as_left(size) && self.tape.as_mut().map_or(Ok(true), Tape::take_if_own)?;
            is_own.then(|| change(self, file)).transpose()
        })
    }

    fn start_tape(&mut self, file: &File, block: &OpenBlock) -> io::Result<()> {
        self.on_tape = self.in_file;
        let mut records = Vec::new();
        for flags in [OPEN, 0] {
            let encoded = self
                .blocks
                .next(&mut self.on_tape, block, Part::NoEvent, flags);
            tape::add_record(&mut records, encoded);
        }
        self.tape = Some(Tape::create(&self.path, self.in_file.size, &records)?);
        self.append(file, block, Part::NoEvent, OPEN)
    }

    fn empty_the_tape(&mut self, file: &File, block: &OpenBlock) -> io::Result<()> {
        if self.tape.take().is_some() {
            self.append(file, block, Part::EndedEvents, 0)?;
            tape::remove(&self.path)?;
        }
        Ok(())
    }

    /// Moves the tape's events to the file, and adds a block after them.
    fn append_alone(
        &mut self,
        block: &mut OpenBlock,
        part: Part,
        flags: u8,
    ) -> io::Result<Option<()>> {
        self.owning(|log, file| {
            log.empty_the_tape(file, block)?;
            Tape::create(&log.path, log.in_file.size, &[])?;
            log.append(file, block, part, flags)?;
            block.clear();
            tape::remove(&log.path)?;
            if flags == END {
                return Ok(());
            }
            log.start_tape(file, block)
        })
    }

    fn append(&mut self, file: &File, block: &OpenBlock, part: Part, flags: u8) -> io::Result<()> {
        let at = self.in_file.size;
        file.write_all_at(self.blocks.next(&mut self.in_file, block, part, flags), at)
    }
}

fn taken() -> io::Error {
    refusal("it was sealed, resumed or closed while it was being written".into())
}
