//! Weighted lists: `[[value, weight], ...]`, or one bare value.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Deserializer, de::Error as _};
use toml::Value;

/// A value of a weighted list.
pub trait Entry: Sized + Copy {
    fn parse_entry(value: &Value) -> Result<Self>;
}

#[derive(Clone, Debug)]
pub struct WeightedList<T> {
    /// Each entry with its cumulative weight.
    entries: Vec<(T, f64)>,
}

impl<T: Entry> WeightedList<T> {
    pub(super) fn parse_default(text: &str) -> Self {
        Self::parse_value(&text.parse().expect("a default is TOML")).expect("a default is valid")
    }

    fn parse_value(value: &Value) -> Result<Self> {
        let Some(pairs) = value.as_array().filter(|items| items.iter().all(Value::is_array)) else {
            return Ok(Self { entries: vec![(T::parse_entry(value)?, 1.0)] });
        };
        let mut entries = Vec::new();
        let mut total_weight = 0.0;
        for pair in pairs {
            let Some([entry, weight]) = pair.as_array().map(Vec::as_slice) else {
                bail!("expected [value, weight], found {pair}");
            };
            let weight = weight.as_float().or(weight.as_integer().map(|weight| weight as f64));
            total_weight += weight
                .filter(|weight| weight.is_finite() && *weight >= 0.0)
                .with_context(|| format!("the weight in {pair} is not a number of at least 0"))?;
            entries.push((T::parse_entry(entry)?, total_weight));
        }
        ensure!(total_weight > 0.0, "the weights of {value} add up to 0");
        Ok(Self { entries })
    }

    fn get_total_weight(&self) -> f64 {
        self.entries[self.entries.len() - 1].1
    }

    /// The first entry whose cumulative weight exceeds `uniform` times the total.
    pub fn pick_entry(&self, uniform: f64) -> T {
        let threshold = uniform * self.get_total_weight();
        // It has no branch on the weights, which the CPU could not predict.
        let index = self.entries.partition_point(|(_, weight)| *weight <= threshold);
        self.entries[index.min(self.entries.len() - 1)].0
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = T> {
        self.entries.iter().map(|(entry, _)| *entry)
    }

    /// The weighted mean of `get_value` over the entries.
    pub fn compute_mean(&self, get_value: impl Fn(T) -> f64) -> f64 {
        let mut previous_weight = 0.0;
        let weighted_values = self.entries.iter().map(|&(entry, weight)| {
            get_value(entry) * (weight - std::mem::replace(&mut previous_weight, weight))
        });
        weighted_values.sum::<f64>() / self.get_total_weight()
    }
}

impl<'de, T: Entry> Deserialize<'de> for WeightedList<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse_value(&Value::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

/// An inclusive range of integers, or a single one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IntegerRange {
    pub low: u64,
    pub high: u64,
}

impl IntegerRange {
    pub fn get_mean(self) -> f64 {
        (self.low + self.high) as f64 / 2.0
    }
}

impl Entry for IntegerRange {
    fn parse_entry(value: &Value) -> Result<Self> {
        let parse_bound = |bound: &Value| {
            let bound = bound.as_integer().and_then(|bound| u32::try_from(bound).ok());
            bound.map(u64::from).with_context(|| {
                format!("expected a non-negative integer or [low, high], found {value}")
            })
        };
        let (low, high) = match value.as_array().map(Vec::as_slice) {
            Some([low, high]) => (parse_bound(low)?, parse_bound(high)?),
            _ => (parse_bound(value)?, parse_bound(value)?),
        };
        ensure!(low <= high, "the range {value} is empty");
        Ok(Self { low, high })
    }
}

/// The version that a fetch asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum VersionChoice {
    Latest,
    /// The highest version acknowledged at least this many seconds ago.
    Age(IntegerRange),
}

impl Entry for VersionChoice {
    fn parse_entry(value: &Value) -> Result<Self> {
        match value.as_str() {
            Some("latest") => Ok(Self::Latest),
            Some(text) => bail!("expected \"latest\" or a number of seconds, found \"{text}\""),
            None => IntegerRange::parse_entry(value).map(Self::Age),
        }
    }
}

impl Entry for super::Columns {
    fn parse_entry(value: &Value) -> Result<Self> {
        Ok(value.clone().try_into()?)
    }
}

impl Entry for super::Operation {
    fn parse_entry(value: &Value) -> Result<Self> {
        Ok(value.clone().try_into()?)
    }
}
