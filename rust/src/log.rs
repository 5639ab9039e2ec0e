use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use crate::marks::{self, LACKS_AN_EVENT};
use crate::open_block::OpenBlock;
use crate::taped_log::TapedLog;
use crate::{refusal, with_ending, Event};

/// The log of one process. Killing the process loses no event whose call has returned. After an
/// error or a panic in a call it takes no more, and its run is rejected. Threads share it in a `Mutex`,
/// and after a fork one process at a time may write.
pub struct Log {
    /// The file's path, without its ending.
    stem: PathBuf,
    name: String,
    file: TapedLog,
    event: Event,
    is_open: bool,
}

/// Marks a log as lacking an event, unless it is told in time that the event was written.
struct Unwritten<'a>(&'a Path);

impl Drop for Unwritten<'_> {
    fn drop(&mut self) {
        marks::mark_incomplete(&with_ending(self.0, ".cut"));
    }
}

impl Log {
    /// Starts a new log in the folder of a run. The closure gives the variables their first values.
    pub fn open(
        folder: impl AsRef<Path>,
        name: &str,
        initial: impl FnOnce(&mut Event) -> &mut Event,
    ) -> io::Result<Log> {
        Log::start(folder.as_ref(), name, false, initial)
    }

    /// As `open`, for a process that may have been killed. If its log exists, that goes on with an
    /// event labelled `restart`, which the closure describes. What that leaves out keeps its value.
    pub fn resume(
        folder: impl AsRef<Path>,
        name: &str,
        state: impl FnOnce(&mut Event) -> &mut Event,
    ) -> io::Result<Log> {
        Log::start(folder.as_ref(), name, true, state)
    }

    fn start(
        folder: &Path,
        name: &str,
        may_exist: bool,
        state: impl FnOnce(&mut Event) -> &mut Event,
    ) -> io::Result<Log> {
        let (stem, file) = open_file(folder, name, may_exist).map_err(|why| {
            // The caller may go on without the log.
            let shown = if is_process_name(name) {
                name
            } else {
                "a misnamed log"
            };
            marks::mark_unstarted(
                &folder
                    .canonicalize()
                    .unwrap_or_else(|_| folder.into())
                    .join(shown),
            );
            io::Error::new(
                why.kind(),
                format!("{}.cut: {why}", folder.join(name).display()),
            )
        })?;
        marks::unmark_unstarted(&stem);
        let is_init = file.in_file.size == 0;
        let id_prefix = if is_init {
            format!("{name}#")
        } else {
            format!("{name}#{}.", file.in_file.events + 1)
        };
        let mut block = OpenBlock::new();
        block.is_of_a_new_log = is_init;
        let event = Event {
            block,
            id_prefix,
            messages: 0,
            is_init,
            has_time: false,
            refusal: None,
        };
        let mut log = Log {
            stem,
            name: name.into(),
            file,
            event,
            is_open: true,
        };
        log.event(|e| state(if is_init { e } else { e.label("restart") }))?;
        log.event.is_init = false;
        Ok(log)
    }

    /// Logs one event, all of which happens at once. Log a send before sending.
    pub fn event(&mut self, describe: impl FnOnce(&mut Event) -> &mut Event) -> io::Result<()> {
        self.require_complete()?;
        self.is_open = false;
        let unwritten = Unwritten(&self.stem);
        self.event.has_time = false;
        let written = self.file.catch_up().and_then(|was_behind| {
            if was_behind {
                self.event.block.clear();
                self.event.block.is_of_a_new_log = false;
                self.event.id_prefix = format!("{}#{}.", self.name, self.file.in_file.events + 1);
                self.event.messages = 0;
            }
            describe(&mut self.event);
            write(&mut self.event, &mut self.file)
        });
        if written.is_ok() {
            std::mem::forget(unwritten);
        } else {
            drop(unwritten);
            self.spoil_unless_marked();
        }
        written.map_err(|why| {
            io::Error::new(
                why.kind(),
                format!("{}.cut lacks an event: {why}", self.stem.display()),
            )
        })?;
        self.is_open = true;
        Ok(())
    }

    /// Ends the log. One that is just dropped keeps its events, but has no `end`.
    pub fn close(mut self) -> io::Result<()> {
        self.require_complete()?;
        self.is_open = false;
        if self.file.is_lost() {
            drop(Unwritten(&self.stem));
            self.spoil_unless_marked();
            return self.require_complete();
        }
        self.file.end(&mut self.event.block)
    }

    fn spoil_unless_marked(&mut self) {
        if !marks::exists(&with_ending(&self.stem, LACKS_AN_EVENT)) {
            self.file.spoil();
        }
    }

    fn require_complete(&self) -> io::Result<()> {
        if self.is_open {
            return Ok(());
        }
        Err(refusal(format!(
            "{}.cut lacks an event",
            self.stem.display()
        )))
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        if self.is_open {
            // If this fails, the tape still has the events.
            let _ = self.file.flush(&self.event.block);
        }
    }
}

fn write(event: &mut Event, file: &mut TapedLog) -> io::Result<()> {
    if !event.has_time {
        event.at(SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .map_or(0, |time| time.as_millis() as i64));
    }
    event
        .refusal
        .take()
        .map_or_else(|| event.block.merge_patches(event.is_init), Err)
        .map_err(refusal)?;
    if event.is_init {
        file.end_init(&mut event.block)
    } else {
        file.end_event(&mut event.block)
    }
}

fn open_file(folder: &Path, name: &str, may_exist: bool) -> io::Result<(PathBuf, TapedLog)> {
    fs::create_dir_all(folder)?;
    let stem = folder.canonicalize()?.join(name);
    if !is_process_name(name) {
        return Err(refusal(
            "a process name must match [A-Za-z0-9][A-Za-z0-9_.:@-]{0,127}".into(),
        ));
    }
    if marks::exists(&with_ending(&stem, LACKS_AN_EVENT)) {
        return Err(refusal("it lacks an event".into()));
    }
    let file = TapedLog::open(with_ending(&stem, ".cut"), may_exist)?;
    Ok((stem, file))
}

fn is_process_name(name: &str) -> bool {
    name.len() <= 128
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name
            .chars()
            .all(|c| c.is_ascii_alphanumeric() || "_.:@-".contains(c))
}
