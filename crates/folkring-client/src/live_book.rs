//! A replica of the book that updates itself, and refuses queries while it is stale.

use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use folkring_api::v1::Reason;
use folkring_book::Revision;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::replica::{BookReplica, GoodsFilter, ReplicaOffer};
use crate::{BookFreshness, BookUpdate, Client, Error, Result};

/// A replica that a background task keeps current until this value is dropped.
///
/// Queries fail while [`Self::lag`] exceeds the request timeout, and while the book is downloaded again.
pub struct LiveBook {
    replica: Arc<RwLock<BookReplica>>,
    /// Changes after the replica does, but before the replica is removed for a download. So check it under the lock.
    status: watch::Receiver<(Revision, BookFreshness)>,
    _task: JoinSet<()>,
}

impl LiveBook {
    /// Returns when the replica contains every write acknowledged before the call.
    pub async fn open(client: &Client) -> Result<Self> {
        Self::open_for_goods(client, Vec::new()).await
    }

    /// Like [`Self::open`], for the offers that give one of `goods`. An empty list selects all offers.
    pub async fn open_for_goods(client: &Client, goods: Vec<u32>) -> Result<Self> {
        let replica = Arc::new(RwLock::new(BookReplica::default()));
        let mut freshness = BookFreshness::new(client);
        let (status_sender, status) = watch::channel((Revision(0), freshness.clone()));
        let (replica_sender, returned_replicas) = mpsc::channel(1);
        let (mut updates, shared_replica) =
            (client.follow_book_with_reuse(goods, returned_replicas), replica.clone());
        let mut task = JoinSet::new();
        task.spawn(async move {
            while let Some(update) = updates.recv().await {
                let is_invalidated = matches!(update, Ok(BookUpdate::Invalidated));
                freshness.handle_update(&update);
                status_sender.send_replace((apply_update(&shared_replica, update), freshness.clone()));
                if is_invalidated {
                    let replica = std::mem::take(&mut *shared_replica.write().expect("no query panics"));
                    let _ = replica_sender.send(replica).await;
                }
            }
        });
        let book = Self { replica, status, _task: task };
        book.wait_for_revision(Revision(client.get_revision().await?)).await?;
        Ok(book)
    }

    /// The replica has every write that was acknowledged longer ago than this. An idle book confirms that once a second.
    pub fn lag(&self) -> Duration {
        self.status.borrow().1.lag()
    }

    /// Locks the replica at one revision; updates wait for the guard.
    pub fn read(&self) -> Result<RwLockReadGuard<'_, BookReplica>> {
        let replica = self.replica.read().expect("the update task does not panic");
        self.status.borrow().1.check_replica().map(|()| replica)
    }

    /// Like [`Self::read`], for the queries that need exclusive access.
    pub fn write(&self) -> Result<RwLockWriteGuard<'_, BookReplica>> {
        let replica = self.replica.write().expect("the update task does not panic");
        self.status.borrow().1.check_replica().map(|()| replica)
    }

    /// Copies up to `max_count` offers from [`BookReplica::pop_changed_offer`].
    pub fn take_changed_offers(&self, max_count: usize) -> Result<Vec<ReplicaOffer>> {
        let mut replica = self.write()?;
        Ok(std::iter::from_fn(|| replica.pop_changed_offer().cloned()).take(max_count).collect())
    }

    /// Copies up to `limit` offers from [`BookReplica::list_best_offers`].
    pub fn list_best_offers(&self, filter: GoodsFilter, limit: usize) -> Result<Vec<ReplicaOffer>> {
        Ok(self.write()?.list_best_offers(filter).take(limit).cloned().collect())
    }

    /// Waits until the replica has reached `revision` and answers queries, and returns its revision then.
    /// Fails if the updates are interrupted.
    pub async fn wait_for_revision(&self, revision: Revision) -> Result<Revision> {
        let mut status = self.status.clone();
        let status = status.wait_for(|(current, freshness)| {
            freshness.error().is_some() || (*current >= revision && freshness.check_replica().is_ok())
        });
        let (current, freshness) =
            &*status.await.map_err(|_| Error::new(Reason::Unavailable, "the runtime has shut down"))?;
        freshness.error().map_or(Ok(*current), |error| Err(error.clone()))
    }
}

fn apply_update(replica: &RwLock<BookReplica>, update: Result<BookUpdate>) -> Revision {
    let mut replica = replica.write().expect("the update task does not panic");
    match update {
        Ok(BookUpdate::Snapshot(book)) => *replica = *book,
        Ok(BookUpdate::Frame { changes, last_revision, .. }) => replica.apply_frame(&changes, last_revision),
        Ok(BookUpdate::Invalidated) | Err(_) => {}
    }
    replica.revision()
}
