//! Approximates a linear program by coordinate ascent on its augmented Lagrangian.
//!
//! The program maximizes the sum of `value * level` over columns with non-negative levels, while no row's load exceeds
//! its capacity. An iteration visits each entry twice, and the program may change between iterations. Its users rely
//! neither on feasibility nor on optimality. On large books it is 2 to 30 times faster than interior-point libraries
//! (journal/book-optimizer.md).

use smallvec::SmallVec;

/// Below 1, because the levels are not optimal when the multipliers change.
const MULTIPLIER_STEP: f64 = 0.3;

#[derive(Clone, Copy)]
pub(super) struct Row {
    pub capacity: f64,
    /// The increase of the price per unit of excess load.
    pub penalty: f64,
    /// Excess load is allowed at this cost per unit.
    pub max_price: f64,
    pub multiplier: f64,
    pub load: f64,
}

impl Row {
    pub fn new(capacity: f64, penalty: f64) -> Self {
        Self { capacity, penalty, max_price: f64::INFINITY, multiplier: 0.0, load: 0.0 }
    }

    /// The dual value of one unit of capacity.
    pub fn price(&self) -> f64 {
        (self.multiplier + self.penalty * (self.load - self.capacity)).max(0.0).min(self.max_price)
    }
}

#[derive(Clone)]
pub(super) struct Column {
    pub value: f64,
    pub level: f64,
    /// Row indexes with their load per unit of level.
    pub entries: SmallVec<[(u32, f64); 8]>,
}

impl Column {
    pub fn compute_reduced_value(&self, rows: &[Row]) -> f64 {
        self.value
            - self.entries.iter().map(|&(index, load)| load * rows[index as usize].price()).sum::<f64>()
    }

    pub fn set_level(&mut self, level: f64, rows: &mut [Row]) {
        for &(index, load) in &self.entries {
            rows[index as usize].load += (level - self.level) * load;
        }
        self.level = level;
    }

    /// Maximizes a lower bound of the Lagrangian, whose curvature counts the rows with a price of 0 too.
    pub fn improve_level(&mut self, rows: &mut [Row]) {
        let reduced_value = self.compute_reduced_value(rows);
        if reduced_value > 0.0 || self.level > 0.0 {
            let curvature: f64 =
                self.entries.iter().map(|&(index, load)| load * load * rows[index as usize].penalty).sum();
            self.set_level((self.level + reduced_value / curvature).max(0.0), rows);
        }
    }
}

pub(super) fn update_multipliers(rows: &mut [Row]) {
    rows.iter_mut().for_each(|row| row.multiplier += MULTIPLIER_STEP * (row.price() - row.multiplier));
}
