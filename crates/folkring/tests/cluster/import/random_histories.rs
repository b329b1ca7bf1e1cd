//! Compares imports with a model of docs/cli.md, in random histories of one member's offers with one reference.

use std::ops::Range;

use folkring_api::encode_write;
use folkring_book::{Edit, Good, MemberId, OfferId, OfferTerms, Operation, StateEdit, Want};
use folkring_client::{Client, ClientOptions, v1};
use folkring_csv::{Import, OfferFile};
use futures::future::{join_all, poll_fn};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::support::start_cluster;

/// The only term in which offers differ.
const QUANTITIES: [u64; 3] = [100, 200, 300];
/// Only an owner's edit sets this quantity.
const OWNER_QUANTITY: u64 = 400;
const IMPORT_COUNT: usize = 12;

#[derive(Clone, Copy, Debug)]
struct Row {
    offer_id: u64,
    quantity: u64,
}

#[derive(Debug)]
struct Offer {
    offer_id: u64,
    quantity: u64,
    is_open: bool,
    imported_quantities: Vec<u64>,
}

impl Offer {
    fn can_represent(&self, quantity: u64) -> bool {
        self.quantity == quantity || self.imported_quantities.contains(&quantity)
    }
}

/// The smallest number of `quantities` without an offer if each of `offers` represents at most one, by Hall's theorem.
fn count_new_rows(quantities: &[u64], offers: &[&Offer]) -> usize {
    let compute_deficit = |mask: u32| {
        let subset = Vec::from_iter(
            (0..).zip(QUANTITIES).filter(|(index, _)| mask & (1 << index) != 0).map(|pair| pair.1),
        );
        let offers =
            offers.iter().filter(|offer| subset.iter().any(|&quantity| offer.can_represent(quantity)));
        quantities.iter().filter(|quantity| subset.contains(quantity)).count().saturating_sub(offers.count())
    };
    (0..1 << QUANTITIES.len()).map(compute_deficit).max().unwrap()
}

struct History<'a> {
    client: &'a Client,
    member_id: MemberId,
    random: StdRng,
    rows: Vec<Row>,
    offers: Vec<Offer>,
    /// Numbers new rows and the owner's requests.
    last_number: u64,
}

