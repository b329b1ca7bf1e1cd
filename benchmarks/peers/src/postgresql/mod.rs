//! PostgreSQL as a clearing house. The rules run in the server, in `schema.sql`.

mod servers;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use async_stream::try_stream;
use folkring_bench::Workload;
use folkring_bench::system::{FeedFrame, SnapshotChunk};
use folkring_checker::event::{Leg, OfferState, Operation, Want};
use folkring_peers::processes::Processes;
use folkring_peers::record::{Change, Offer};
use folkring_peers::verdict::Verdict;
use futures::stream::BoxStream;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, NoTls, Statement};
use uuid::Uuid;

use crate::driver::{BookReader, Executor, Job, Queue, Queues, send_verdicts};

const RETRY_CODE: i16 = 4;
const FEED_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub async fn start_peer(
    processes: &mut Processes,
    queues: &Queues,
    workload: &Workload,
) -> Result<Box<dyn BookReader>> {
    let primary = servers::start_servers(processes, workload).await?;
    connect_client(&primary).await?.batch_execute(include_str!("schema.sql")).await?;
    for _ in 0..queues.batched.settings.connection_count {
        let client = connect_client(&primary).await?;
        let statement =
            client.prepare("SELECT * FROM apply_batch($1,$2,$3,$4,$5,$6,$7,$8,$9,$10,$11,$12)").await?;
        queues.batched.spawn_executor(BatchExecutor {
            client,
            statement,
            retry_queue: queues.single.clone(),
        });
    }
    for _ in 0..queues.single.settings.connection_count {
        let client = connect_client(&primary).await?;
        let statement =
            client.prepare("SELECT * FROM apply_request($1,$2,$3,$4,$5,$6,$7,$8,$9,$10,$11)").await?;
        queues.single.spawn_executor(SingleExecutor { client, statement });
    }
    Ok(Box::new(Reader { primary }))
}

async fn connect_client(connection_string: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(connection_string, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// The arguments of `apply_batch`.
#[derive(Default)]
struct Columns {
    ids: Vec<Uuid>,
    hashes: Vec<i64>,
    kinds: Vec<i16>,
    members: Vec<i64>,
    given_goods: Vec<i32>,
    received_goods: Vec<i32>,
    given_limits: Vec<i64>,
    received_limits: Vec<i64>,
    offer_ids: Vec<i64>,
    versions: Vec<i64>,
    quantities: Vec<i64>,
    first_legs: Vec<i32>,
}

impl Columns {
    fn from_jobs(jobs: &[Job]) -> Self {
        let mut columns = Self { first_legs: vec![1], ..Self::default() };
        jobs.iter().for_each(|job| columns.push_job(job));
        columns
    }

    fn push_job(&mut self, job: &Job) {
        let mut want = Want { good: 0, limit_give: 0, limit_receive: 0 };
        let mut give_good = 0;
        let create_legs = |quantity| [Leg { offer_id: job.offer_id, version: 0, quantity, want_index: 0 }];
        let (kind, member_id, legs): (_, _, &[Leg]) = match &*job.operation {
            Operation::Post(terms) => {
                (want, give_good) = (terms.wants[0], terms.give_good);
                (0, terms.member_id, &create_legs(terms.quantity))
            }
            Operation::Edit(edit) => {
                want = edit.wants.as_ref().expect("the generator edits only wants")[0];
                (1, edit.member_id, &create_legs(0))
            }
            Operation::Fill { member_id, quantity, .. } => (2, *member_id, &create_legs(*quantity)),
            Operation::Cancel { member_id, .. } => (3, *member_id, &create_legs(0)),
            Operation::Propose { legs, .. } => (4, 0, legs),
            operation => unreachable!("the generator sends no {operation:?}"),
        };
        self.ids.push(Uuid::from_u128(job.request_id));
        self.hashes.push(job.body_hash as i64);
        self.kinds.push(kind);
        self.members.push(member_id as i64);
        self.given_goods.push(give_good as i32);
        self.received_goods.push(want.good as i32);
        self.given_limits.push(want.limit_give as i64);
        self.received_limits.push(want.limit_receive as i64);
        self.offer_ids.extend(legs.iter().map(|leg| leg.offer_id as i64));
        self.versions.extend(legs.iter().map(|leg| leg.version as i64));
        self.quantities.extend(legs.iter().map(|leg| leg.quantity as i64));
        self.first_legs.push(self.offer_ids.len() as i32 + 1);
    }
}

struct BatchExecutor {
    client: Client,
    statement: Statement,
    /// Receives the requests that met a locked offer.
    retry_queue: Queue,
}

impl Executor for BatchExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        let columns = Columns::from_jobs(&jobs);
        let arguments: [&(dyn ToSql + Sync); _] = [
            &columns.ids,
            &columns.hashes,
            &columns.kinds,
            &columns.members,
            &columns.given_goods,
            &columns.received_goods,
            &columns.given_limits,
            &columns.received_limits,
            &columns.offer_ids,
            &columns.versions,
            &columns.quantities,
            &columns.first_legs,
        ];
        let row = self.client.query_one(&self.statement, &arguments).await?;
        let (codes, results): (Vec<i16>, Vec<Option<&[u8]>>) = (row.get(0), row.get(1));
        let mut verdicts = Vec::with_capacity(jobs.len());
        for ((job, code), result) in jobs.into_iter().zip(codes).zip(results) {
            match code {
                RETRY_CODE => self.retry_queue.push_job(job),
                _ => verdicts.push((job, Verdict::from_code(code as u8, result.unwrap_or_default())?)),
            }
        }
        send_verdicts(&verdicts);
        Ok(())
    }
}

