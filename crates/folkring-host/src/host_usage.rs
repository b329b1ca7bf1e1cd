//! How busy the machine is, and how much time its hypervisor withholds, from `/proc`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::getppid;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};

use crate::process_usage::read_thread_cpu_time;

const AVERAGING_TIME_S: f64 = 2.0;
/// Assumed uncontended ticks, so that a few stolen ticks do not make an idle machine look contended.
const PRIOR_TICK_COUNT: f64 = 20.0;

/// Cumulative clock ticks of all cores.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CpuTimes {
    pub total: f64,
    pub idle: f64,
    pub stolen: f64,
}

impl CpuTimes {
    /// Returns `None` without a `/proc` file system.
    pub fn read() -> Option<Self> {
        Self::parse_line(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    /// Like [`Self::read`], for the cores that a node's supervisor may use. Other cores of the host are no headroom.
    pub fn read_for_allowed_cores() -> Option<Self> {
        let Ok(cores) = sched_getaffinity(getppid()) else { return Self::read() };
        let is_allowed = |core| core < CpuSet::MAX_CPU && cores.is_set(core);
        // A container can have a file with numbers of its own.
        Self::sum_cores(&std::fs::read_to_string("/proc/stat").ok()?, is_allowed).or_else(Self::read)
    }

    fn sum_cores(text: &str, is_selected: impl Fn(usize) -> bool) -> Option<Self> {
        let parse_core = |line: &str| line.strip_prefix("cpu")?.split(' ').next()?.parse().ok();
        let lines = text.lines().filter(|line| parse_core(line).is_some_and(&is_selected));
        lines.filter_map(Self::parse_line).reduce(|sum, times| Self {
            total: sum.total + times.total,
            idle: sum.idle + times.idle,
            stolen: sum.stolen + times.stolen,
        })
    }

    fn parse_line(line: &str) -> Option<Self> {
        let times: Vec<f64> = line.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
        let [_, _, _, idle, waiting, _, _, stolen] = times[..] else { return None };
        Some(Self { total: times.iter().sum(), idle: idle + waiting, stolen })
    }
}

/// The machine's memory, or the limit of this process's control group if that is lower.
pub fn read_memory_bytes() -> Option<u64> {
    let memory_info = std::fs::read_to_string("/proc/meminfo").ok()?;
    let total_kib: u64 = memory_info.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse().ok()?;
    let [groups, mount_table] = ["/proc/self/cgroup", "/proc/self/mountinfo"]
        .map(|path| std::fs::read_to_string(path).unwrap_or_default());
    // Without a limit, a file of version 2 has "max".
    let limit_files = list_memory_limit_files(&groups, &mount_table).into_iter();
    let limits = limit_files.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok());
    limits.chain([total_kib << 10]).min()
}

/// The limit files of the process's control group and of its visible ancestors, for versions 1 and 2. The arguments have the
/// formats of `/proc/self/cgroup` and `/proc/self/mountinfo`.
fn list_memory_limit_files(groups: &str, mount_table: &str) -> Vec<PathBuf> {
    let list_mount_files = |line: &str| {
        let (mount, file_system) = line.split_once(" - ")?;
        let [mount, file_system] = [mount, file_system].map(|fields| Vec::from_iter(fields.split(' ')));
        let (controller, file_name) = match file_system[..] {
            ["cgroup2", ..] => ("", "memory.max"),
            ["cgroup", _, options] if options.split(',').any(|option| option == "memory") => {
                ("memory", "memory.limit_in_bytes")
            }
            _ => return None,
        };
        let group = groups.lines().find_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
            controllers.split(',').any(|name| name == controller).then_some(group)
        })?;
        // A container mounts only its own part of the hierarchy.
        let group = Path::new(group).strip_prefix(mount.get(3)?).unwrap_or("".as_ref());
        let mount_point = Path::new(mount.get(4)?);
        Some(Vec::from_iter(group.ancestors().map(|path| mount_point.join(path).join(file_name))))
    };
    mount_table.lines().filter_map(list_mount_files).flatten().collect()
}

/// Cumulative counts of both directions.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct InterfaceTraffic {
    pub byte_count: u64,
    pub packet_count: u64,
}

