//! Reads typed values out of TOML, remembering where each was written.

use std::time::Duration;

use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::scenario::Range;

/// Keeps sums of times far from overflow, in nanoseconds.
const LONGEST: Duration = Duration::from_secs(10_000 * 3600);

pub(super) type Value<'a> = Spanned<DeValue<'a>>;
pub(super) type Parsed<T> = Result<T, Mistake>;

/// What is wrong, and at which byte of the file.
pub(super) struct Mistake {
    pub offset: usize,
    pub cause: String,
}

pub(super) fn mistake<T>(at: &Spanned<T>, cause: impl Into<String>) -> Mistake {
    Mistake {
        offset: at.span().start,
        cause: cause.into(),
    }
}

/// One table of the file.
pub(super) struct Table<'a> {
    /// How messages refer to it.
    title: String,
    offset: usize,
    entries: &'a DeTable<'a>,
}

impl<'a> Table<'a> {
    pub fn root(entries: &'a DeTable<'a>) -> Self {
        Self {
            title: "the top level".into(),
            offset: 0,
            entries,
        }
    }

    pub fn new(title: impl Into<String>, value: &'a Value<'a>) -> Parsed<Self> {
        let entries = value
            .get_ref()
            .as_table()
            .ok_or_else(|| expected("a table", value))?;
        Ok(Self {
            title: title.into(),
            offset: value.span().start,
            entries,
        })
    }

    pub fn titled(self, title: String) -> Self {
        Self { title, ..self }
    }

    /// Refuses other keys. Call it first, so that a misspelt key is not reported as a missing one.
    pub fn allow(&self, keys: &[&[&str]]) -> Parsed<()> {
        let keys = keys.concat();
        match self
            .in_file_order()
            .into_iter()
            .find(|(key, _)| !keys.contains(key))
        {
            None => Ok(()),
            Some((key, value)) => Err(mistake(
                value,
                format!(
                    "{} takes no key `{key}`; it takes {}",
                    self.title,
                    listed(&keys)
                ),
            )),
        }
    }

    pub fn in_file_order(&self) -> Vec<(&'a str, &'a Value<'a>)> {
        let mut entries: Vec<_> = self
            .entries
            .iter()
            .map(|(key, value)| (key.get_ref().as_ref(), value))
            .collect();
        entries.sort_by_key(|(_, value)| value.span().start);
        entries
    }

    pub fn raw(&self, key: &str) -> Option<&'a Value<'a>> {
        self.entries.get(key)
    }

    pub fn required_raw(&self, key: &str) -> Parsed<&'a Value<'a>> {
        self.raw(key)
            .ok_or_else(|| self.mistake(key, format!("{} needs `{key}`", self.title)))
    }

    pub fn optional<T>(
        &self,
        key: &str,
        read: impl FnOnce(&'a Value<'a>) -> Parsed<T>,
    ) -> Parsed<Option<T>> {
        self.raw(key).map(|_| self.required(key, read)).transpose()
    }

    pub fn required<T>(
        &self,
        key: &str,
        read: impl FnOnce(&'a Value<'a>) -> Parsed<T>,
    ) -> Parsed<T> {
        read(self.required_raw(key)?).map_err(|error| Mistake {
            cause: format!("`{key}`: {}", error.cause),
            ..error
        })
    }

    pub fn or<T>(
        &self,
        key: &str,
        default: T,
        read: impl FnOnce(&'a Value<'a>) -> Parsed<T>,
    ) -> Parsed<T> {
        Ok(self.optional(key, read)?.unwrap_or(default))
    }

    /// Refuses keys that the table's other values leave no use for.
    pub fn refuse(&self, keys: &[&str], because: &str) -> Parsed<()> {
        match keys.iter().find(|key| self.raw(key).is_some()) {
            Some(key) => Err(self.mistake(key, format!("`{key}` cannot be used {because}"))),
            None => Ok(()),
        }
    }

    /// A mistake at `key`, or at the table if the key is absent.
    pub fn mistake(&self, key: &str, cause: impl Into<String>) -> Mistake {
        let offset = self
            .raw(key)
            .map_or(self.offset, |value| value.span().start);
        Mistake {
            offset,
            cause: cause.into(),
        }
    }
}

fn listed(names: &[&str]) -> String {
    names
        .iter()
        .map(|name| format!("`{name}`"))
        .collect::<Vec<_>>()
        .join(", ")
}

pub(super) fn expected(what: &str, value: &Value) -> Mistake {
    let found = match value.get_ref() {
        DeValue::String(text) => format!("{text:?}"),
        DeValue::Integer(number) => number.to_string(),
        DeValue::Float(number) => number.to_string(),
        other => format!("a value of type {}", other.type_str()),
    };
    mistake(value, format!("expected {what}, found {found}"))
}

pub(super) fn list<'a>(value: &'a Value<'a>) -> Parsed<&'a [Value<'a>]> {
    value
        .get_ref()
        .as_array()
        .map(|items| &items[..])
        .ok_or_else(|| expected("a list", value))
}

