//! Prints the nanoseconds that the events of bench/LogCost.java take.

use std::time::Instant;
use std::{env, fs, io, process};

use cutcheck::{Event, Log};

const EVENTS: u32 = 2_000_000;

fn time(mut describe: impl FnMut(&mut Event, u32) -> &mut Event) -> io::Result<u128> {
    let folder = env::temp_dir().join(format!("log-cost-{}", process::id()));
    let mut log = Log::open(&folder, "a", |e| e)?;
    let start = Instant::now();
    (0..EVENTS).try_for_each(|n| log.event(|e| describe(e, n)))?;
    let each = (start.elapsed() / EVENTS).as_nanos();
    log.close()?;
    fs::remove_dir_all(folder)?;
    Ok(each)
}

fn main() -> io::Result<()> {
    let mut id = String::new();
    let set = time(|e, n| e.set("n", n))?;
    let put = time(|e, n| e.put("m", n % 999, n))?;
    let relay = time(|e, n| {
        e.receive(&format!("peer#{n}")).set("term", n);
        e.send("peer", &mut id)
            .field("kind", "append")
            .field("term", n)
    })?;
    println!("ns an event: set {set}, map key {put}, receive+set+send {relay}");
    Ok(())
}
