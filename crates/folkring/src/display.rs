//! Tables and progress bars. Users' text is escaped, so it cannot break a table or control the terminal.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use folkring_api::Timestamp;
use folkring_client::v1::{self, Outcome, Reason};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::connection::get_advice;
use crate::globals::Globals;

const MAX_DISPLAYED_WANT_COUNT: usize = 4;

/// The bar is drawn on standard error, and only if that is a terminal.
pub fn create_progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// Returns `false` if the reader has closed the pipe.
pub fn print_line(text: &str) -> Result<bool> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Aligns tab-separated cells.
pub fn format_table(header: &str, rows: impl IntoIterator<Item = String>) -> String {
    let mut table = tabwriter::TabWriter::new(Vec::new());
    for row in std::iter::once(header.to_owned()).chain(rows) {
        writeln!(table, "{row}").expect("writing to a Vec cannot fail");
    }
    let bytes = table.into_inner().expect("writing to a Vec cannot fail");
    String::from_utf8_lossy(&bytes).lines().flat_map(|line| [line.trim_end(), "\n"]).collect()
}

pub fn format_timestamp(timestamp: Option<Timestamp>) -> String {
    timestamp.and_then(Timestamp::to_unix_ms).map_or("-".into(), folkring_csv::format_time)
}

pub fn format_reason_counts(reason_counts: &BTreeMap<impl Display, u64>) -> String {
    reason_counts.iter().map(|(reason, count)| format!("{count} {reason}")).collect::<Vec<_>>().join(", ")
}

/// Uses the syntax of `--want`.
pub fn format_wants(wants: &[v1::Want]) -> String {
    let shown = wants.iter().take(MAX_DISPLAYED_WANT_COUNT);
    let mut cells: Vec<_> =
        shown.map(|want| format!("{}:{}:{}", want.good, want.limit_give, want.limit_receive)).collect();
    if wants.len() > cells.len() {
        cells.push(format!("and {} more", wants.len() - cells.len()));
    }
    cells.join(" ")
}

pub fn format_offers(offers: &[v1::Offer]) -> String {
    let rows = offers.iter().map(|offer| {
        let v1::Offer { offer_id, version, member_id, give_good, quantity, filled_quantity, .. } = offer;
        format!(
            "{offer_id}\t{version}\t{}\t{member_id}\t{give_good}\t{quantity}\t{filled_quantity}\t{}\t{}\t{}\t{}\t{}\t{}",
            offer.status().as_str_name(),
            format_wants(&offer.wants),
            offer.lot_size,
            offer.minimum_fill,
            format_timestamp(offer.expires_at),
            offer.client_reference.escape_debug(),
            offer.offer_key().escape_debug()
        )
    });
    format_table(
        "OFFER\tVERSION\tSTATUS\tMEMBER\tGOOD\tQUANTITY\tFILLED\tWANTS\tLOT\tMINIMUM\tEXPIRES\tREFERENCE\tKEY",
        rows,
    )
}

pub fn format_change(change: &v1::OfferChange) -> String {
    let progress = format!(
        "revision {}  offer {}  {:9}  filled {}",
        change.version,
        change.offer_id,
        change.status().as_str_name(),
        change.filled_quantity
    );
    let Some(quantity) = change.quantity else { return progress };
    format!(
        "{progress} of {quantity}  member {} gives good {} for {}",
        change.member_id(),
        change.give_good(),
        format_wants(&change.wants)
    )
}

pub fn format_fills(fills: &[v1::FillRecord]) -> String {
    let rows = fills.iter().map(|fill| {
        let v1::FillRecord { revision, member_id, offer_id, give_quantity, give_good, .. } = fill;
        let received = match fill.receive_quantity {
            0 => "(owner's fill)".to_owned(),
            quantity => format!("{quantity} of good {}", fill.receive_good),
        };
        let [recipient, sender] = [(" to", fill.give_to_member_id), (" from", fill.receive_from_member_id)]
            .map(|(word, member_id)| member_id.map(|member_id| format!("{word} {member_id}")).unwrap_or_default());
        format!(
            "{revision}\t{}\t{member_id}\t{offer_id}\t{give_quantity} of good {give_good}{recipient}\t{received}{sender}\t{}\t{}\t{}",
            format_timestamp(fill.committed_at),
            fill.proposal_id.escape_debug(),
            fill.client_reference.escape_debug(),
            fill.offer_key().escape_debug()
        )
    });
    format_table("REVISION\tTIME\tMEMBER\tOFFER\tGAVE\tRECEIVED\tPROPOSAL\tREFERENCE\tKEY", rows)
}

pub fn format_receipt(receipt: &v1::Receipt) -> String {
    let rows = receipt.fills.iter().map(|fill| {
        format!(
            "  {}\t{}\t{}\t{} of good {}\t{} of good {}",
            fill.offer_id,
            fill.version,
            fill.member_id,
            fill.give_quantity,
            fill.give_good,
            fill.receive_quantity,
            fill.receive_good
        )
    });
    format!(
        "Revision {}, {}: proposal {:?} by {:?}\n{}",
        receipt.revision,
        format_timestamp(receipt.committed_at),
        receipt.proposal_id,
        receipt.solver,
        format_table("  OFFER\tVERSION\tMEMBER\tGIVES\tRECEIVES", rows)
    )
}

/// Prints the result and fails unless it is `COMMITTED` or `VALID`. `id_option` repeats the write safely.
pub fn print_write_result(globals: &Globals, result: &v1::WriteResult, id_option: &str) -> Result<()> {
    let is_success = matches!(result.outcome(), Outcome::Committed | Outcome::Valid);
    globals.print_result(result, || {
        let outcome = result.outcome().as_str_name();
        let mut lines = vec![if result.put_result() != v1::PutResult::Unspecified {
            format!("{outcome} at revision {}: {}", result.revision, result.put_result().as_str_name())
        } else if is_success {
            format!("{outcome} at revision {}", result.revision)
        } else {
            format!("{outcome} ({}): {}", result.reason().as_str_name(), result.message)
        }];
        lines.extend(result.offer.as_deref().map(|offer| format_offers(std::slice::from_ref(offer))));
        lines.extend(result.receipt.as_deref().map(format_receipt));
        lines.extend(get_advice(result.reason(), &result.message).map(str::to_owned));
        if result.outcome() == Outcome::Unknown && result.reason() != Reason::IdExpired {
            lines.push(format!("Repeat the command with {id_option}; it takes effect at most once."));
        }
        lines.join("\n")
    })?;
    if is_success { Ok(()) } else { Err(crate::ReportedFailure.into()) }
}
