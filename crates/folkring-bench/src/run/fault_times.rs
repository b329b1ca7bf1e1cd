//! Finds the real times of faults that another program injected, which can be seconds after their planned times.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};

use crate::generator::Context;
use crate::report::{RunData, find_disturbance_start_s};
use crate::workload::{Fault, format_keyword};

const FILE_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns the workload's faults with their real times, and notes in `run_data` how they were found.
pub(super) fn find_real_faults(context: &Context, run_data: &mut RunData) -> Vec<Fault> {
    let Context { options, workload, .. } = context;
    if let Some(path) = &options.fault_times {
        options.print_progress(format_args!("waiting for --fault-times {}", path.display()));
        let deadline = Instant::now() + FILE_TIMEOUT;
        loop {
            match read_fault_times(path, &workload.faults, run_data.measured_from_unix_s, workload.duration_s)
            {
                Ok(faults) => return faults,
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(100)),
                Err(error) => {
                    break run_data.errors.push(format!("--fault-times {}: {error:#}", path.display()));
                }
            }
        }
    }
    let mut faults = workload.faults.clone();
    for (index, fault) in faults.iter_mut().enumerate() {
        let next_start_s = workload.faults.get(index + 1).map_or(workload.duration_s, |next| next.start_s);
        let times_s = fault.start_s..next_start_s.min(fault.start_s + options.max_fault_delay_s);
        let description = format!("{} planned at {} s", format_keyword(fault.kind), fault.start_s);
        run_data.notes.push(match find_disturbance_start_s(workload, &run_data.measurements, times_s) {
            Some(start_s) => {
                fault.start_s = start_s;
                format!("{description} counts from its first effect on clearing, at {start_s} s")
            }
            None => format!("{description} had no visible effect on clearing within --max-fault-delay-s"),
        });
    }
    faults
}

fn read_fault_times(
    path: &Path,
    planned: &[Fault],
    origin_unix_s: f64,
    duration_s: f64,
) -> Result<Vec<Fault>> {
    let text = std::fs::read_to_string(path)?;
    let lines = Vec::from_iter(text.trim().lines());
    ensure!(lines.len() == planned.len(), "the file has {} lines for {} faults", lines.len(), planned.len());
    let parse_line = |(line, fault): (&&str, &Fault)| {
        let times_s = line.split_whitespace().map(|time| Ok(time.parse::<f64>()? - origin_unix_s));
        let (start_s, end_s) =
            match times_s.collect::<Result<Vec<_>>>().with_context(|| format!("line {line:?}"))?[..] {
                [start_s] => (start_s, start_s + fault.duration_s),
                [start_s, end_s] => (start_s, end_s),
                _ => bail!("line {line:?} must hold a start time and an optional end time"),
            };
        ensure!(
            (0.0..duration_s).contains(&start_s) && (start_s..=start_s + duration_s).contains(&end_s),
            "line {line:?} is outside the {duration_s} s from Unix time {origin_unix_s}"
        );
        Ok(Fault { start_s, duration_s: end_s - start_s, ..fault.clone() })
    };
    lines.iter().zip(planned).map(parse_line).collect()
}
