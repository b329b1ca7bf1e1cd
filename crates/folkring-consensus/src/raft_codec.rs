//! Raft messages in our own encoding, so that no bytes from the network reach the library's protobuf parser.

use folkring_wire::codec::decode_value;
use folkring_wire::sequencer::entry::LogEntry;
use folkring_wire::sequencer::membership::RaftId;
use folkring_wire::sequencer::message::RaftMessage;
use raft::eraftpb::{Entry, Message, MessageType};

use crate::storage::convert_snapshot;

/// The message types that peers may send, indexed by their code. Append only.
const MESSAGE_TYPES: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

pub fn encode_message(mut message: Message) -> RaftMessage {
    let type_code = MESSAGE_TYPES.iter().position(|&known| known == message.msg_type);
    RaftMessage {
        type_code: type_code.expect("proposals and reads are never forwarded") as u8,
        to: RaftId(message.to),
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject_hint: message.reject.then_some(message.reject_hint),
        is_leader_transfer: message.context == raft::CAMPAIGN_TRANSFER,
        entries: message.take_entries().into_iter().map(encode_entry).collect(),
        snapshot: message.snapshot.as_ref().map(|snapshot| decode_value(&snapshot.data)),
    }
}

/// Returns `None` for a type that this release does not know.
pub fn decode_message(message: RaftMessage, from: RaftId) -> Option<Message> {
    Some(Message {
        msg_type: *MESSAGE_TYPES.get(usize::from(message.type_code))?,
        from: from.0,
        to: message.to.0,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject_hint.is_some(),
        reject_hint: message.reject_hint.unwrap_or(0),
        context: if message.is_leader_transfer { raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
        entries: message.entries.into_iter().map(decode_entry).collect(),
        snapshot: message.snapshot.map(|snapshot| convert_snapshot(&snapshot, from, message.to)).into(),
        ..Message::default()
    })
}

pub fn encode_entry(entry: Entry) -> LogEntry {
    LogEntry { index: entry.index, term: entry.term, header: entry.context, transactions: entry.data }
}

pub fn decode_entry(entry: LogEntry) -> Entry {
    let LogEntry { index, term, header, transactions } = entry;
    Entry { index, term, context: header, data: transactions, ..Entry::default() }
}
