//! Emulated delay and bandwidth limits for local clusters, whose sockets have neither.
//!
//! The sender holds each segment until the time at which it would have arrived. A bandwidth limit belongs to a
//! machine, so all processes that send from or to that machine take turns on one [`Interface`].

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

use memmap2::MmapRaw;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::sleep_until;
use tokio_util::either::Either;

const SEGMENT_BYTES: usize = 16 << 10;
/// A link has at most this many segments waiting at an interface, so a bulk transfer shares it as a TCP flow would.
const MAX_WAITING_SEGMENT_COUNT: usize = 4;
/// Bounds the delayed segments of one direction of a client's connection.
const MAX_DELAYED_SEGMENT_COUNT: usize = 4096;

/// The routes from this process to its clients and back. `None` unless the cluster allows fault injection.
static CLIENT_ROUTES: RwLock<Option<[Route; 2]>> = RwLock::new(None);

/// One direction of a machine's network interface.
pub struct Interface {
    /// The time on the host's monotonic clock, in nanoseconds, at which the reserved transmissions end.
    shared_memory: MmapRaw,
    mbit_per_s: f64,
}

impl Interface {
    /// The processes that open the same `path` share the bandwidth.
    pub fn open(path: &Path, mbit_per_s: f64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<AtomicU64>() as u64)?;
        Ok(Self { shared_memory: MmapRaw::map_raw(&file)?, mbit_per_s })
    }

    /// Returns the time until `byte_count` bytes have been transmitted after all earlier reservations.
    fn reserve_transmission(&self, byte_count: usize) -> Duration {
        // SAFETY: the mapping is page-aligned and outlives the reference, and every process accesses it atomically.
        let end_ns = unsafe { AtomicU64::from_ptr(self.shared_memory.as_mut_ptr().cast()) };
        let now = clock_gettime(ClockId::Monotonic);
        let now_ns = now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64;
        let duration_ns = (byte_count as f64 * 8e3 / self.mbit_per_s) as u64;
        end_ns.fetch_max(now_ns, Ordering::Relaxed);
        Duration::from_nanos(end_ns.fetch_add(duration_ns, Ordering::Relaxed) + duration_ns - now_ns)
    }
}

/// What lies between a sender and one receiver.
#[derive(Clone, Default)]
pub struct Route {
    pub delay: Duration,
    pub interfaces: Vec<Arc<Interface>>,
}

impl Route {
    pub fn is_unimpaired(&self) -> bool {
        self.delay.is_zero() && self.interfaces.is_empty()
    }

    fn send_segment(&self, byte_count: usize, now: Instant) -> Segment {
        let durations = self.interfaces.iter().map(|interface| interface.reserve_transmission(byte_count));
        let transmitted_at = now + durations.max().unwrap_or_default();
        Segment { byte_count, transmitted_at, arrives_at: transmitted_at + self.delay }
    }
}

struct Segment {
    byte_count: usize,
    transmitted_at: Instant,
    arrives_at: Instant,
}

/// Decides how much of a link's queued output may be written to its socket.
#[derive(Default)]
pub struct OutputSchedule {
    /// The length of the prefix of the output whose arrival time has passed.
    due_bytes: usize,
    /// The output after that prefix, as far as it has an arrival time.
    segments: VecDeque<Segment>,
    segment_bytes: usize,
}

impl OutputSchedule {
    /// Schedules the rest of the `queued_bytes` on `route`, and returns when to call this again.
    pub fn advance_time(
        &mut self,
        route: Option<&Route>,
        queued_bytes: usize,
        now: Instant,
    ) -> Option<Instant> {
        let Some(route) = route else {
            self.segments.clear();
            (self.due_bytes, self.segment_bytes) = (queued_bytes, 0);
            return None;
        };
        let first_waiting_index = self.segments.partition_point(|segment| segment.transmitted_at <= now);
        let mut waiting_bytes: usize =
            self.segments.range(first_waiting_index..).map(|segment| segment.byte_count).sum();
        let mut unscheduled_bytes = queued_bytes - self.due_bytes - self.segment_bytes;
        while unscheduled_bytes > 0 && waiting_bytes < MAX_WAITING_SEGMENT_COUNT * SEGMENT_BYTES {
            let segment = route.send_segment(unscheduled_bytes.min(SEGMENT_BYTES), now);
            waiting_bytes += if segment.transmitted_at > now { segment.byte_count } else { 0 };
            unscheduled_bytes -= segment.byte_count;
            self.segment_bytes += segment.byte_count;
            self.segments.push_back(segment);
        }
        let resume_at = (unscheduled_bytes > 0).then(|| self.segments[first_waiting_index].transmitted_at);
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.arrives_at <= now) {
            self.segment_bytes -= segment.byte_count;
            self.due_bytes += segment.byte_count;
        }
        self.segments.front().map(|segment| segment.arrives_at).into_iter().chain(resume_at).min()
    }

    pub fn due_bytes(&self) -> usize {
        self.due_bytes
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.due_bytes -= byte_count;
    }
}

