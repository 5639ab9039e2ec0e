use std::fmt::Write;

use crate::open_block::*;
use crate::Value;

/// Takes the description of one event, or of the initial state. If a variable or key is given
/// twice, the later value counts.
pub struct Event {
    pub(crate) block: OpenBlock,
    pub(crate) id_prefix: String,
    pub(crate) messages: u64,
    pub(crate) is_init: bool,
    pub(crate) has_time: bool,
    pub(crate) refusal: Option<String>,
}

impl Event {
    /// Gives the event its `ts`, in place of the time of day in milliseconds.
    pub fn at(&mut self, time: i64) -> &mut Self {
        self.has_time = true;
        if self.is_init {
            return self;
        }
        self.add(TIME, "", INTEGER, valued(number(time)))
    }

    /// Gives the event a label, which witnesses show and queries can read.
    pub fn label(&mut self, label: &str) -> &mut Self {
        let label = self.block.keep(label);
        self.add(LABEL, "", INTEGER, valued(label))
    }

    /// Gives a variable a value.
    pub fn set<'a>(&mut self, variable: &str, value: impl Into<Value<'a>>) -> &mut Self {
        let (value_type, value) = self.scalar(variable, value.into());
        self.add(VARIABLE, variable, value_type, valued(value))
    }

    /// Gives a value to one key of a map.
    pub fn put<'a, 'b>(
        &mut self,
        map: &str,
        key: impl Into<Value<'a>>,
        value: impl Into<Value<'b>>,
    ) -> &mut Self {
        let (value_type, value) = self.scalar(map, value.into());
        let entry = Entry {
            value,
            ..self.keyed(PUT, key.into())
        };
        self.add(MAP, map, value_type, entry)
    }

    /// Removes one key of a map.
    pub fn remove<'a>(&mut self, map: &str, key: impl Into<Value<'a>>) -> &mut Self {
        let entry = self.keyed(REMOVE, key.into());
        self.add(MAP, map, UNTYPED, entry)
    }

    /// Empties a map. The same event can't then put or remove a key of it.
    pub fn clear(&mut self, map: &str) -> &mut Self {
        self.add(
            MAP,
            map,
            UNTYPED,
            Entry {
                form: CLEAR,
                ..Entry::default()
            },
        )
    }

    /// Says that a variable is a map, and changes none of its keys.
    pub fn declare(&mut self, map: &str) -> &mut Self {
        self.add(
            MAP,
            map,
            UNTYPED,
            Entry {
                form: DECLARE,
                ..Entry::default()
            },
        )
    }

    /// Logs a message that is about to be sent, and replaces `id` with the id that it must carry.
    pub fn send(&mut self, to: &str, id: &mut String) -> &mut Self {
        self.messages += 1;
        id.clone_from(&self.id_prefix);
        write!(id, "{}", self.messages).expect("a string takes any text");
        self.send_as(id, to)
    }

    /// As `send`, for a protocol that has ids which are unique in the run.
    pub fn send_as(&mut self, id: &str, to: &str) -> &mut Self {
        let entry = Entry {
            value: self.block.keep(to),
            ..self.id(id)
        };
        self.add(SEND, "", INTEGER, entry)
    }

    /// Gives the latest message of this event a field, which queries can read.
    pub fn field<'a>(&mut self, name: &str, value: impl Into<Value<'a>>) -> &mut Self {
        let (value_type, value) = self.scalar(name, value.into());
        self.add(FIELD, name, value_type, valued(value))
    }

    /// Logs that a message has arrived for the first time.
    pub fn receive(&mut self, id: &str) -> &mut Self {
        let entry = self.id(id);
        self.add(RECEIVE, "", INTEGER, entry)
    }

    /// Logs a duplicate of a message that an earlier event has received.
    pub fn receive_again(&mut self, id: &str) -> &mut Self {
        let entry = self.id(id);
        self.add(RECEIVE_AGAIN, "", INTEGER, entry)
    }

    fn add(&mut self, kind: u8, name: &str, value_type: u8, entry: Entry) -> &mut Self {
        if self.is_init && kind < VARIABLE {
            self.refuse("the initial state has only variables".into());
        } else if let Err(why) = self.block.add(kind, name, value_type, entry) {
            self.refuse(why);
        }
        self
    }

    fn refuse(&mut self, why: String) {
        self.refusal.get_or_insert(why);
    }

    fn scalar(&mut self, name: &str, value: Value) -> (u8, Scalar) {
        match value {
            Value::Integer(integer) => {
                if i64::try_from(integer).is_err() {
                    self.refuse(format!(
                        "{name} is {integer}; a log holds only 64-bit signed integers"
                    ));
                }
                (INTEGER, number(integer as i64))
            }
            Value::Boolean(flag) => (BOOLEAN, number(flag.into())),
            Value::Text(text) => (STRING, self.block.keep(text)),
        }
    }

    /// Has one form for each text, so that 7 and "7" are seen to be the same key.
    fn keyed(&mut self, operation: u8, key: Value) -> Entry {
        let (key, form) = match key {
            Value::Integer(small @ 0..=999_999_999_999_999_999) => (number(small as i64), 0),
            Value::Integer(other) => (self.block.keep(&other.to_string()), STRING_KEY),
            Value::Boolean(flag) => (self.block.keep(&flag.to_string()), STRING_KEY),
            Value::Text(text) => match plain_number(text) {
                Some(small) => (number(small), 0),
                None => (self.block.keep(text), STRING_KEY),
            },
        };
        Entry {
            key,
            form: operation + form,
            ..Entry::default()
        }
    }

    fn id(&mut self, id: &str) -> Entry {
        if id.is_empty() {
            self.refuse("a message has no id".into());
        }
        let prefix = id.trim_end_matches(|c: char| c.is_ascii_digit());
        // A UUID or a hash would give a prefix that is used once.
        let looks_random = id.len() >= 16 && id.bytes().all(|b| b == b'-' || b.is_ascii_hexdigit());
        let (key, form) = match plain_number(&id[prefix.len()..]) {
            Some(number) if !looks_random => (
                Scalar {
                    number,
                    ..self.block.keep(prefix)
                },
                SPLIT_ID,
            ),
            _ => (self.block.keep(id), 0),
        };
        Entry {
            key,
            form,
            ..Entry::default()
        }
    }
}

fn number(number: i64) -> Scalar {
    Scalar {
        number,
        ..Scalar::default()
    }
}

fn valued(value: Scalar) -> Entry {
    Entry {
        value,
        ..Entry::default()
    }
}

/// Reads from 1 to 18 digits, with no leading zero.
fn plain_number(digits: &str) -> Option<i64> {
    let is_plain =
        digits == "0" || (digits.len() <= 18 && digits.starts_with(|c| matches!(c, '1'..='9')));
    is_plain.then(|| digits.parse().ok()).flatten()
}
