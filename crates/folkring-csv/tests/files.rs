//! Reads files as people save them, and reads back what the export writes.

use folkring_book::{Good, MemberId, Offer, OfferId, OfferTerms, Want};
use folkring_csv::{FileFormat, OfferExport, OfferFile};

const HEADER: &str = "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive";
const ROWS: &str = "é,1,2,3000,4,5,6\nb,7,8,9,10,11,12\né,1,2,3000,13,14,15\n";

fn read_offers(bytes: impl AsRef<[u8]>) -> Result<Vec<OfferTerms>, String> {
    read_formatted_offers(bytes, FileFormat::default())
}

fn read_formatted_offers(bytes: impl AsRef<[u8]>, format: FileFormat) -> Result<Vec<OfferTerms>, String> {
    let file = OfferFile::read(bytes.as_ref(), format).map_err(|error| error.to_string())?;
    Ok(file.read_batches().flat_map(Result::unwrap).collect())
}

fn build_want(good: u32) -> Want {
    Want { good: Good(good), limit_give: u64::from(good) + 1, limit_receive: u64::from(good) + 2 }
}

#[test]
fn spreadsheet_variants_give_the_clean_result() {
    let clean = format!("{HEADER}\n{ROWS}");
    let expected = read_offers(&clean).unwrap();
    assert_eq!(
        (expected.len(), expected[0].quantity, &expected[0].wants[..]),
        (2, 3000, &[build_want(4), build_want(13)][..])
    );
    for variant in [
        clean.replace(',', ";").replace("3000", "3 000,00"),
        clean.replace(',', "\t"),
        clean.replace(',', " , "),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', ",,\n,,,\n\n"),
        clean.replace('\n', ",note\n"),
        clean.replace("3000", "\"3,000\""),
        clean.trim_end().to_owned(),
        format!("{HEADER},note\n{}", ROWS.trim_end()),
        format!("{HEADER},note\r\n{}", ROWS.replacen('\n', ",\r\n", 2)),
        format!("{HEADER}\n{}", ROWS.replace('\n', ",\n")),
        clean.lines().map(|line| line.rsplit(',').collect::<Vec<_>>().join(",") + "\n").collect(),
        format!("\u{feff}{clean}"),
        format!("Offers; by quantity, March\n\n{clean}"),
        format!("{}\n{ROWS}", HEADER.to_uppercase().replace('_', " ")),
    ] {
        assert_eq!(read_offers(&variant).as_ref(), Ok(&expected), "{variant:?}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_offers(utf16), Ok(expected));
}

#[test]
fn quoted_references_are_read_alike_with_any_line_ending_or_refused() {
    let rows = String::from_iter((0..4_000).map(|index| format!("\"box {index}\",1,1,10,2,1,1\n")));
    let expected = read_offers(format!("{HEADER}\n{rows}"));
    // The title moves each byte of a row to the end of the prefix that determines the line ending.
    for title_length in 0..30 {
        let text = format!("{}\n{HEADER}\n{rows}", "x".repeat(title_length)).replace('\n', "\r\r\n");
        assert!(read_offers(text) == expected, "title_length {title_length}");
    }
    for text in [
        format!("{HEADER}\n{rows}").replace('\n', "\n\r"),
        format!("{HEADER}\ra,1,1,1,2,1,1\rb,1,1,1,2,1,1\r\n\"c\",1,1,1,2,1,1\rd,1,1,1,2,1,1"),
    ] {
        assert!(read_offers(text).is_err_and(|message| message.contains("line endings")));
    }
}

#[test]
fn stated_format_gives_an_ambiguous_file_the_clean_result() {
    let expected = read_offers(format!("{HEADER},expires_at\né€,1,2,3000,4,5,6,2030-02-01\n"));
    let header = format!("{HEADER},expires_at\r\n").replace(',', ";");
    let cells = ";1;2;3.000;4;5,000;6;01/02/2030\r\n";
    let bytes = [header.as_bytes(), b"\xe9\x80", cells.as_bytes()].concat();
    let mut format = FileFormat::default();
    assert!(read_formatted_offers(&bytes, format).unwrap_err().contains("--encoding"));
    format.encoding = "utf-8".parse().ok();
    assert!(read_formatted_offers(&bytes, format).unwrap_err().contains("--encoding"));
    format.encoding = "windows-1252".parse().ok();
    assert!(read_formatted_offers(&bytes, format).unwrap_err().contains("--decimal-separator"));
    format.decimal_separator = ",".parse().ok();
    assert!(read_formatted_offers(&bytes, format).unwrap_err().contains("--date-order"));
    format.date_order = "dmy".parse().ok();
    assert_eq!(read_formatted_offers(&bytes, format), expected);

    let marked_text = format!("\u{feff}{header}é€{cells}");
    assert_eq!(read_formatted_offers(&marked_text, format), expected);
    format.date_order = "mdy".parse().ok();
    assert_eq!(read_formatted_offers(marked_text.replace("01/02/", "2.1."), format), expected);
    assert!(
        read_formatted_offers(marked_text.replace("01/02", "13/02"), format)
            .unwrap_err()
            .contains("--date-order")
    );
}

#[test]
fn errors_name_the_row_the_column_and_the_cause() {
    for (row, expected) in [
        ("c,1,2,3,4,0,6", "row 6, column limit_give: \"0\" is outside the range 1 to"),
        ("c,1,4294967296,3,4,5,6", "row 6, column give_good"),
        ("c,1,2,1.000,4,5,6", "row 6, column quantity: \"1.000\" is ambiguous"),
        ("c,1,2,3,4,5", "row 6, column limit_receive: the value is missing"),
        ("c,1,2,3,000,4,5,6", "row 6: 8 cells"),
        ("b,8,8,9,1,1,1", "row 6, column member_id: 8 conflicts with 7 in row 3"),
        (
            "B.,7,8,9,1,1,1",
            "row 6, column offer_ref: \"B.\" differs from \"b\" in row 3 only in its spelling",
        ),
        ("b,7,8,5,1,1,1", "row 6, column quantity: 5 conflicts with 9 in row 3"),
        ("4,7,8,9,1,1,1\n4.0,7,8,9,2,1,1", "row 7, column offer_ref: \"4.0\" differs from \"4\" in row 6"),
        ("#NAME?,1,2,3,4,5,6", "row 6, column offer_ref: \"#NAME?\" is a spreadsheet's error value"),
        ("1E+15,1,2,3,4,5,6", "row 6, column offer_ref: \"1E+15\" may have lost digits"),
        ("e\u{301},1,2,3000,1,1,1", "row 6, column offer_ref: \"e\\u{301}\" differs from \"é\" in row 2"),
        ("4.00638E+12,1,2,3,4,5,6", "row 6, column offer_ref: \"4.00638E+12\" may have lost digits"),
        ("\"c,1,2,3,4,5,6\nd,1,2,3,4,5,6", "row 6: a quotation mark is never closed"),
    ] {
        for terminator in ["\n", "\r\n"] {
            let message =
                read_offers(format!("{HEADER}\n{ROWS}\n{row}\n").replace('\n', terminator)).unwrap_err();
            assert!(message.starts_with(expected), "{message}");
        }
    }
    for (bytes, expected) in [
        (Vec::new(), "no header row"),
        (HEADER.replace("quantity", "amount").into(), "the header lacks quantity"),
        (format!("{HEADER},Expiry").into(), "rename it to expires_at"),
        (format!("{HEADER},quantity").into(), "twice"),
        (format!("{HEADER}\n{}", "a,1,1,1,1,1,1\n".repeat(1025)).into(), "row 1026"),
        (format!("{HEADER},offer_id\na,1,1,1,2,1,1,7\na,1,1,1,3,1,1\n").into(), "row 3, column offer_id"),
        (
            format!("{HEADER},offer_id\na,1,1,1,2,1,1,7\na,1,1,1,2,1,1,8\n").into(),
            "row 3, column offer_id: 8 conflicts with 7 in row 2, which also has offer_ref \"a\"",
        ),
        (format!("Title\n\na,1,1,1.5,2,1,1\n{HEADER}\n{ROWS}").into(), "row 3: an offer precedes the header"),
        (format!("{HEADER},note\na,1,1,1,500,2,3,4,\n").into(), "row 2: 9 cells"),
        (
            format!("{HEADER},lot_size\na,1,1,9,2,3,400,3\nb,1,1,9,2,3,4").into(),
            "row 3: the file may be truncated",
        ),
        ([HEADER.as_bytes(), b"\n\xe9,1,1,1,1,1,1"].concat(), "is not UTF-8"),
    ] {
        let message = read_offers(bytes).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn long_member_ids_that_all_end_in_zeros_are_an_error() {
    let build_file = |ids: &[u64]| {
        let rows = ids.iter().enumerate().map(|(index, id)| format!("r{index},{id},1,1,2,1,1\n"));
        format!("{HEADER}\n{}", String::from_iter(rows))
    };
    let rounded = build_file(&[7, 1_234_567_890_123_450_000]);
    assert!(read_offers(&rounded).unwrap_err().starts_with("row 3, column member_id"));
    assert!(
        read_formatted_offers(&rounded, FileFormat { has_exact_references: true, ..Default::default() })
            .is_ok()
    );
    for ids in [&[1_234_567_890_123_450_000, u64::MAX][..], &[1_234_567_890_123_450; 5], &[0, 10_u64.pow(18)]]
    {
        assert_eq!(read_offers(build_file(ids)).unwrap().len(), ids.len());
    }
}

#[test]
fn groups_distant_rows_of_a_file_that_exceeds_the_buffers() {
    let offer_count = 70_000;
    let rows = (0..2).flat_map(|good| {
        (0..offer_count)
            .map(move |index| format!("{index:064},{index},9,9,{good},{},{}\n", good + 1, good + 2))
    });
    let text = format!("{HEADER}\n{}", rows.collect::<String>());
    let batches: Vec<_> = OfferFile::read(text.as_bytes(), FileFormat::default())
        .unwrap()
        .read_batches()
        .map(Result::unwrap)
        .collect();
    assert!(batches.len() > 1);
    assert_eq!(batches.iter().flatten().count(), offer_count);
    assert!(batches.iter().flatten().all(|terms| terms.wants[..] == [build_want(0), build_want(1)]));
}

#[test]
fn export_contains_no_formula_and_round_trips() {
    assert_export_round_trips(
        &["=1+1", "'=1+1", "-5", "@a", "a;=b", " padded ", "\"quoted\",\r\n", "007", "1.2E+11", "#N/A"],
        &[],
    );
    let (long, shortened) = ("é".repeat(32), "é".repeat(27));
    let renamed = [
        "same (offer 1)".into(),
        "same (offer 2)".into(),
        format!("{shortened} (offer 3)"),
        format!("{shortened} (offer 4)"),
    ];
    assert_export_round_trips(&["same", "same", &long, &long], &renamed);
    assert_export_round_trips(&["similar", "Similar", "4", "4.0"], &[]);
}

/// `renamed` replaces the first references in the file.
fn assert_export_round_trips(references: &[&str], renamed: &[String]) {
    let (mut export, mut expected) = (OfferExport::default(), Vec::new());
    for (index, &reference) in (1..).zip(references) {
        let terms = OfferTerms {
            member_id: MemberId(u64::MAX),
            give_good: Good(3),
            quantity: 7,
            wants: [build_want(2), build_want(1)][..].into(),
            lot_size: index % 3,
            minimum_fill: index % 2,
            expires_at: (index > 4).then_some(1_900_000_000_123),
            client_reference: reference.into(),
        };
        expected.push(terms.clone());
        let offer = Offer {
            offer_id: OfferId(index),
            quantity: 10,
            filled_quantity: 3,
            member_id: terms.member_id,
            give_good: terms.give_good,
            wants: terms.wants,
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at,
            client_reference: terms.client_reference,
            ..Offer::default()
        };
        export.add_offer(offer).unwrap();
    }
    expected.iter_mut().zip(renamed).for_each(|(terms, reference)| terms.client_reference = reference.into());
    let mut bytes = Vec::new();
    export.write_csv(&mut bytes).unwrap();
    for record in csv::Reader::from_reader(&bytes[..]).records() {
        assert!(record.unwrap().iter().all(|cell| !cell.starts_with(['=', '+', '-', '@'])));
    }
    assert_eq!(read_offers(bytes), Ok(expected));
}
