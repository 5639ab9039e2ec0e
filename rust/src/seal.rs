use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::checksum::crc32;
use crate::encoder::Part;
use crate::lock::locked;
use crate::marks::{LACKS_AN_EVENT, UNSTARTED};
use crate::open_block::OpenBlock;
use crate::taped_log::{Blocks, Position, FRAME, HEADER, OPEN};
use crate::{manifest, refusal, tape};

/// Records how long each log is, so that cutcheck notices if one is later lost or cut short. Call it
/// once all processes have ended, killed ones included. It fails if a log lacks an event, or is
/// JSON, which the Java and Python libraries can seal. A manifest that is there forgets nothing.
pub fn seal(folder: impl AsRef<Path>) -> io::Result<()> {
    let folder = folder.as_ref();
    let mut lengths = BTreeMap::new();
    for file in fs::read_dir(folder)? {
        let file = file?;
        let name = file.file_name().to_string_lossy().into_owned();
        if name.ends_with(LACKS_AN_EVENT) || name.ends_with(UNSTARTED) {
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
        let log = folder.join(format!("{process}.cut"));
        *events = locked(&log, |file, size| seal_log(&log, file, size))?
            .at
            .events;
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

/// Moves the events of a locked log's tape, if it has one, into the file.
pub fn seal_log(path: &Path, mut file: &File, size: u64) -> io::Result<Walk> {
    let damaged = || {
        refusal(format!(
            "{} is damaged or cut short, or its tape is damaged or missing, or is left over from an earlier copy and must be removed",
            path.display()
        ))
    };
    let bytes = tape::take(path)?;
    let mut content = tape::Content::default();
    let (of_file, tail) = if bytes.is_empty() {
        (size, &[][..])
    } else {
        content = tape::Content::of(&bytes, size).ok_or_else(damaged)?;
        content.join(file, size)?.ok_or_else(damaged)?
    };
    file.rewind()?;
    let whole = BufReader::new(file.take(of_file).chain(tail));
    let mut walk = walk(whole, of_file + tail.len() as u64)
        .filter(|walk| walk.at.events >= content.events)
        .ok_or_else(damaged)?;
    if of_file < size {
        file.set_len(of_file)?;
    }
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
        let events = tape::events_after(&body).filter(|_| checksum.to_le_bytes() == stated)?;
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
