//! Redis as a clearing house. The rules run in the server, in `clearing.lua`.
//!
//! All three replicas fsync every write, and each pipeline ends with `WAITAOF 1 1`, so a commit is durable
//! on a majority before it is acknowledged. Unbatched requests are separate calls in one pipeline.

use anyhow::{Result, ensure};
use async_stream::try_stream;
use bytes::{Buf, BufMut};
use folkring_bench::system::{FeedFrame, SnapshotChunk};
use folkring_checker::event::{OfferState, Operation, Status};
use folkring_peers::processes::{Processes, REPLICA_COUNT, find_free_ports, retry_until_started};
use folkring_peers::record::{Change, Offer, encode_want};
use folkring_peers::verdict::Verdict;
use futures::stream::BoxStream;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Client, Cmd, Value, cmd};

use crate::driver::{BookReader, Executor, Job, Queues, send_verdicts};

const SETTINGS: &[[&str; 2]] = &[
    ["--bind", "127.0.0.1"],
    ["--appendonly", "yes"],
    ["--appendfsync", "always"],
    // No snapshot or log rewrite runs during a measurement.
    ["--save", ""],
    ["--auto-aof-rewrite-percentage", "0"],
    ["--hz", "500"],
    ["--disable-thp", "no"],
    ["--latency-tracking", "no"],
    ["--repl-diskless-sync-delay", "0"],
    ["--client-output-buffer-limit", "replica 0 0 0"],
    ["--shutdown-on-sigint", "nosave now force"],
];
const SNAPSHOT_PAGE_SIZE: usize = 10_000;

pub async fn start_peer(processes: &mut Processes, queues: &Queues) -> Result<Box<dyn BookReader>> {
    let ports = start_servers(processes).await?;
    let port = ports[0];
    let mut connection = open_connection(port).await?;
    cmd("FUNCTION").arg("LOAD").arg(include_str!("clearing.lua")).exec_async(&mut connection).await?;
    let synced: (u8, u8) = cmd("WAITAOF").arg(&[1, 2, 30_000]).query_async(&mut connection).await?;
    ensure!(synced == (1, 2), "WAITAOF returned {synced:?}; expected (1, 2)");
    // A replica reports its fsync only when it is asked or once a second. A WAIT that cannot succeed asks.
    tokio::spawn(async move { while cmd("WAIT").arg(&[3, 1]).exec_async(&mut connection).await.is_ok() {} });
    for (queue, jobs_per_call) in [(&queues.batched, usize::MAX), (&queues.single, 1)] {
        for _ in 0..queue.settings.connection_count {
            queue
                .spawn_executor(PipelineExecutor { connection: open_connection(port).await?, jobs_per_call });
        }
    }
    Ok(Box::new(Reader { port, feed_port: ports[1] }))
}

/// Returns each replica's port, the primary's first.
async fn start_servers(processes: &mut Processes) -> Result<Vec<u16>> {
    let ports = find_free_ports(REPLICA_COUNT)?;
    for (index, &port) in ports.iter().enumerate() {
        let directory = format!("replica-{index}");
        std::fs::create_dir(processes.directory().join(&directory))?;
        let mut command = processes.create_command("redis-server")?;
        // Most kernels give huge pages only to a process that asks for them.
        command.env("JE_MALLOC_CONF", "thp:always");
        command.args(SETTINGS.as_flattened()).args(["--dir", &directory, "--port", &port.to_string()]);
        if index > 0 {
            command.args(["--replicaof", "127.0.0.1", &ports[0].to_string()]);
        }
        processes.spawn_server(&mut command)?;
        retry_until_started(async || Ok(cmd("PING").exec_async(&mut open_connection(port).await?).await?))
            .await?;
    }
    Ok(ports)
}

async fn open_connection(port: u16) -> Result<MultiplexedConnection> {
    let settings = AsyncConnectionConfig::new().set_response_timeout(None);
    Ok(Client::open(("127.0.0.1", port))?.get_multiplexed_async_connection_with_config(&settings).await?)
}