/// The machine's counters since it started.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HostUsage {
    pub uptime_s: f64,
    pub cpu: CpuTimes,
    /// By the name of the network interface.
    pub interfaces: BTreeMap<String, InterfaceTraffic>,
}

impl HostUsage {
    /// Returns `None` without a `/proc` file system.
    pub fn read() -> Option<Self> {
        let parse_interface = |line: &str| {
            let (name, counts) = line.rsplit_once(':')?;
            // Eight columns describe the received traffic, and eight the sent traffic.
            let counts: Vec<u64> = counts.split_whitespace().flat_map(str::parse).collect();
            let sum_directions = |index: usize| Some(counts.get(index)? + counts.get(index + 8)?);
            let traffic =
                InterfaceTraffic { byte_count: sum_directions(0)?, packet_count: sum_directions(1)? };
            Some((name.trim().to_owned(), traffic))
        };
        Some(Self {
            uptime_s: std::fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?,
            cpu: CpuTimes::read()?,
            interfaces: std::fs::read_to_string("/proc/net/dev")
                .ok()?
                .lines()
                .filter_map(parse_interface)
                .collect(),
        })
    }
}

/// Measures the busy share of the calling thread or of the whole machine, whichever is higher. On a small machine,
/// the kernel's work for a node takes more of the core than the node itself.
#[derive(Default)]
pub struct LoadMeter {
    previous: Option<(Instant, Duration, CpuTimes)>,
    load_percent: u8,
}

impl LoadMeter {
    /// Returns the load in percent since the previous sample.
    pub fn add_sample(&mut self, now: Instant, times: CpuTimes) -> u8 {
        // `/proc/stat` counts in steps of 10 ms.
        const MIN_INTERVAL: Duration = Duration::from_millis(400);
        let thread_time = read_thread_cpu_time();
        let (previous_time, previous_thread_time, previous) =
            *self.previous.get_or_insert((now, thread_time, times));
        if now - previous_time >= MIN_INTERVAL {
            let thread_share =
                (thread_time.saturating_sub(previous_thread_time)).div_duration_f64(now - previous_time);
            let total_ticks = times.total - previous.total;
            let busy_ticks = total_ticks - (times.idle - previous.idle) - (times.stolen - previous.stolen);
            self.load_percent = (100.0 * thread_share.max(busy_ticks / total_ticks.max(1.0))) as u8;
            self.previous = Some((now, thread_time, times));
        }
        self.load_percent
    }
}

/// Measures the share of the machine's TCP segments that are lost.
#[derive(Default)]
pub struct LossMeter {
    /// Cumulative counts of sent and of lost segments.
    previous_counts: Option<[f64; 2]>,
}

impl LossMeter {
    /// Returns the loss in percent since the previous call, or `None` without a `/proc` file system.
    pub fn measure_loss(&mut self) -> Option<f64> {
        let [snmp, netstat] = ["/proc/net/snmp", "/proc/net/netstat"].map(std::fs::read_to_string);
        self.add_sample(&(snmp.ok()? + &netstat.ok()?))
    }

    /// `tables` has pairs of lines, with names in the first and values in the second.
    fn add_sample(&mut self, tables: &str) -> Option<f64> {
        // Assumed to be delivered, so that a connection to a dead peer does not make an idle machine look lossy.
        const PRIOR_SEGMENT_COUNT: f64 = 200.0;
        let list_words =
            |first_line| tables.lines().skip(first_line).step_by(2).flat_map(str::split_whitespace);
        let find_counter =
            |name| list_words(0).zip(list_words(1)).find(|pair| pair.0 == name)?.1.parse::<f64>().ok();
        // A stalled peer reports a needless retransmission as a duplicate, and an unreachable one causes timeouts.
        let excluded_count: f64 =
            ["TCPDSACKRecvSegs", "TCPTimeouts"].into_iter().filter_map(find_counter).sum();
        let (sent_count, lost_count) =
            (find_counter("OutSegs")?, find_counter("RetransSegs")? - excluded_count);
        let [previous_sent_count, previous_lost_count] =
            self.previous_counts.replace([sent_count, lost_count])?;
        Some(
            100.0 * (lost_count - previous_lost_count).max(0.0)
                / (sent_count - previous_sent_count + PRIOR_SEGMENT_COUNT),
        )
    }
}

