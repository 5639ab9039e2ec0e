//! Writes the strings and columns of a block. docs/column-logs.md has the bytes.

use std::collections::HashMap;

use crate::open_block::*;

/// Which events of an `OpenBlock` are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    NoEvent,
    EndedEvents,
    LastEvent,
    InitialState,
}

/// Buffers that are used again for each block.
#[derive(Default)]
pub struct Encoder {
    columns: Vec<u8>,
    lane: Vec<i64>,
    strings: Vec<u8>,
    lengths: Vec<i64>,
    /// By 1 plus the index of a prefix.
    counters: Vec<i64>,
    forms: Vec<i64>,
}

/// None for a single event, whose strings may as well repeat.
type Indexes<'a> = Option<HashMap<&'a str, i64>>;

const ANY_FORM: u8 = 0xFF;

impl Encoder {
    pub fn append(&mut self, body: &mut Vec<u8>, block: &OpenBlock, part: Part) {
        let mut indexes = (part == Part::EndedEvents).then(HashMap::new);
        let columns = match part {
            Part::NoEvent => &[][..],
            Part::EndedEvents => &block.used,
            _ => &block.touched,
        };
        for column in columns.iter().map(|&index| &block.columns[index]) {
            let (ended, last) = column.entries.split_at(column.earlier);
            let (entries, left_out) = match part {
                Part::EndedEvents => (ended, 0),
                Part::InitialState => (last, 1),
                _ if column.kind == FIELD => (last, block.columns[usize::from(SEND)].earlier),
                _ => (last, block.events),
            };
            self.column(block, column, entries, left_out, &mut indexes);
        }
        varint(body, self.lengths.len() as u64);
        plain(body, &mut self.lengths);
        body.append(&mut self.strings);
        varint(body, columns.len() as u64);
        body.append(&mut self.columns);
    }

    fn column<'a>(
        &mut self,
        block: &'a OpenBlock,
        column: &'a Column,
        entries: &[Entry],
        left_out: usize,
        indexes: &mut Indexes<'a>,
    ) {
        let is_untyped =
            column.kind == MAP && entries.iter().all(|it| it.form & !STRING_KEY != PUT);
        let value_type = if is_untyped {
            UNTYPED
        } else {
            column.value_type
        };
        self.columns.extend([column.kind, value_type]);
        if column.kind >= FIELD {
            let name = self.index(&column.name, indexes);
            varint(&mut self.columns, name as u64);
        }
        varint(&mut self.columns, entries.len() as u64);
        let mut previous = left_out;
        self.lane.extend(
            entries
                .iter()
                .map(|it| (it.owner - std::mem::replace(&mut previous, it.owner)) as i64),
        );
        plain(&mut self.columns, &mut self.lane);

        let having = |forms: u8| entries.iter().filter(move |it| (forms >> it.form) & 1 == 1);
        let values = |forms: u8| having(forms).map(|it| &it.value);
        match column.kind {
            LABEL => self.scalars(block, STRING, values(ANY_FORM), indexes),
            SEND => {
                self.ids(block, entries, indexes);
                self.scalars(block, STRING, values(ANY_FORM), indexes);
            }
            RECEIVE | RECEIVE_AGAIN => self.ids(block, entries, indexes),
            MAP => {
                self.lane
                    .extend(entries.iter().map(|it| i64::from(it.form)));
                plain(&mut self.columns, &mut self.lane);
                self.scalars(block, INTEGER, having(0b0011).map(|it| &it.key), indexes);
                self.scalars(block, STRING, having(0b1100).map(|it| &it.key), indexes);
                self.scalars(block, value_type, values(0b0101), indexes);
            }
            _ => self.scalars(block, value_type, values(ANY_FORM), indexes),
        }
    }

    fn scalars<'a, 'b>(
        &mut self,
        block: &'a OpenBlock,
        value_type: u8,
        scalars: impl Iterator<Item = &'b Scalar>,
        indexes: &mut Indexes<'a>,
    ) {
        for scalar in scalars {
            let number = match value_type {
                STRING => self.index(block.text_of(scalar), indexes),
                _ => scalar.number,
            };
            self.lane.push(number);
        }
        match value_type {
            INTEGER => delta(&mut self.columns, &mut self.lane),
            _ => plain(&mut self.columns, &mut self.lane),
        }
    }

    fn ids<'a>(&mut self, block: &'a OpenBlock, entries: &[Entry], indexes: &mut Indexes<'a>) {
        for entry in entries {
            let form = match entry.form {
                SPLIT_ID => 1 + self.index(block.text_of(&entry.key), indexes),
                _ => 0,
            };
            self.lane.push(form);
        }
        self.forms.clone_from(&self.lane);
        plain(&mut self.columns, &mut self.lane);
        self.counters.clear();
        self.counters.resize(1 + self.lengths.len(), 0);
        for (entry, &form) in entries
            .iter()
            .zip(&self.forms)
            .filter(|(_, &form)| form > 0)
        {
            let previous = std::mem::replace(&mut self.counters[form as usize], entry.key.number);
            self.lane.push(zigzag(entry.key.number - previous));
        }
        plain(&mut self.columns, &mut self.lane);
        let whole = entries
            .iter()
            .filter(|it| it.form != SPLIT_ID)
            .map(|it| block.text_of(&it.key));
        self.lane.extend(whole.clone().map(|id| id.len() as i64));
        plain(&mut self.columns, &mut self.lane);
        whole.for_each(|id| self.columns.extend_from_slice(id.as_bytes()));
    }

    fn index<'a>(&mut self, text: &'a str, indexes: &mut Indexes<'a>) -> i64 {
        let next = self.lengths.len() as i64;
        let index = indexes
            .as_mut()
            .map_or(next, |known| *known.entry(text).or_insert(next));
        if index == next {
            self.strings.extend_from_slice(text.as_bytes());
            self.lengths.push(text.len() as i64);
        }
        index
    }
}

pub fn varint(out: &mut Vec<u8>, mut number: u64) {
    while number > 127 {
        out.push(number as u8 | 128);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Writes the lane, and empties it.
fn plain(out: &mut Vec<u8>, lane: &mut Vec<i64>) {
    if let Some(&least) = lane.iter().min() {
        lane.iter_mut().for_each(|value| *value -= least);
        planes(out, least, lane);
    }
}

/// Writes the lane, and empties it.
fn delta(out: &mut Vec<u8>, lane: &mut Vec<i64>) {
    if let Some(&start) = lane.first() {
        let mut previous = start;
        for value in lane.iter_mut() {
            *value = zigzag(value.wrapping_sub(std::mem::replace(&mut previous, *value)));
        }
        planes(out, start, lane);
    }
}

fn planes(out: &mut Vec<u8>, start: i64, offsets: &mut Vec<i64>) {
    let width = 8 - offsets
        .iter()
        .fold(0, |all, offset| all | offset)
        .leading_zeros()
        / 8;
    varint(out, zigzag(start) as u64);
    out.push(width as u8);
    for plane in 0..width {
        out.extend(offsets.iter().map(|offset| (offset >> (8 * plane)) as u8));
    }
    offsets.clear();
}

fn zigzag(value: i64) -> i64 {
    (value << 1) ^ (value >> 63)
}
