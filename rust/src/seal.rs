use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::checksum::crc32;
use crate::encoder::Part;
use crate::open_block::OpenBlock;
use crate::taped_log::{Blocks, Position, FRAME, HEADER, OPEN};
use crate::{manifest, refusal, tape, with_ending, LACKS_AN_EVENT};

/// Records how long each log is, so that cutcheck notices if one is later lost or cut short. Call it
/// once all processes have ended, killed ones included. It fails if a log lacks an event, or is
/// JSON, which the Java and Python libraries can seal. A manifest that is there forgets nothing.
pub fn seal(folder: impl AsRef<Path>) -> io::Result<()> {
    let folder = folder.as_ref();
    let mut lengths = BTreeMap::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        let name = file.file_name().to_string_lossy().into_owned();
        if name.ends_with(LACKS_AN_EVENT) || name.ends_with(" started.jsonl") {
            return Err(refusal(format!(
                "{}: this log lacks an event",
                file.path().display()
            )));
        } else if name.ends_with(".jsonl") {
            return Err(refusal(format!(
                "{} is JSON; seal this run from Java or Python",
                file.path().display()
            )));
        } else if let Some(process) = name.strip_suffix(".cut").filter(|_| !name.starts_with('.')) {
            lengths.insert(process.to_owned(), 0);
        }
    }
    for (process, events) in &mut lengths {
        *events = seal_log(&folder.join(format!("{process}.cut")))?.at.events;
    }
    manifest::write(folder, lengths)
}

/// Where a log's blocks have led: after the last one, and before it.
#[derive(Default)]
pub struct Walk {
    pub at: Position,
    pub before: Position,
    pub flags: u8,
}

/// Moves the events of a log's tape, if it has one, into the file.
pub fn seal_log(path: &Path) -> io::Result<Walk> {
    let damaged = || {
        refusal(format!(
            "{} is damaged or cut short, or its tape is damaged or missing",
            path.display()
        ))
    };
    let tape = take_tape(path)?;
    let file = File::options().read(true).write(true).open(path)?;
    let size = file.metadata()?.len();
    let (of_file, tail) = if tape.is_empty() {
        (size, &[][..])
    } else {
        committed(&tape).ok_or_else(damaged)?
    };
    let whole = BufReader::new((&file).take(of_file).chain(tail));
    let mut walk = walk(whole, of_file + tail.len() as u64).ok_or_else(damaged)?;
    if !may_cut(&file, of_file.max(HEADER.len() as u64), size, tail)? {
        return Err(damaged());
    }
    file.set_len(of_file)?;
    file.write_all_at(tail, of_file)?;
    if walk.at.size == 0 {
        file.write_all_at(
            Blocks::default().next(&mut walk.at, &OpenBlock::new(), Part::NoEvent, 0),
            0,
        )?;
    }
    tape::remove(path)?;
    Ok(walk)
}

fn take_tape(log: &Path) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    match File::options()
        .read(true)
        .write(true)
        .open(with_ending(log, ".tape"))
    {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => {
            let mut file = file?;
            if file.metadata()?.len() >= tape::BLOCKS as u64 {
                file.write_all_at(&[1], tape::TAKEN as u64)?;
            }
            file.read_to_end(&mut content)?;
        }
    }
    Ok(content)
}

/// How many of the file's bytes count, and the blocks that follow them.
fn committed(content: &[u8]) -> Option<(u64, &[u8])> {
    let commit = u64::from_le_bytes(
        content
            .strip_prefix(tape::MAGIC)?
            .get(..8)?
            .try_into()
            .ok()?,
    );
    Some((
        commit >> 24,
        content.get(tape::BLOCKS..tape::BLOCKS + (commit & 0xFF_FFFF) as usize)?,
    ))
}

/// None unless so many bytes are none, or a header and sound blocks of which the last is not open.
fn walk(mut log: impl Read, size: u64) -> Option<Walk> {
    let mut walk = Walk::default();
    if size > 0 {
        let mut header = *HEADER;
        log.read_exact(&mut header).ok()?;
        walk.at = Position {
            size: header.len() as u64,
            events: 0,
            checksum: crc32(0, &header),
        };
        walk.flags = OPEN;
    }
    while walk.at.size < size {
        let (mut length, mut stated, mut body) = ([0; 4], [0; 4], Vec::new());
        log.read_exact(&mut length)
            .and_then(|_| log.read_exact(&mut stated))
            .ok()?;
        log.by_ref()
            .take(u32::from_le_bytes(length).into())
            .read_to_end(&mut body)
            .ok()?;
        let checksum = crc32(crc32(walk.at.checksum, &length), &body);
        let mut numbers = body.split_inclusive(|&byte| byte < 128);
        let events = numbers
            .nth(2)
            .filter(|_| checksum.to_le_bytes() == stated)?;
        let events = walk.at.events
            + events
                .iter()
                .rev()
                .fold(0, |sum, byte| (sum << 7) | u64::from(byte & 127));
        let at = Position {
            size: walk.at.size + (FRAME + body.len()) as u64,
            events,
            checksum,
        };
        walk = Walk {
            at,
            before: walk.at,
            flags: body[0],
        };
    }
    (walk.flags & OPEN == 0).then_some(walk)
}

/// A killed writer leaves at most one block there, and a killed sealer some of the tape.
fn may_cut(file: &File, place: u64, size: u64, tail: &[u8]) -> io::Result<bool> {
    let excess = size.saturating_sub(place) as usize;
    if excess <= FRAME {
        return Ok(true);
    }
    let mut start = vec![0; excess.min(tail.len() + FRAME)];
    file.read_exact_at(&mut start, place)?;
    let length = u32::from_le_bytes([start[0], start[1], start[2], start[3]]);
    Ok(excess <= FRAME + length as usize || tail.starts_with(&start))
}
