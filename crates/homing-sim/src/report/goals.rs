//! Holds a report's figures to the limits in its scenario's `[goals]`.

use std::fmt;

use serde::Serialize;
use serde_json::Value;

use crate::scenario::Goal;

#[derive(Debug, Serialize)]
pub struct GoalFigures {
    pub figure: String,
    /// `None` if the report has no such figure, or it is a percentile of nothing.
    pub value: Option<f64>,
    pub at_most: Option<f64>,
    pub met: bool,
}

impl GoalFigures {
    pub(super) fn new(goal: &Goal, report: &Value) -> Self {
        let unit = (goal.of.as_ref()).map_or(Some(1.0), |other| figure(report, other));
        let (value, at_most) = (figure(report, &goal.figure), unit.map(|it| it * goal.most));
        Self {
            figure: goal.figure.clone(),
            value,
            at_most,
            met: value
                .zip(at_most)
                .is_some_and(|(value, most)| value <= most),
        }
    }
}

impl fmt::Display for GoalFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figure = &self.figure;
        match (self.value, self.at_most) {
            (Some(value), Some(most)) => write!(f, "{figure} is {value:.2}, of {most:.2} at most"),
            (None, _) => write!(f, "this run has no {figure}"),
            (_, None) => write!(f, "this run has nothing to compare {figure} with"),
        }
    }
}

fn figure(report: &Value, path: &str) -> Option<f64> {
    let is_empty = |it: &Value| it.get("p50").is_some() && it["count"] == 0;
    let mut keys = path.split('.');
    keys.try_fold(report, |it, key| it.get(key).filter(|it| !is_empty(it)))?
        .as_f64()
}
