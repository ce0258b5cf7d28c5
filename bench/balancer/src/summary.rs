//! Medians and ranges over rounds.

/// Every round's value of each figure, in the order first seen.
#[derive(Default)]
pub struct Figures(Vec<(String, Vec<f64>)>);

impl Figures {
    pub fn record(&mut self, name: String, value: f64) {
        eprintln!("{name}: {}", rounded(value));
        match self.0.iter_mut().find(|figure| figure.0 == name) {
            Some((_, values)) => values.push(value),
            None => self.0.push((name, vec![value])),
        }
    }

    /// Divides within each round, since the machine's speed drifts between them.
    pub fn derive_ratio(&mut self, name: String, over: &str, under: &str) {
        let values = |name| {
            self.0
                .iter()
                .find(|figure| figure.0 == name)
                .map(|figure| &figure.1)
        };
        if let (Some(over), Some(under)) = (values(over), values(under)) {
            let ratios = over
                .iter()
                .zip(under)
                .map(|(over, under)| over / under)
                .collect();
            self.0.push((name, ratios));
        }
    }

    pub fn print(self) {
        println!("figure: median (range)");
        for (name, mut values) in self.0 {
            let (median, last) = (median(&mut values), values.len() - 1);
            println!(
                "{name}: {} ({}-{})",
                rounded(median),
                rounded(values[0]),
                rounded(values[last])
            );
        }
    }
}

/// Leaves `values` sorted.
pub fn median(values: &mut [f64]) -> f64 {
    values.sort_by(f64::total_cmp);
    let last = values.len() - 1;
    (values[last / 2] + values[last.div_ceil(2)]) / 2.0
}

fn rounded(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 30.0))
}
