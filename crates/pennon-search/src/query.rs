//! Metrics, and a query vector in the forms that the scans need.

use std::{fmt, str::FromStr};

use lance_linalg::distance::{Cosine, dot_distance, l2, norm_l2};
use pennon_core::{Error, Result, ensure, error};

use crate::{ENGINE_ADVICE, vectors::QuantizedQuery};

/// The distances are Lance's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Metric {
    /// The squared Euclidean distance.
    #[default]
    L2,
    /// 1 minus the cosine of the angle.
    Cosine,
    /// 1 minus the dot product.
    Dot,
}

impl FromStr for Metric {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        match name.to_ascii_lowercase().as_str() {
            "l2" | "euclidean" => Ok(Self::L2),
            "cosine" => Ok(Self::Cosine),
            "dot" => Ok(Self::Dot),
            "hamming" => {
                Err(error!(Unsupported, "a search has no hamming metric; {ENGINE_ADVICE}"))
            }
            _ => Err(error!(InvalidInput, "metric {name:?} is not one of l2, cosine and dot")),
        }
    }
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::L2 => "l2",
            Self::Cosine => "cosine",
            Self::Dot => "dot",
        })
    }
}

pub struct Query {
    pub(crate) metric: Metric,
    vector: Vec<f32>,
    pub(crate) norm: f32,
    /// As an index would store it: of unit length for [`Metric::Cosine`].
    pub(crate) index_vector: Vec<f32>,
    pub(crate) quantized: QuantizedQuery,
}

impl Query {
    pub fn new(vector: Vec<f32>, metric: Metric) -> Result<Self> {
        let norm = norm_l2(&vector);
        ensure!(norm.is_finite(), InvalidInput, "the norm of the query vector is {norm}");
        ensure!(
            metric != Metric::Cosine || norm > 0.0,
            InvalidInput,
            "the query vector has norm 0, so it has no cosine distance"
        );
        let divisor = if metric == Metric::Cosine { norm } else { 1.0 };
        let index_vector: Vec<_> = vector.iter().map(|value| value / divisor).collect();
        let quantized = QuantizedQuery::new(&index_vector);
        Ok(Self { metric, vector, norm, index_vector, quantized })
    }

    pub fn get_metric(&self) -> Metric {
        self.metric
    }

    /// The `_distance` of a row with `vector`, which has the query's dimension.
    #[inline]
    pub fn compute_distance(&self, vector: &[f32]) -> f32 {
        match self.metric {
            Metric::L2 => l2(&self.vector, vector),
            Metric::Cosine => f32::cosine_fast(&self.vector, self.norm, vector),
            Metric::Dot => dot_distance(&self.vector, vector),
        }
    }

    /// The distance to a vector or a centroid of an index. Between unit vectors, the cosine distance
    /// is half of L2.
    #[inline]
    pub(crate) fn compute_index_distance(&self, vector: &[f32]) -> f32 {
        match self.metric {
            Metric::Cosine => l2(&self.index_vector, vector) / 2.0,
            _ => self.compute_distance(vector),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distances_have_the_meanings_of_lance() {
        let compute_distance =
            |metric| Query::new(vec![3.0, 4.0], metric).unwrap().compute_distance(&[0.0, 2.0]);
        assert_eq!(compute_distance(Metric::L2), 13.0);
        assert_eq!(compute_distance(Metric::Dot), -7.0);
        assert!((compute_distance(Metric::Cosine) - 0.2).abs() < 1e-6);
    }

    #[test]
    fn vector_with_no_distance_is_refused() {
        assert!(Query::new(vec![f32::NAN], Metric::L2).is_err());
        assert!(Query::new(vec![f32::INFINITY], Metric::Dot).is_err());
        assert!(Query::new(vec![0.0], Metric::Cosine).is_err());
        assert!(Query::new(vec![0.0], Metric::L2).is_ok());
    }
}
