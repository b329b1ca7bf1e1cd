//! The kinds of writes that counters distinguish.

use folkring_book::Operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OperationKind {
    Post,
    Edit,
    Fill,
    Cancel,
    CancelAll,
    Propose,
    DryRun,
    Put,
}

impl From<&Operation> for OperationKind {
    fn from(operation: &Operation) -> Self {
        match operation {
            _ if operation.is_dry_run() => Self::DryRun,
            Operation::Post(_) => Self::Post,
            Operation::Put(_) => Self::Put,
            Operation::Edit { .. } => Self::Edit,
            Operation::Fill { .. } => Self::Fill,
            Operation::Cancel { .. } | Operation::ReopenableCancel { .. } => Self::Cancel,
            Operation::CancelAll { .. } => Self::CancelAll,
            Operation::Propose(_) => Self::Propose,
        }
    }
}

impl OperationKind {
    pub const ALL: [Self; 8] = [
        Self::Post,
        Self::Edit,
        Self::Fill,
        Self::Cancel,
        Self::CancelAll,
        Self::Propose,
        Self::DryRun,
        Self::Put,
    ];

    pub fn is_trader_write(self) -> bool {
        !matches!(self, Self::Propose | Self::DryRun)
    }

    pub fn as_str(self) -> &'static str {
        ["post", "edit", "fill", "cancel", "cancel_all", "propose", "dry_run", "put"][self as usize]
    }
}