/// Appends the request in the layout that `clearing.lua` describes. Request keys have 16 bytes and offer keys
/// 8, so they cannot collide.
fn encode_request(job: &Job, body: &mut Vec<u8>) {
    let start = body.len();
    body.extend([0, job.list_offer_ids().count() as u8, 0, 0]);
    body.put_u128(job.request_id);
    // The offer that changed last is the most likely to have changed again.
    let newest_leg = job.list_legs().iter().max_by_key(|leg| leg.version);
    body.put_u64(newest_leg.map_or(job.offer_id, |leg| leg.offer_id));
    body.put_u64(newest_leg.map_or(0, |leg| leg.version));
    body.put_u64(job.body_hash);
    body[start] = match &*job.operation {
        Operation::Post(terms) => {
            Offer::from_terms(job.offer_id, terms).encode(body);
            0
        }
        Operation::Edit(edit) => {
            body.put_u64(edit.member_id);
            encode_want(edit.wants.as_ref().expect("the generator edits only wants")[0], body);
            1
        }
        Operation::Fill { member_id, quantity, .. } => {
            body.put_u64(*member_id);
            body.put_u64(*quantity);
            2
        }
        Operation::Cancel { member_id, .. } => {
            body.put_u64(*member_id);
            3
        }
        Operation::Propose { legs, .. } => {
            legs.iter()
                .flat_map(|leg| [leg.offer_id, leg.version, leg.quantity])
                .for_each(|value| body.put_u64(value));
            4
        }
        operation => unreachable!("the generator sends no {operation:?}"),
    };
    let length = (body.len() - start) as u16;
    body[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn create_call(jobs: &[Job]) -> Cmd {
    let mut requests = Vec::new();
    jobs.iter().for_each(|job| encode_request(job, &mut requests));
    let mut call = cmd("FCALL");
    call.arg("apply_requests").arg(0).arg(requests);
    call
}

/// Decodes an offer count and a change with that many offers.
fn decode_change(input: &mut &[u8]) -> Result<Change> {
    let (offer_count, revision) = (input.try_get_u8()?, input.try_get_u64()?);
    Ok(Change { revision, offers: (0..offer_count).map(|_| Offer::decode(input)).collect::<Result<_>>()? })
}

struct PipelineExecutor {
    connection: MultiplexedConnection,
    jobs_per_call: usize,
}

impl Executor for PipelineExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        let mut pipeline = redis::pipe();
        jobs.chunks(self.jobs_per_call).for_each(|jobs| _ = pipeline.add_command(create_call(jobs)));
        let mut replies: Vec<Value> =
            pipeline.cmd("WAITAOF").arg(&[1, 1, 0]).query_async(&mut self.connection).await?;
        let synced: (u8, u8) = redis::from_redis_value(replies.pop().unwrap_or_default())?;
        ensure!(matches!(synced, (1, 1..)), "WAITAOF returned {synced:?}");
        let mut verdicts = Vec::with_capacity(jobs.len());
        for reply in replies {
            let (codes, changes): (Vec<u8>, Vec<u8>) = redis::from_redis_value(reply)?;
            let mut changes = &changes[..];
            for code in codes {
                verdicts.push(match code {
                    0 => Verdict::Committed(decode_change(&mut changes)?),
                    _ => Verdict::from_code(code, &[])?,
                });
            }
        }
        send_verdicts(&jobs.into_iter().zip(verdicts).collect::<Vec<_>>());
        Ok(())
    }
}

/// Appends the changes in an `XREAD` reply, which are the values of the fields with an empty name.
fn append_changes(reply: &Value, frame: &mut FeedFrame) -> Result<()> {
    let Value::Array(items) = reply else { return Ok(()) };
    for pair in items.chunks(2) {
        if let [Value::BulkString(_), Value::BulkString(changes)] = pair {
            let mut changes = &changes[..];
            while !changes.is_empty() {
                let change = decode_change(&mut changes)?;
                frame.last_revision = change.revision;
                frame.offers.extend(change.list_changed_offers().map(OfferState::from));
            }
        } else {
            pair.iter().try_for_each(|item| append_changes(item, frame))?;
        }
    }
    Ok(())
}

async fn read_revision(connection: &mut MultiplexedConnection) -> Result<u64> {
    let bytes: Option<[u8; 8]> = cmd("GET").arg("revision").query_async(connection).await?;
    Ok(bytes.map_or(0, u64::from_be_bytes))
}

struct Reader {
    port: u16,
    /// A replica serves the feed, because the primary's thread is the bottleneck.
    feed_port: u16,
}

impl BookReader for Reader {
    fn follow_feed(&self, mut after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let port = self.feed_port;
        Box::pin(try_stream! {
            let mut connection = open_connection(port).await?;
            loop {
                let mut read = cmd("XREAD");
                read.arg(&["COUNT", "10000", "BLOCK", "0", "STREAMS", "changes"]).arg(after_revision);
                let mut frame = FeedFrame { after_revision, last_revision: after_revision, offers: Vec::new() };
                let reply = read.query_async(&mut connection).await?;
                append_changes(&reply, &mut frame)?;
                after_revision = frame.last_revision;
                yield frame;
            }
        })
    }

    /// Redis has no snapshot reads, so this fails if a write intervenes. The generator reads an idle book.
    fn read_snapshot(&self, max_offer_id: u64) -> BoxStream<'static, Result<SnapshotChunk>> {
        let port = self.port;
        Box::pin(futures::stream::once(async move {
            let mut connection = open_connection(port).await?;
            let mut chunk =
                SnapshotChunk { revision: read_revision(&mut connection).await?, offers: Vec::new() };
            let keys: Vec<_> = (1..=max_offer_id).map(|offer_id| offer_id.to_be_bytes().to_vec()).collect();
            for page in keys.chunks(SNAPSHOT_PAGE_SIZE) {
                let records: Vec<Option<Vec<u8>>> =
                    cmd("MGET").arg(page).query_async(&mut connection).await?;
                for record in records.iter().flatten() {
                    let offer = Offer::decode(&mut &record[..])?;
                    chunk.offers.extend((offer.status == Status::Open).then(|| offer.into()));
                }
            }
            let revision = read_revision(&mut connection).await?;
            ensure!(revision == chunk.revision, "revision {revision} committed during the snapshot");
            Ok(chunk)
        }))
    }
}