/// Applies to every connection that [`shape_client_socket`] receives after the first call.
pub fn set_client_routes(to_client: Route, from_client: Route) {
    *CLIENT_ROUTES.write().unwrap_or_else(PoisonError::into_inner) = Some([to_client, from_client]);
}

fn get_client_route(direction_index: usize) -> Option<Route> {
    let routes = CLIENT_ROUTES.read().unwrap_or_else(PoisonError::into_inner);
    routes.as_ref().map(|routes| routes[direction_index].clone())
}

/// In a cluster that allows fault injection, relays `socket` over the routes of [`set_client_routes`].
pub fn shape_client_socket(socket: TcpStream) -> Either<TcpStream, DuplexStream> {
    if get_client_route(0).is_none() {
        return Either::Left(socket);
    }
    let (server_end, relay_end) = tokio::io::duplex(MAX_WAITING_SEGMENT_COUNT * SEGMENT_BYTES);
    let ((from_server, to_server), (from_client, to_client)) =
        (tokio::io::split(relay_end), socket.into_split());
    tokio::spawn(async move {
        tokio::select! {
            _ = relay_bytes(from_server, to_client, 0) => {}
            Err(_) = relay_bytes(from_client, to_server, 1) => {}
        }
    });
    Either::Right(server_end)
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    direction_index: usize,
) -> io::Result<()> {
    // Even an elapsed deadline would wait for the timer's next millisecond.
    let wait_until = async |time: Instant| {
        if time > Instant::now() {
            sleep_until(time.into()).await;
        }
    };
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_SEGMENT_COUNT);
    let transmit = async move {
        let mut buffer = vec![0; MAX_WAITING_SEGMENT_COUNT * SEGMENT_BYTES];
        let mut previous_end = Instant::now();
        while let byte_count @ 1.. = reader.read(&mut buffer).await? {
            let route = get_client_route(direction_index).unwrap_or_default();
            let segment = route.send_segment(byte_count, Instant::now());
            sender
                .send((segment.arrives_at, buffer[..byte_count].to_vec()))
                .await
                .map_err(io::Error::other)?;
            wait_until(std::mem::replace(&mut previous_end, segment.transmitted_at)).await;
        }
        Ok(())
    };
    let deliver = async {
        while let Some((arrives_at, bytes)) = receiver.recv().await {
            wait_until(arrives_at).await;
            writer.write_all(&bytes).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(transmit, deliver).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delayed_writes_overlap() {
        let (delay, start) = (Duration::from_millis(60), Instant::now());
        let (route, mut schedule) = (Route { delay, interfaces: Vec::new() }, OutputSchedule::default());
        assert_eq!(schedule.advance_time(Some(&route), 1 << 20, start), Some(start + delay));
        schedule.advance_time(Some(&route), (1 << 20) + 5, start + delay / 2);
        assert_eq!(schedule.due_bytes(), 0);
        assert_eq!(
            schedule.advance_time(Some(&route), (1 << 20) + 5, start + delay),
            Some(start + delay * 3 / 2)
        );
        assert_eq!(schedule.due_bytes(), 1 << 20);
        schedule.record_write(1 << 20);
        assert_eq!((schedule.advance_time(None, 5, start + delay), schedule.due_bytes()), (None, 5));
    }

    #[test]
    fn interfaces_of_one_file_share_the_bandwidth() {
        let directory = tempfile::tempdir().unwrap();
        // Each transmission takes 1,000 s.
        let [first, second] = [(); 2]
            .map(|()| Interface::open(&directory.path().join("interface"), 8.0).unwrap())
            .map(|interface| interface.reserve_transmission(1_000_000_000).as_secs());
        assert!(first == 1000 && (1900..=2000).contains(&second), "{first} s and {second} s");
    }
}