/// A moving average of the stolen share of the time in which the machine had work. Unlike stolen time itself,
/// it is comparable between machines with different loads.
#[derive(Default)]
pub struct ContentionMeter {
    previous: Option<(Instant, CpuTimes)>,
    stolen_ticks: f64,
    runnable_ticks: f64,
}

impl ContentionMeter {
    /// Returns the average in percent.
    pub fn add_sample(&mut self, now: Instant, times: CpuTimes) -> u64 {
        if let Some((previous_time, previous)) = self.previous.replace((now, times)) {
            let decay = (-(now - previous_time).as_secs_f64() / AVERAGING_TIME_S).exp();
            self.stolen_ticks = self.stolen_ticks * decay + times.stolen - previous.stolen;
            self.runnable_ticks =
                self.runnable_ticks * decay + (times.total - times.idle) - (previous.total - previous.idle);
        }
        (100.0 * self.stolen_ticks / (self.runnable_ticks + PRIOR_TICK_COUNT)) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn memory_limits_are_those_of_the_own_control_group_and_its_ancestors() {
        let groups = "5:cpu,cpuacct:/other\n4:memory:/jobs/own\n0::/unit\n";
        for (mount, expected) in [
            ("/ /v1 rw shared:9 - cgroup cgroup rw,memory", &["/v1/jobs/own/", "/v1/jobs/", "/v1/"][..]),
            ("/jobs /v1 rw - cgroup cgroup rw,memory", &["/v1/own/", "/v1/"]),
            ("/ /v2 rw - cgroup2 cgroup2 rw", &["/v2/unit/", "/v2/"]),
            ("/ /v1 rw - cgroup cgroup rw,cpu,cpuacct", &[]),
        ] {
            let file_name = if mount.contains("cgroup2") { "memory.max" } else { "memory.limit_in_bytes" };
            let expected =
                Vec::from_iter(expected.iter().map(|directory| Path::new(directory).join(file_name)));
            assert_eq!(list_memory_limit_files(groups, &format!("36 27 0:32 {mount}\n")), expected);
        }
    }

    #[test]
    fn sums_only_the_selected_cores() {
        let text = "cpu  9 0 0 21 0 0 0 1\ncpu0 0 0 0 10 0 0 0 0\ncpu1 4 0 0 6 0 0 0 0\ncpu2 5 0 0 5 0 0 0 1\nintr 1";
        let times = CpuTimes::sum_cores(text, |core| core > 0).unwrap();
        assert_eq!((times.total, times.idle, times.stolen), (21.0, 11.0, 1.0));
    }

    /// Each phase is a duration in seconds, with the idle and stolen ticks of each second.
    fn measure_contention(phases: &[(u32, f64, f64)]) -> u64 {
        let (mut meter, mut now, mut times) =
            (ContentionMeter::default(), Instant::now(), CpuTimes::default());
        let mut percent = meter.add_sample(now, times);
        for &(duration_s, idle, stolen) in phases {
            for _ in 0..duration_s {
                now += Duration::from_secs(1);
                times = CpuTimes {
                    total: times.total + 100.0,
                    idle: times.idle + idle,
                    stolen: times.stolen + stolen,
                };
                percent = meter.add_sample(now, times);
            }
        }
        percent
    }

    #[test]
    fn loss_excludes_retransmissions_to_stalled_and_unreachable_peers() {
        let mut meter = LossMeter::default();
        let percents = [[50, 5, 0, 0], [850, 35, 0, 0], [1_650, 65, 20, 10]].map(
            |[sent, repeated, duplicate, timeout]| {
                meter.add_sample(&format!(
                    "Tcp: OutSegs RetransSegs\nTcp: {sent} {repeated}\n\
                 TcpExt: TCPTimeouts TCPDSACKRecvSegs\nTcpExt: {timeout} {duplicate}\n"
                ))
            },
        );
        assert_eq!(percents, [None, Some(3.0), Some(0.0)]);
    }

    #[test]
    fn contention_is_the_recent_stolen_share_of_runnable_time() {
        assert_eq!(measure_contention(&[(60, 40.0, 30.0)]), 44);
        assert_eq!(measure_contention(&[(60, 40.0, 30.0), (6, 40.0, 0.0)]), 2);
        assert_eq!(measure_contention(&[(60, 100.0, 0.0), (1, 99.0, 1.0)]), 4);
    }
}
