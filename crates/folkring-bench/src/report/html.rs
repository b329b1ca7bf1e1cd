//! A report as one HTML page with inline SVG plots. It loads nothing and runs no script.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Report;
use super::text::format_number;
use crate::workload::format_keyword;

const STYLE: &str = "body{font:15px system-ui,sans-serif;max-width:980px;margin:2em auto;color:#222}\
    table{border-collapse:collapse;margin:1.5em 0}th,td{padding:3px 12px;text-align:right;border-bottom:1px solid #ddd}\
    th:first-child,td:first-child{text-align:left}svg{width:100%;font-size:12px}p{white-space:pre-wrap;margin:.4em 0}";
const COLORS: [&str; 5] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#555"];
/// The plot area. Axis labels lie outside it.
const WIDTH: f64 = 880.0;
const HEIGHT: f64 = 240.0;

/// A named value for each second.
type Line = (&'static str, Vec<Option<f64>>);

impl Report {
    pub fn render_html(&self) -> String {
        let timeline = &self.timeline;
        let to_line = |(name, counts): (&'static str, &Vec<u64>)| {
            (name, counts.iter().map(|&count| Some(count as f64)).collect())
        };
        let latencies = [("p50", timeline.cleared_p50_ms.clone()), ("p99", timeline.cleared_p99_ms.clone())];
        let loops = [("cleared", &timeline.cleared), ("missed", &timeline.missed)].map(to_line);
        let requests = [
            ("proposals", &timeline.proposals),
            ("refused or timed out", &timeline.failed_attempts),
            ("trader operations", &timeline.trader_operations),
        ];
        let page = html! {
            (DOCTYPE)
            meta charset="utf-8";
            title { (self.format_title()) }
            style { (PreEscaped(STYLE)) }
            h1 { (self.format_title()) }
            p { (self.rates) }
            (self.render_plot("Latency of cleared loops in all phases (ms)", &latencies, Axis::fit_logarithmic))
            (self.render_plot("Loops per second", &loops, Axis::fit_linear))
            (self.render_plot("Requests per second", &requests.map(to_line), Axis::fit_linear))
            @for table in self.list_tables() {
                table {
                    tr { @for cell in &table.0[0] { th { (cell) } } }
                    @for row in &table.0[1..] { tr { @for cell in row { td { (cell) } } } }
                }
            }
            @for line in self.list_details() { p { (line) } }
        };
        page.into_string()
    }

    fn render_plot(&self, title: &str, lines: &[Line], fit_axis: fn(f64) -> Axis) -> Markup {
        let axis = fit_axis(lines.iter().flat_map(|line| &line.1).flatten().copied().fold(1.0, f64::max));
        let to_x = |time_s: f64| (time_s.min(self.duration_s) / self.duration_s * WIDTH).round();
        // A second without a value interrupts the line. `h0` gives a lone point a round cap, which makes it visible.
        let format_path = |values: &[Option<f64>]| -> String {
            let commands = values.iter().enumerate().filter_map(|(second, value)| {
                let point = format!("{},{}", to_x(second as f64 + 0.5), axis.to_y((*value)?));
                let is_connected = second > 0 && values[second - 1].is_some();
                Some(if is_connected { format!("L{point}") } else { format!("M{point}h0") })
            });
            commands.collect()
        };
        let faults =
            self.faults.iter().map(|fault| (format_keyword(fault.kind), fault.start_s, fault.duration_s));
        let overloads =
            self.overloads.iter().map(|burst| ("overload".to_owned(), burst.start_s, burst.duration_s));
        html! {
            h2 { (title) }
            svg viewBox={ "-70 -30 " (WIDTH + 100.0) " " (HEIGHT + 60.0) } role="img" aria-label=(title) {
                @for (name, start_s, duration_s) in faults.chain(overloads) {
                    @let width = (to_x(start_s + duration_s) - to_x(start_s)).max(2.0);
                    rect x=(to_x(start_s)) width=(width) height=(HEIGHT) fill="#f5c6c6" {}
                    text transform={ "translate(" (to_x(start_s) + 4.0) ",3) rotate(90)" } { (name) }
                }
                @for &tick in &axis.ticks {
                    line x2=(WIDTH) y1=(axis.to_y(tick)) y2=(axis.to_y(tick)) stroke="#ddd" {}
                    text x="-8" y=(axis.to_y(tick) + 4.0) text-anchor="end" { (tick) }
                }
                @for tick in Axis::fit_linear(self.duration_s).ticks {
                    @if tick <= self.duration_s {
                        text x=(to_x(tick)) y=(HEIGHT + 18.0) text-anchor="middle" { (format_number(tick)) " s" }
                    }
                }
                @for (index, ((name, values), color)) in lines.iter().zip(COLORS).enumerate() {
                    path d=(format_path(values)) fill="none" stroke=(color) stroke-width="2" stroke-linecap="round" {}
                    text x=(index * 150) y="-12" fill=(color) font-weight="bold" { (name) }
                }
            }
        }
    }
}

/// A vertical axis with equally spaced ticks.
struct Axis {
    ticks: Vec<f64>,
    transform: fn(f64) -> f64,
}

impl Axis {
    fn fit_linear(maximum: f64) -> Self {
        let steps = (0..19).flat_map(|exponent| [1.0, 2.0, 5.0].map(|digit| digit * 10_f64.powi(exponent)));
        let step = steps.into_iter().find(|step| step * 8.0 >= maximum).unwrap_or(maximum);
        let ticks = (0..=(maximum / step).ceil() as u32).map(|index| f64::from(index) * step).collect();
        Self { ticks, transform: std::convert::identity }
    }

    fn fit_logarithmic(maximum: f64) -> Self {
        Self {
            ticks: (-1..=maximum.log10().ceil() as i32).map(|exponent| 10_f64.powi(exponent)).collect(),
            transform: f64::log10,
        }
    }

    fn to_y(&self, value: f64) -> f64 {
        let [low, high, value] =
            [self.ticks[0], self.ticks[self.ticks.len() - 1], value.max(self.ticks[0])].map(self.transform);
        (HEIGHT * (high - value) / (high - low)).round()
    }
}
