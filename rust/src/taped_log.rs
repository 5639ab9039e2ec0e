//! Puts each event on the tape at once, and in the file when the tape is full.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::checksum::crc32;
use crate::encoder::{varint, Encoder, Part};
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

pub struct TapedLog {
    path: PathBuf,
    file: File,
    tape: Tape,
    pub in_file: Position,
    on_tape: Position,
    blocks: Blocks,
}

impl TapedLog {
    /// Seals what an earlier life of the process has written, and removes its end.
    pub fn open(path: PathBuf, may_exist: bool) -> io::Result<TapedLog> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .create_new(!may_exist)
            .open(&path)?;
        let mut at = Position::default();
        if file.metadata()?.len() > 0 {
            let walk = seal_log(&path)?;
            at = if walk.flags & END == 0 {
                walk.at
            } else {
                walk.before
            };
            if at.events != walk.at.events || walk.flags == INIT | END {
                return Err(refusal(
                    "it was not written by one of these libraries".into(),
                ));
            }
            file.set_len(at.size)?;
        }
        let tape = Tape::create(&path, at.size)?;
        Ok(TapedLog {
            path,
            file,
            tape,
            in_file: at,
            on_tape: at,
            blocks: Blocks::default(),
        })
    }

    pub fn end_init(&mut self, block: &mut OpenBlock) -> io::Result<()> {
        self.append(block, Part::InitialState, INIT)?;
        block.clear();
        self.commit(0)
    }

    pub fn end_event(&mut self, block: &mut OpenBlock) -> io::Result<()> {
        self.require_own()?;
        let committed = self.in_file;
        if block.events == 0 {
            self.append(block, Part::NoEvent, OPEN)?;
            self.on_tape = self.in_file;
        }
        let used = (self.on_tape.size - self.in_file.size) as usize;
        if self.tape.put(
            used,
            self.blocks
                .next(&mut self.on_tape, block, Part::LastEvent, 0),
        ) {
            block.end_event();
            return self.commit(self.on_tape.size - self.in_file.size);
        }
        // Overwrites an open block of just now, since a kill may leave only one uncommitted.
        self.in_file = committed;
        self.flush(block)?;
        self.append(block, Part::LastEvent, 0)?;
        block.clear();
        self.commit(0)
    }

    /// Moves the ended events from the tape to the file. The caller must then clear the block.
    pub fn flush(&mut self, block: &OpenBlock) -> io::Result<()> {
        if block.events > 0 && !self.tape.is_taken() {
            self.append(block, Part::EndedEvents, 0)?;
            self.commit(0)?;
        }
        Ok(())
    }

    /// Leaves alone a log that another has sealed or resumed.
    pub fn end(&mut self, block: &OpenBlock) -> io::Result<()> {
        self.flush(block)?;
        if !self.tape.is_taken() {
            self.append(block, Part::NoEvent, END)?;
            tape::remove(&self.path)?;
        }
        Ok(())
    }

    fn append(&mut self, block: &OpenBlock, part: Part, flags: u8) -> io::Result<()> {
        let at = self.in_file.size;
        self.file
            .write_all_at(self.blocks.next(&mut self.in_file, block, part, flags), at)
    }

    fn commit(&self, tape_bytes: u64) -> io::Result<()> {
        self.tape.commit(self.in_file.size, tape_bytes);
        self.require_own()
    }

    fn require_own(&self) -> io::Result<()> {
        if self.tape.is_taken() {
            return Err(refusal(
                "it was sealed or resumed while it was being written".into(),
            ));
        }
        Ok(())
    }
}