impl History<'_> {
    fn change_file(&mut self) {
        let quantity = *QUANTITIES.choose(&mut self.random).unwrap();
        let index = self.random.random_range(0..=self.rows.len());
        self.last_number += 1;
        match (self.random.random_range(0..8), self.rows.get_mut(index)) {
            (0, _) | (_, None) => self.rows.insert(index, Row { offer_id: self.last_number, quantity }),
            // An open offer without a row would make every new row ambiguous.
            (1, Some(row))
                if self.offers.iter().any(|offer| offer.offer_id == row.offer_id && !offer.is_open) =>
            {
                self.rows.remove(index);
            }
            (_, Some(row)) => row.quantity = quantity,
        }
    }

    async fn write_offer(&mut self, operation: Operation) -> v1::Offer {
        self.last_number += 1;
        let result =
            self.client.write(encode_write(&self.last_number.to_string().as_str().into(), &operation)).await;
        *result.offer.expect(&result.message)
    }

    /// Posts, edits, fills or cancels an offer through the API.
    async fn change_offer(&mut self) {
        let (member_id, quantity) = (self.member_id, *QUANTITIES.choose(&mut self.random).unwrap());
        let open_offers = Vec::from_iter(self.offers.iter().filter(|offer| offer.is_open));
        let action = self.random.random_range(0..8);
        let Some(offer) = open_offers.choose(&mut self.random).filter(|_| action > 0) else {
            let wants = [2, 3].map(|good| Want { good: Good(good), limit_give: 1, limit_receive: 1 });
            let terms = OfferTerms {
                member_id,
                give_good: Good(1),
                quantity,
                wants: wants.into_iter().collect(),
                client_reference: "box".into(),
                ..OfferTerms::default()
            };
            let offer_id = self.write_offer(Operation::Post(terms)).await.offer_id;
            return self.rows.push(Row { offer_id, quantity });
        };
        let offer_id = OfferId(offer.offer_id);
        let quantity =
            *[offer.quantity, quantity, OWNER_QUANTITY, OWNER_QUANTITY].choose(&mut self.random).unwrap();
        let state = StateEdit { quantity: Some(quantity), ..StateEdit::default() };
        let edit = Edit { state, wants: None, client_reference: None };
        self.write_offer(Operation::Edit { member_id, offer_id, edit }).await;
        match action {
            1..=3 => drop(self.write_offer(Operation::Cancel { member_id, offer_id }).await),
            4 => drop(self.write_offer(Operation::Fill { member_id, offer_id, quantity }).await),
            _ => {}
        }
    }

    /// The member's offers in the order of their posts. `is_imported` says whether an import made the changes to `self.offers`.
    async fn read_offers(&self, is_imported: bool) -> Vec<Offer> {
        let request = v1::ListMemberOffersRequest {
            member_id: self.member_id.0,
            status: "all".into(),
            ..Default::default()
        };
        let offers = self.client.list_member_offers(request).await.unwrap().offers;
        Vec::from_iter(offers.iter().enumerate().map(
            |(index, offer @ &v1::Offer { offer_id, quantity, .. })| {
                let old = self.offers.get(index);
                let mut imported_quantities = old.map_or(Vec::new(), |old| old.imported_quantities.clone());
                imported_quantities.extend(
                    (is_imported && old.is_none_or(|old| old.quantity != quantity)).then_some(quantity),
                );
                Offer {
                    offer_id,
                    quantity,
                    is_open: offer.status() == v1::OfferStatus::Open,
                    imported_quantities,
                }
            },
        ))
    }

    async fn prepare_import(&mut self) -> folkring_csv::Result<Import> {
        let mut text =
            "offer_ref,member_id,give_good,quantity,want_good,limit_give,limit_receive,offer_id\n".to_owned();
        for Row { offer_id, quantity } in &self.rows {
            let mut goods = [2, 3];
            goods.shuffle(&mut self.random);
            text.extend(
                goods.map(|good| format!("box,{},1,{quantity},{good},1,1,{offer_id}\n", self.member_id)),
            );
        }
        Import::prepare(OfferFile::read(text.as_bytes(), Default::default())?, self.client, true).await
    }

    /// Runs one import, which may follow an interrupted one or have a concurrent one.
    async fn run_import(&mut self) -> folkring_csv::Result<()> {
        let mut import = Box::pin(self.prepare_import().await?.write_offers(self.client, drop));
        match self.random.random_range(0..4) {
            0 => {
                let mut polls = 0..self.random.random_range(0..8);
                poll_fn(|context| match import.as_mut().poll(context).map_ok(drop) {
                    std::task::Poll::Pending if polls.next().is_none() => Ok(()).into(),
                    poll => poll,
                })
                .await?;
                drop(import);
                self.prepare_import().await?.write_offers(self.client, drop).await?;
            }
            1 => {
                let concurrent_import = self.prepare_import().await?.write_offers(self.client, drop);
                futures::try_join!(import, concurrent_import)?;
            }
            _ => drop(import.await?),
        }
        Ok(())
    }

    /// Puts the id of each open offer into a row, as a user does who is asked for it. Some offers whose terms identify them
    /// stay unnamed. Returns the quantity that each offer must have after the import, and the rows without an open offer.
    fn pair_open_offers(&mut self) -> (Vec<u64>, Vec<Row>) {
        let is_named = |row: &Row| self.offers.iter().any(|offer| offer.offer_id == row.offer_id);
        let (mut named_rows, mut unnamed_rows): (Vec<_>, Vec<_>) =
            self.rows.iter_mut().partition(|row| is_named(row));
        let (mut quantities, mut added_rows) = (Vec::new(), Vec::new());
        for &Offer { offer_id, mut quantity, is_open, .. } in &self.offers {
            if !is_open {
            } else if let Some(index) = named_rows.iter().position(|row| row.offer_id == offer_id) {
                quantity = named_rows.remove(index).quantity;
            } else if let Some(index) = unnamed_rows.iter().position(|row| row.quantity == quantity) {
                let row = unnamed_rows.remove(index);
                row.offer_id = if self.random.random_bool(0.6) { offer_id } else { row.offer_id };
            } else {
                added_rows.push(Row { offer_id, quantity: QUANTITIES[0] });
                quantity = QUANTITIES[0];
            }
            quantities.push(quantity);
        }
        let other_rows = Vec::from_iter(named_rows.into_iter().chain(unnamed_rows).map(|row| *row));
        self.rows.extend(added_rows);
        (quantities, other_rows)
    }

    /// The open offers that only their terms identify. Each keeps the last imported quantity that an unresolved row has, because
    /// it is still that row's offer if the owner has edited it since. `other_rows` have no open offer.
    fn list_unnamed_offers(&self, other_rows: &[Row]) -> Vec<Offer> {
        let offers = (self.offers.iter())
            .filter(|offer| offer.is_open && self.rows.iter().all(|row| row.offer_id != offer.offer_id));
        let unresolved_rows = other_rows.iter().filter(|row| {
            self.offers.iter().all(|offer| (offer.offer_id, offer.quantity) != (row.offer_id, row.quantity))
        });
        let quantities = Vec::from_iter(
            unresolved_rows.map(|row| row.quantity).chain(offers.clone().map(|offer| offer.quantity)),
        );
        Vec::from_iter(offers.map(|offer| {
            let last_quantity =
                offer.imported_quantities.iter().rfind(|quantity| quantities.contains(quantity));
            Offer { imported_quantities: Vec::from_iter(last_quantity.copied()), ..*offer }
        }))
    }

    async fn check_import(&mut self) -> anyhow::Result<()> {
        let (expected_quantities, mut rows) = self.pair_open_offers();
        let unnamed_offers = self.list_unnamed_offers(&rows);
        self.run_import().await?;
        let offers = self.read_offers(true).await;
        let quantities = Vec::from_iter(offers.iter().map(|offer| offer.quantity));
        let (old_quantities, posted_quantities) = quantities.split_at(self.offers.len());
        anyhow::ensure!(
            old_quantities == expected_quantities,
            "wrong edits: the quantities are {quantities:?}"
        );

        let mut closed_offers = Vec::from_iter(self.offers.iter().filter(|offer| !offer.is_open));
        closed_offers.retain(|offer| {
            let is_own_row =
                |row: &mut Row| row.offer_id == offer.offer_id && offer.can_represent(row.quantity);
            rows.extract_if(.., is_own_row).count() == 0
        });
        let mut row_quantities = Vec::from_iter(rows.iter().map(|row| row.quantity));
        row_quantities.extend(unnamed_offers.iter().map(|offer| offer.quantity));
        let candidates = Vec::from_iter(closed_offers.into_iter().chain(&unnamed_offers));
        let expected_count = count_new_rows(&row_quantities, &candidates);
        for quantity in posted_quantities {
            match row_quantities.iter().position(|other| other == quantity) {
                Some(index) if posted_quantities.len() <= expected_count => row_quantities.remove(index),
                _ => anyhow::bail!("an offer was posted again: the posts have {posted_quantities:?}"),
            };
        }
        let skipped_count = count_new_rows(&row_quantities, &candidates);
        anyhow::ensure!(skipped_count == 0, "a new row was skipped: the posts have {posted_quantities:?}");
        self.offers = offers;

        let report = self.prepare_import().await?.write_offers(self.client, drop).await?;
        let counts = [report.offer_count, report.added_count, report.updated_count];
        anyhow::ensure!(counts == [self.rows.len() as u64, 0, 0], "wrong repetition: {report:?}");
        Ok(())
    }
}