/// The position in `names` of a string.
pub(super) fn position(value: &Value, names: &[&str]) -> Parsed<usize> {
    let text = value.get_ref().as_str();
    let found = names.iter().position(|name| Some(*name) == text);
    found.ok_or_else(|| expected(&format!("one of {}", listed(names)), value))
}

pub(super) fn choice<T: Copy>(value: &Value, choices: &[(&str, T)]) -> Parsed<T> {
    let names: Vec<_> = choices.iter().map(|(name, _)| *name).collect();
    Ok(choices[position(value, &names)?].1)
}

pub(super) fn wide_integer(value: &Value) -> Parsed<i128> {
    let integer = value.get_ref().as_integer();
    integer
        .and_then(|integer| i128::from_str_radix(integer.as_str(), integer.radix()).ok())
        .ok_or_else(|| expected("an integer", value))
}

pub(super) fn integer(least: u32, most: u32) -> impl Fn(&Value) -> Parsed<u32> {
    move |value| {
        let integer = wide_integer(value)
            .ok()
            .and_then(|wide| u32::try_from(wide).ok());
        integer
            .filter(|integer| (least..=most).contains(integer))
            .ok_or_else(|| expected(&format!("an integer from {least} to {most}"), value))
    }
}

pub(super) fn number(value: &Value) -> Parsed<f64> {
    let number = match value.get_ref() {
        DeValue::Float(float) => float.as_str().parse().ok(),
        _ => wide_integer(value).ok().map(|integer| integer as f64),
    };
    number
        .filter(|number| (0.0..=1e9).contains(number))
        .ok_or_else(|| expected("a number from 0 to 1e9", value))
}

/// A string such as `"1.5s"`, in the unit whose scale is 1.
fn quantity(value: &Value, units: &[(&str, f64)]) -> Option<f64> {
    let text = value.get_ref().as_str()?.trim();
    let (digits, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.')?);
    let (_, scale) = units.iter().find(|(name, _)| *name == unit.trim_start())?;
    Some(digits.parse::<f64>().ok()? * scale)
}

pub(super) fn duration(value: &Value) -> Parsed<Duration> {
    let nanos = quantity(
        value,
        &[("ms", 1e6), ("s", 1e9), ("min", 60e9), ("h", 3600e9)],
    )
    .ok_or_else(|| expected("a duration such as \"250ms\" (ms, s, min or h)", value))?;
    Some(Duration::from_nanos(nanos.round() as u64))
        .filter(|duration| *duration <= LONGEST)
        .ok_or_else(|| expected("at most 10000h", value))
}

pub(super) fn positive_duration(value: &Value) -> Parsed<Duration> {
    Some(duration(value)?)
        .filter(|duration| !duration.is_zero())
        .ok_or_else(|| expected("a duration above zero", value))
}

/// The time between things that repeat.
pub(super) fn period(value: &Value) -> Parsed<Duration> {
    Some(duration(value)?)
        .filter(|every| *every >= Duration::from_micros(1))
        .ok_or_else(|| expected("at least 0.001ms", value))
}

pub(super) fn text<'a>(value: &'a Value) -> Parsed<&'a str> {
    (value.get_ref().as_str()).ok_or_else(|| expected("a string", value))
}

pub(super) fn size(value: &Value) -> Parsed<u64> {
    let bytes = quantity(value, &[("B", 1.0), ("KB", 1e3), ("MB", 1e6)])
        .ok_or_else(|| expected("a size such as \"200KB\" (B, KB or MB)", value))?;
    Some(bytes.round() as u64)
        .filter(|bytes| *bytes <= 4_000_000_000)
        .ok_or_else(|| expected("at most 4000MB", value))
}

pub(super) fn speed(value: &Value) -> Parsed<u64> {
    quantity(value, &[("kbit", 1e3), ("Mbit", 1e6)])
        .map(|bits| bits.round() as u64)
        .filter(|bits| *bits > 0)
        .ok_or_else(|| expected("a speed above zero such as \"5Mbit\" (kbit or Mbit)", value))
}

/// A percentage, as a share from 0 to 1.
pub(super) fn percent(value: &Value) -> Parsed<f64> {
    quantity(value, &[("%", 1.0)])
        .filter(|percent| *percent <= 100.0)
        .map(|percent| percent / 100.0)
        .ok_or_else(|| expected("a percentage from \"0%\" to \"100%\"", value))
}

pub(super) fn range<T: Copy + Ord>(
    read: fn(&Value) -> Parsed<T>,
) -> impl Fn(&Value) -> Parsed<Range<T>> {
    move |value| match value.get_ref().as_array().map(|items| &items[..]) {
        None => read(value).map(Range::exactly),
        Some([low, high]) => Some(Range {
            low: read(low)?,
            high: read(high)?,
        })
        .filter(|range| range.low <= range.high)
        .ok_or_else(|| mistake(value, "a range's low end comes first")),
        Some(_) => Err(mistake(value, "a range is one value or `[low, high]`")),
    }
}
