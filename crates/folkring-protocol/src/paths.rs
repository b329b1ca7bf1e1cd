//! The paths by which the crates above this one still import the items of the roles' crates.

pub use folkring_role::background;
pub use folkring_role::{
    Action, Context, DiskCompletion, DiskJob, DiskLane, MAX_DERIVED_TICK_US, NodeConfig, RoleMachine,
};
pub use folkring_topology as topology;
pub use folkring_wire as wire;
pub use folkring_wire::{
    Channel, ClusterMap, Instant, MachineId, Message, NodeId, Role, Settings, ShardId, Stage, StageTimes,
};
pub use folkring_wire::{
    admin, batch, certification, codec, hints, map, message, query, status, task, validation,
};

pub mod shard {
    pub use folkring_shard::{Shard, ShardMessage};

    pub mod backup {
        pub use folkring_wire::backup::{BACKUP_FORMAT_VERSION, BackupPage, BackupRequest, BackupStart};
    }

    pub mod restore {
        pub use folkring_shard::restore::{ClusterRestore, RestoreError, StateDigest, find_export_times};
    }

    pub mod log_recovery {
        pub use folkring_wire::recovery::RecoveryRequest;
    }
}

pub mod sequencer {
    pub use folkring_consensus::durable_mark::DurableMark;
    pub use folkring_sequencer::Sequencer;
    pub use folkring_wire::admin::LOG_RECOVERY_TIMEOUT;
    pub use folkring_wire::status::{COMMIT_INDEX_GAUGE, LOST_LOG_CONDITION};
}

pub mod gateway {
    pub use folkring_gateway::{
        BatchSummary, Gateway, GatewayOutput, PageKey, PreparedBatch, ReadError, ReadRequest, ReadResponse,
        STREAMED_TICKET_FLAG, WriteClass, exchanges_pages, intake,
    };
    pub use folkring_wire::task::PreparedWrite;
}

pub mod proxy {
    pub use folkring_proxy::{Cache, CandidateEncoder, Proxy};
}

pub mod stream {
    pub use folkring_stream::ReportExpander;
    pub use folkring_wire::report::DurableReport;
    pub use folkring_wire::stream::{FetchReply, FetchRequest, PublisherMessage};
}

pub mod machine_log {
    pub use folkring_machine_log::MachineLog;
}