/// Returns a description of the first import that contradicts the model. `seed` is also the `member_id`.
async fn find_violation(client: &Client, seed: u64) -> Option<String> {
    let (random, rows) = (StdRng::seed_from_u64(seed), Vec::new());
    let mut history =
        History { client, member_id: MemberId(seed), random, rows, offers: Vec::new(), last_number: 0 };
    for _ in 0..IMPORT_COUNT {
        while history.rows.is_empty() || history.random.random_bool(0.7) {
            history.change_file();
        }
        if let Err(error) = history.check_import().await {
            return Some(format!("seed {seed}: {error}; {:?}; {:?}", history.rows, history.offers));
        }
        history.change_offer().await;
        history.offers = history.read_offers(false).await;
    }
    None
}

async fn check_histories(seeds: Range<u64>) {
    let cluster = start_cluster();
    let access = cluster.get_access().unwrap();
    let client = Client::connect(ClientOptions::new(access.endpoints, access.token, None)).await.unwrap();
    let results = join_all(seeds.map(|seed| find_violation(&client, seed))).await;
    let violations = Vec::from_iter(results.into_iter().flatten());
    assert!(violations.is_empty(), "{} histories failed:\n{}", violations.len(), violations.join("\n"));
}

#[tokio::test]
async fn imports_post_exactly_the_new_rows() {
    check_histories(0..24).await;
}

#[tokio::test]
#[ignore = "runs 1,000 histories"]
async fn imports_post_exactly_the_new_rows_of_many_members() {
    check_histories(40..1_040).await;
}
