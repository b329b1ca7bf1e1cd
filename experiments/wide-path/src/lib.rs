//! Reads a recorded history for `acknowledgement_estimate`.

pub mod trace;
