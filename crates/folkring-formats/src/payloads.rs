//! Finds the byte strings inside the simulator's messages. They hold the encodings that the schema cannot show.

use std::cell::RefCell;
use std::rc::Rc;

use ciborium::Value;
use folkring_sim::{Envelope, MessageFate, Simulation};
use folkring_wire::Message;

/// Receives a copy of every message from now on.
pub fn record_messages(simulation: &mut Simulation) -> Rc<RefCell<Vec<Envelope>>> {
    let envelopes = Rc::new(RefCell::new(Vec::new()));
    let recorded = envelopes.clone();
    simulation.cluster.network.set_filter(move |Envelope { from, to, message }| {
        recorded.borrow_mut().push(Envelope { from: *from, to: *to, message: message.clone() });
        MessageFate::Deliver
    });
    envelopes
}

/// Each byte string that is not empty, with the variants and fields that lead to it, such as `Certify.candidates`.
pub fn list_payloads(message: &Message) -> Vec<(String, Vec<u8>)> {
    let mut payloads = Vec::new();
    collect_payloads(Value::serialized(message).unwrap(), "", &mut payloads);
    payloads
}

fn collect_payloads(value: Value, path: &str, payloads: &mut Vec<(String, Vec<u8>)>) {
    match value {
        Value::Bytes(bytes) if !bytes.is_empty() => {
            payloads.push((path.trim_start_matches('.').to_owned(), bytes))
        }
        Value::Array(elements) => {
            elements.into_iter().for_each(|element| collect_payloads(element, path, payloads))
        }
        Value::Map(entries) => {
            for (key, value) in entries {
                let path = key.as_text().map_or(path.to_owned(), |name| format!("{path}.{name}"));
                collect_payloads(value, &path, payloads);
            }
        }
        _ => {}
    }
}
