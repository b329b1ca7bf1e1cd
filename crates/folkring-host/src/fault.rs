//! The faults that a local cluster records in each machine's `faults.json`, and that its nodes apply.

use std::collections::BTreeMap;

use folkring_wire::MachineId;
use serde::{Deserialize, Serialize};

/// Network faults affect the links between nodes of different machines. Only `Delay` and `BandwidthLimit` also
/// affect clients' connections.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Fault {
    /// SIGKILL of all processes. Peers see their connections close, and unsynced writes survive.
    Kill,
    /// The machine falls silent without closing its connections, and restarts without its unsynced writes.
    PowerLoss,
    /// SIGSTOP of all processes.
    Pause,
    /// Each sync takes the time of two operations at `iops`.
    SlowDisk { iops: u32 },
    /// This share of the machine's writes waits for a retransmission.
    PacketLoss { percent: f64 },
    /// Everything that the machine sends arrives this much later.
    Delay { milliseconds: f64 },
    /// The machine sends at most this rate in total, and receives at most this rate.
    BandwidthLimit { mbit_per_s: f64 },
    /// The machines with this fault reach only each other.
    Partition,
    /// The machines with this fault receive from the others but cannot send to them.
    OneWayPartition,
    /// The machine falls silent and loses its data directory.
    Destroy,
}

/// The current fault of each faulty machine.
pub type ActiveFaults = BTreeMap<MachineId, Fault>;
