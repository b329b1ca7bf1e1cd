//! Draws p99 latency against the request rate, with one panel for each mode.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use crate::results::{Mode, P99_LIMIT_MS, Point, SystemName, select_series};

/// Higher latencies are drawn at the upper edge.
const LATENCY_RANGE_MS: Range<f64> = 1.0..1000.0;
/// Indexed by [`SystemName`].
const COLORS: [RGBColor; 7] = [
    RGBColor(0, 158, 115),
    RGBColor(70, 70, 70),
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

pub fn draw_plot(path: &Path, points: &[Point], systems: &[SystemName], modes: &[Mode]) -> Result<()> {
    let rates = points.iter().map(|point| point.target_per_s as f64);
    let rates = 0.8 * rates.clone().fold(1e4, f64::min)..1.25 * rates.fold(1e5, f64::max);
    let root = SVGBackend::new(path, (500 * modes.len() as u32, 400)).into_drawing_area();
    root.fill(&WHITE)?;
    for (panel, &mode) in root.split_evenly((1, modes.len())).iter().zip(modes) {
        let mut chart = ChartBuilder::on(panel)
            .caption(format!("{mode:?}"), ("sans-serif", 20))
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(55)
            .build_cartesian_2d(rates.clone().log_scale(), LATENCY_RANGE_MS.log_scale())?;
        chart
            .configure_mesh()
            .label_style(("sans-serif", 15))
            .x_desc("thousand requests/s")
            .y_desc(format!("p99 in ms (limit {P99_LIMIT_MS})"))
            .x_label_formatter(&|rate| format!("{:.0}", rate / 1e3))
            .y_label_formatter(&|latency_ms| format!("{latency_ms:.0}"))
            .draw()?;
        chart
            .draw_series(LineSeries::new([(rates.start, P99_LIMIT_MS), (rates.end, P99_LIMIT_MS)], BLACK))?;
        for &system in systems {
            let color = COLORS[system as usize];
            let mut series = select_series(points, system, mode);
            series.sort_by_key(|point| point.target_per_s);
            let positions = series
                .iter()
                .map(|point| (point.target_per_s as f64, point.p99_ms.min(LATENCY_RANGE_MS.end)));
            chart
                .draw_series(LineSeries::new(positions, color.filled().stroke_width(2)).point_size(3))?
                .label(system.get_title())
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2)));
        }
        chart
            .configure_series_labels()
            .label_font(("sans-serif", 15))
            .position(SeriesLabelPosition::UpperLeft)
            .background_style(WHITE.mix(0.8))
            .draw()?;
    }
    Ok(root.present()?)
}
