//! Drives the Rust library. See conformance/README.md.

use std::io::{self, Write};

use cutcheck::{Event, Log, Value};

extern "C" {
    fn fork() -> i32;
    fn waitpid(child: i32, status: *mut i32, options: i32) -> i32;
}

/// A word, and the text that it stands for if it is one.
struct Word(String, String);

impl Word {
    fn new(word: &str) -> Word {
        let hex = word.strip_prefix('s').unwrap_or("");
        let bytes =
            (0..hex.len() / 2).filter_map(|i| u8::from_str_radix(&hex[2 * i..][..2], 16).ok());
        Word(
            word.to_owned(),
            String::from_utf8_lossy(&bytes.collect::<Vec<_>>()).into(),
        )
    }

    fn number(&self) -> i64 {
        self.0.trim_start_matches('i').parse().expect("a number")
    }

    fn value(&self) -> Value<'_> {
        match &self.0[..1] {
            "i" => self.number().into(),
            "b" => (self.0 == "b1").into(),
            _ => (&self.1).into(),
        }
    }
}

fn describe<'a>(event: &'a mut Event, parts: &[Vec<Word>]) -> &'a mut Event {
    parts.iter().fold(event, |e, part| {
        let first = &part[1].1;
        match part[0].0.as_str() {
            "at" => e.at(part[1].number()),
            "label" => e.label(first),
            "set" => e.set(first, part[2].value()),
            "put" => e.put(first, part[2].value(), part[3].value()),
            "remove" => e.remove(first, part[2].value()),
            "declare" => e.declare(first),
            "clear" => e.clear(first),
            "field" => e.field(first, part[2].value()),
            "recv" => e.receive(first),
            "again" => e.receive_again(first),
            _ if first.is_empty() => e.send(&part[2].1, &mut String::new()),
            _ => e.send_as(first, &part[2].1),
        }
    })
}

fn spin(log: &mut Log, first: i64) -> io::Result<()> {
    (first..).try_for_each(|n| {
        let letters = if n % 4000 == 1 { 300_000 } else { n % 50 };
        log.event(|e| e.label(&"l".repeat(letters as usize)).set("x", n))?;
        print!(".");
        io::stdout().flush()
    })
}

fn main() -> io::Result<()> {
    let folder = std::env::args().nth(1).expect("a folder");
    let mut log: Option<Log> = None;
    let mut parts = Vec::new();
    for line in io::stdin().lines() {
        let words: Vec<_> = line?.split(' ').map(Word::new).collect();
        let result = match words[0].0.as_str() {
            "open" => {
                Log::open(&folder, &words[1].1, |e| describe(e, &parts)).map(|new| log = Some(new))
            }
            "resume" => Log::resume(&folder, &words[1].1, |e| describe(e, &parts))
                .map(|new| log = Some(new)),
            "event" => log.as_mut().expect("a log").event(|e| describe(e, &parts)),
            "close" => log.take().expect("a log").close(),
            "ping" => Ok(()),
            // SAFETY: this program has one thread, and no status is asked for.
            "fork" => unsafe {
                let child = fork();
                if child != 0 {
                    waitpid(child, std::ptr::null_mut(), 0);
                }
                Ok(())
            },
            "exit" => break,
            "seal" => cutcheck::seal(&folder),
            "spin" => spin(log.as_mut().expect("a log"), words[1].number()),
            _ => {
                parts.push(words);
                continue;
            }
        };
        parts.clear();
        match result {
            Ok(()) => println!("ok"),
            Err(error) => println!("error {error}"),
        }
    }
    Ok(())
}
