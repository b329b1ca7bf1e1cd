//! A write path on which no machine handles the whole log. `journal/wide-path-design.md`
//! specifies it, and `journal/wide-path-model.md` has the counterexamples.
//!
//! One model of the whole path would be too large to search. Each of these assumes what the others prove:
//!
//! | Model | It proves | It assumes |
//! |---|---|---|
//! | [`thin_leader`] | Decisions from keys and partitioned caches equal those of a serial book. | A write that a reply has shown stays in the log. |
//! | [`stable_prefix`] | A recovery keeps what replies have shown, and leaves a serial history. | The log is serial, and shards receive the same bytes. |
//! | [`map_change`] | That also holds across a slot move, and a map cannot stop the replicas. | The same |
//! | [`stripe`] | Shards receive the same bytes of an ordered body, or a recovery continues without it. | A recovery may start at any time. |
//! | [`body_bounds`] | A log server deletes no body that an unstable or later entry names, although no entry records the horizon. | Raft keeps committed entries. |
//! | [`hedged_write`] | `REFUSED` means that no copy commits. | An id commits at most once. |

pub mod body_bounds;
mod book;
pub mod hedged_write;
pub mod map_change;
pub mod stable_prefix;
pub mod stripe;
pub mod thin_leader;

pub use self::book::Operation;

/// Ends `next_state` with `?` unless the action is enabled.
fn require(is_enabled: bool) -> Option<()> {
    is_enabled.then_some(())
}