struct SingleExecutor {
    client: Client,
    statement: Statement,
}

impl Executor for SingleExecutor {
    async fn execute_jobs(&mut self, jobs: Vec<Job>) -> Result<()> {
        for job in jobs {
            let columns = Columns::from_jobs(std::slice::from_ref(&job));
            let arguments: [&(dyn ToSql + Sync); _] = [
                &columns.ids[0],
                &columns.hashes[0],
                &columns.kinds[0],
                &columns.members[0],
                &columns.given_goods[0],
                &columns.received_goods[0],
                &columns.given_limits[0],
                &columns.received_limits[0],
                &columns.offer_ids,
                &columns.versions,
                &columns.quantities,
            ];
            let row = self.client.query_one(&self.statement, &arguments).await?;
            let (code, result): (i16, Option<&[u8]>) = (row.get(0), row.get(1));
            send_verdicts(&[(job, Verdict::from_code(code as u8, result.unwrap_or_default())?)]);
        }
        Ok(())
    }
}

struct Reader {
    primary: String,
}

impl BookReader for Reader {
    /// Rows commit in any order, so this waits for each gap in `change_id` and in the revisions to close.
    fn follow_feed(&self, mut after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        let primary = self.primary.clone();
        Box::pin(try_stream! {
            let client = connect_client(&primary).await?;
            let query = "SELECT change_id, entries FROM changes WHERE change_id > $1 ORDER BY 1 LIMIT 1000";
            let statement = client.prepare(query).await?;
            let (mut change_id, mut pending) = (0_i64, BTreeMap::new());
            loop {
                tokio::time::sleep(FEED_POLL_INTERVAL).await;
                for row in client.query(&statement, &[&change_id]).await? {
                    if row.get::<_, i64>(0) != change_id + 1 {
                        break;
                    }
                    change_id += 1;
                    for entry in row.get::<_, Vec<&[u8]>>(1) {
                        let change = Change::decode(entry)?;
                        pending.insert(change.revision, change);
                    }
                }
                let mut frame = FeedFrame { after_revision, last_revision: after_revision, offers: Vec::new() };
                while let Some(change) = pending.remove(&(frame.last_revision + 1)) {
                    frame.last_revision = change.revision;
                    frame.offers.extend(change.list_changed_offers().map(OfferState::from));
                }
                if frame.last_revision > after_revision {
                    after_revision = frame.last_revision;
                    yield frame;
                }
            }
        })
    }

    /// The table lock waits for every transaction that has drawn a revision, and ends with the connection.
    fn read_snapshot(&self, _max_offer_id: u64) -> BoxStream<'static, Result<SnapshotChunk>> {
        let primary = self.primary.clone();
        Box::pin(futures::stream::once(async move {
            let client = connect_client(&primary).await?;
            client.batch_execute("BEGIN; LOCK TABLE requests").await?;
            let revision: i64 =
                client.query_one("SELECT last_value * is_called::int FROM revisions", &[]).await?.get(0);
            let rows = client.query("SELECT encode_offer(offers) FROM offers WHERE status = 0", &[]).await?;
            let offers = rows.iter().map(|row| Ok(Offer::decode(&mut row.get(0))?.into()));
            Ok(SnapshotChunk { revision: revision as u64, offers: offers.collect::<Result<_>>()? })
        }))
    }
}
