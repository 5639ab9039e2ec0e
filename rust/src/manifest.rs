//! A run's manifest.json. It is replaced in one step, and forgets nothing that it has said.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io, process};

use crate::refusal;

pub fn write(folder: &Path, lengths: BTreeMap<String, u64>) -> io::Result<()> {
    let path = folder.join("manifest.json");
    let old = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => "{}".into(),
        text => text?,
    };
    let text = merged(&old, lengths).ok_or_else(|| {
        refusal(format!(
            "{} is no manifest; mend or remove it",
            path.display()
        ))
    })?;
    let now = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default();
    let draft = folder.join(format!(".{}-{}.tmp", process::id(), now.as_nanos()));
    let written = fs::write(&draft, text).and_then(|_| fs::rename(&draft, path));
    let _ = fs::remove_file(draft);
    written
}

fn merged(old: &str, mut lengths: BTreeMap<String, u64>) -> Option<String> {
    let mut text = String::from("{");
    for (key, value) in members(old)? {
        if key != "processes" {
            text += &format!("\"{key}\":{value},");
            continue;
        }
        for (process, events) in members(value)? {
            let length = lengths.entry(process.to_owned()).or_default();
            *length = events.parse::<u64>().ok()?.max(*length);
        }
    }
    let processes: Vec<_> = lengths
        .iter()
        .map(|(name, events)| format!("\"{name}\":{events}"))
        .collect();
    Some(format!(
        "{text}\"processes\":{{{}}}}}\n",
        processes.join(",")
    ))
}

/// Splits a JSON object into its keys and values, as they are spelled. Cutcheck judges the rest.
fn members(object: &str) -> Option<Vec<(&str, &str)>> {
    let inside = object.trim().strip_prefix('{')?.strip_suffix('}')?;
    let (mut depth, mut in_string, mut escaped) = (0, false, false);
    let is_between_members = |c| {
        in_string ^= c == '"' && !escaped;
        escaped = c == '\\' && !escaped;
        depth +=
            i32::from(!in_string && "{[".contains(c)) - i32::from(!in_string && "}]".contains(c));
        c == ',' && depth == 0 && !in_string
    };
    inside
        .split(is_between_members)
        .filter(|member| !member.trim().is_empty())
        .map(|member| {
            let (key, rest) = member.trim().strip_prefix('"')?.split_once('"')?;
            Some((key, rest.trim_start().strip_prefix(':')?.trim()))
        })
        .collect()
}
