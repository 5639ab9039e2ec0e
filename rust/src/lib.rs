//! Writes the logs that cutcheck checks, as column logs. Needs 64-bit Linux or macOS.
//!
//! ```
//! # fn main() -> std::io::Result<()> {
//! # let run = std::env::temp_dir().join(format!("cutcheck-{}", std::process::id()));
//! let mut a = cutcheck::Log::open(&run, "a", |e| e.set("token", true))?;
//! let mut b = cutcheck::Log::open(&run, "b", |e| e.set("token", false))?;
//! let mut id = String::new(); // carry it in the real message
//! a.event(|e| e.set("token", false).send("b", &mut id))?;
//! b.event(|e| e.receive(&id).set("token", true))?;
//! a.close()?;
//! b.close()?;
//! cutcheck::seal(&run)?;
//! # std::fs::remove_dir_all(run)
//! # }
//! ```

#[cfg(not(all(unix, target_pointer_width = "64")))]
compile_error!("a log's lock needs a 64-bit Unix");

mod checksum;
mod encoder;
mod event;
mod lock;
mod log;
mod manifest;
mod marks;
mod open_block;
mod seal;
mod tape;
mod taped_log;
mod value;

pub use event::Event;
pub use log::Log;
pub use seal::seal;
pub use value::Value;

fn refusal(message: String) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, message)
}

fn with_ending(path: &std::path::Path, ending: &str) -> std::path::PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(ending);
    name.into()
}
