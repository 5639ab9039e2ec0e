//! The events that are not in the file yet, and the one that is being described.

use std::collections::{BTreeMap, HashMap};

// The numbers of docs/column-logs.md.
pub const TIME: u8 = 0;
pub const LABEL: u8 = 2;
pub const SEND: u8 = 4;
pub const RECEIVE: u8 = 5;
pub const RECEIVE_AGAIN: u8 = 6;
pub const FIELD: u8 = 7;
pub const VARIABLE: u8 = 8;
pub const MAP: u8 = 9;

pub const INTEGER: u8 = 0;
pub const BOOLEAN: u8 = 1;
pub const STRING: u8 = 2;
pub const UNTYPED: u8 = 3;

pub const PUT: u8 = 0;
pub const REMOVE: u8 = 1;
/// Is added to either.
pub const STRING_KEY: u8 = 2;
pub const CLEAR: u8 = 4;
pub const DECLARE: u8 = 5;

pub const SPLIT_ID: u8 = 1;

/// A number, and a range of the block's text.
#[derive(Clone, Copy, Default)]
pub struct Scalar {
    pub number: i64,
    pub start: usize,
    pub end: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Entry {
    /// Or a message's destination.
    pub value: Scalar,
    /// Or an id: whole, or its prefix and counter.
    pub key: Scalar,
    pub owner: usize,
    /// A map's operation, or `SPLIT_ID`.
    pub form: u8,
}

#[derive(Default)]
pub struct Column {
    pub kind: u8,
    pub value_type: u8,
    pub name: String,
    pub entries: Vec<Entry>,
    /// How many of them belong to events that have ended.
    pub earlier: usize,
}

#[derive(Default)]
pub struct OpenBlock {
    /// Whether every event of the log has passed through this block.
    pub is_of_a_new_log: bool,
    /// Those without a name are at the number of their kind.
    pub columns: Vec<Column>,
    fields: BTreeMap<String, usize>,
    variables: BTreeMap<String, usize>,
    /// The columns of the ended events, and of the one being described, by kind.
    pub used: Vec<usize>,
    pub touched: Vec<usize>,
    pub text: String,
    /// How many have ended.
    pub events: usize,
}

impl OpenBlock {
    pub fn new() -> Self {
        let columns = (0..FIELD)
            .map(|kind| Column {
                kind,
                ..Column::default()
            })
            .collect();
        OpenBlock {
            columns,
            ..OpenBlock::default()
        }
    }

    pub fn keep(&mut self, text: &str) -> Scalar {
        let start = self.text.len();
        self.text.push_str(text);
        Scalar {
            number: 0,
            start,
            end: self.text.len(),
        }
    }

    pub fn text_of(&self, scalar: &Scalar) -> &str {
        &self.text[scalar.start..scalar.end]
    }

    pub fn add(
        &mut self,
        kind: u8,
        name: &str,
        value_type: u8,
        mut entry: Entry,
    ) -> Result<(), String> {
        let sends = &self.columns[usize::from(SEND)];
        if kind == FIELD && sends.entries.len() == sends.earlier {
            return Err(format!("the field {name} comes before any message"));
        }
        entry.owner = if kind == FIELD {
            sends.entries.len()
        } else {
            self.events + 1
        };
        let index = self.column(kind, name, value_type);
        if self.columns[index].entries.len() == self.columns[index].earlier {
            insert_by_kind(&mut self.touched, index, &self.columns);
        }
        let column = &mut self.columns[index];
        if column.value_type == UNTYPED {
            column.value_type = value_type;
        }
        if column.kind != kind || (column.value_type != value_type && value_type != UNTYPED) {
            return Err(format!("{name} had another type"));
        }
        let may_repeat = matches!(kind, SEND | RECEIVE | RECEIVE_AGAIN | MAP);
        match column.entries.last_mut() {
            Some(last) if !may_repeat && last.owner == entry.owner => *last = entry,
            _ => column.entries.push(entry),
        }
        Ok(())
    }

    fn column(&mut self, kind: u8, name: &str, value_type: u8) -> usize {
        if kind < FIELD {
            return usize::from(kind);
        }
        let named = if kind == FIELD {
            &mut self.fields
        } else {
            &mut self.variables
        };
        if let Some(&index) = named.get(name) {
            return index;
        }
        named.insert(name.to_owned(), self.columns.len());
        self.columns.push(Column {
            kind,
            value_type,
            name: name.to_owned(),
            ..Column::default()
        });
        self.columns.len() - 1
    }

    /// Leaves the event that is being described with one entry for each key of a map.
    pub fn merge_patches(&mut self, is_init: bool) -> Result<(), String> {
        for &index in &self.touched {
            let column = &mut self.columns[index];
            if column.kind != MAP || column.entries.len() == column.earlier + 1 {
                continue;
            }
            let given = column.entries.split_off(column.earlier);
            let mut merged = vec![given[0]];
            let mut places = HashMap::new();
            for entry in given {
                if entry.form == CLEAR {
                    merged = vec![entry];
                } else if entry.form != DECLARE {
                    if merged[0].form == CLEAR {
                        return Err(format!(
                            "one event empties {} and then changes a key of it",
                            column.name
                        ));
                    }
                    let key = &self.text[entry.key.start..entry.key.end];
                    let next = places.len();
                    let place = *places
                        .entry((entry.form & STRING_KEY, entry.key.number, key))
                        .or_insert(next);
                    merged.resize(places.len(), entry);
                    merged[place] = entry;
                }
            }
            column.entries.append(&mut merged);
        }
        // To empty a map that has no key only names it, which a run needs that never gives it one.
        for &index in &self.touched {
            let column = &mut self.columns[index];
            let is_empty = is_init || self.is_of_a_new_log && column.value_type == UNTYPED;
            if column.kind == MAP && is_empty && column.entries[column.earlier].form == CLEAR {
                column.entries[column.earlier].form = DECLARE;
            }
        }
        Ok(())
    }

    pub fn end_event(&mut self) {
        for index in self.touched.drain(..) {
            if self.columns[index].earlier == 0 {
                insert_by_kind(&mut self.used, index, &self.columns);
            }
            self.columns[index].earlier = self.columns[index].entries.len();
        }
        self.events += 1;
    }

    /// Drops every event. Columns keep their types.
    pub fn clear(&mut self) {
        for index in self.used.drain(..).chain(self.touched.drain(..)) {
            self.columns[index].entries.clear();
            self.columns[index].earlier = 0;
        }
        self.text.clear();
        self.events = 0;
    }
}

fn insert_by_kind(indexes: &mut Vec<usize>, index: usize, columns: &[Column]) {
    let place = indexes.partition_point(|&other| columns[other].kind <= columns[index].kind);
    indexes.insert(place, index);
}
