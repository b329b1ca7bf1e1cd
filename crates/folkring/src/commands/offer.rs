//! `folkring offer`.

use anyhow::{Context, Result, bail, ensure};
use folkring_api::{MAX_PAGE_SIZE, Timestamp};
use folkring_client::{Client, Operation, generate_request_id, v1};

use crate::connection::{check_revision, run_with_client};
use crate::display::{format_fills, format_offers, print_write_result};
use crate::globals::Globals;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Write(WriteCommand),
    /// Show offers by id, or the latest offer of a key, closed ones included
    Get {
        #[arg(required_unless_present = "offer_key", value_delimiter = ',')]
        offer_ids: Vec<u64>,
        /// Read at this revision instead of the current one
        #[arg(long)]
        revision: Option<u64>,
        /// Show the latest offer of this key
        #[arg(long, requires = "member_id", conflicts_with_all = ["offer_ids", "revision"])]
        offer_key: Option<String>,
        /// The member who owns the key
        #[arg(long, requires = "offer_key", conflicts_with = "offer_ids")]
        member_id: Option<u64>,
    },
    /// List a member's offers
    List {
        #[command(flatten)]
        listing: Listing,
        /// With `all`, closed offers are included
        #[arg(long, default_value = "open", value_parser = ["open", "all"])]
        status: String,
    },
    /// List a member's fills
    Fills {
        #[command(flatten)]
        listing: Listing,
        /// Only fills after this revision
        #[arg(long, value_name = "REVISION", default_value_t = 0)]
        after_revision: u64,
        /// Only fills at or after this time
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
        start_time: Option<Timestamp>,
        /// Only fills before this time
        #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
        end_time: Option<Timestamp>,
    },
}

#[derive(clap::Args)]
struct Listing {
    #[arg(long)]
    member_id: u64,
    /// Which entries come first
    #[arg(long, default_value = "oldest", value_parser = ["oldest", "newest"])]
    order: String,
    /// Print at most this many entries
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
}

#[derive(clap::Subcommand)]
enum WriteCommand {
    /// Create an offer
    #[command(mut_arg("quantity", |argument| argument.required(true)))]
    #[command(mut_arg("wants", |argument| argument.required(true)))]
    Post {
        #[command(flatten)]
        scope: Scope,
        /// The good to give
        #[arg(long)]
        give_good: u32,
        #[command(flatten)]
        terms: Terms,
        /// Text of up to 64 bytes that clearing ignores
        #[arg(long)]
        client_reference: Option<String>,
    },
    /// Create the offer of a key, or replace all of its terms
    #[command(mut_arg("quantity", |argument| argument.required(true)))]
    #[command(mut_arg("wants", |argument| argument.required(true)))]
    Put {
        /// 1 to 64 bytes that name at most one open offer of the member
        offer_key: String,
        #[command(flatten)]
        scope: Scope,
        /// The good to give
        #[arg(long)]
        give_good: u32,
        #[command(flatten)]
        terms: Terms,
        /// Text of up to 64 bytes that clearing ignores
        #[arg(long)]
        client_reference: Option<String>,
        #[command(flatten)]
        options: PutOptions,
    },
    /// Change an offer; omitted terms stay unchanged, and --want replaces all alternatives
    Edit {
        offer_id: u64,
        #[command(flatten)]
        scope: Scope,
        #[command(flatten)]
        terms: Terms,
        /// Replace the text that clearing ignores
        #[arg(long)]
        client_reference: Option<String>,
        /// Remove the expiry
        #[arg(long, conflicts_with = "expires_at")]
        clear_expires_at: bool,
        /// Reject the edit unless the offer has this version
        #[arg(long)]
        expected_version: Option<u64>,
    },
    /// Record a fill that the owner made outside a loop
    Fill {
        offer_id: u64,
        #[command(flatten)]
        scope: Scope,
        /// The quantity that was given
        #[arg(long)]
        quantity: u64,
    },
    /// Cancel an offer
    Cancel {
        offer_id: u64,
        #[command(flatten)]
        scope: Scope,
        /// Let a put with --reopen-unless-cancelled reopen the offer's key
        #[arg(long)]
        allow_reopen: bool,
    },
    /// Cancel all of a member's offers
    CancelAll {
        #[command(flatten)]
        scope: Scope,
    },
}

#[derive(clap::Args)]
struct Scope {
    /// The member who owns the offer
    #[arg(long)]
    member_id: u64,
    /// A command repeated with the same id takes effect at most once [default: a new UUIDv7]
    #[arg(long)]
    request_id: Option<String>,
}

#[derive(clap::Args)]
struct Terms {
    /// The lifetime total to give
    #[arg(long)]
    quantity: Option<u64>,
    /// Accept at least RECEIVE of GOOD for each GIVE given; repeat the option for alternatives
    #[arg(long = "want", value_name = "GOOD:GIVE:RECEIVE", value_parser = parse_want)]
    wants: Vec<v1::Want>,
    /// Every fill is a multiple of this
    #[arg(long)]
    lot_size: Option<u64>,
    /// Every fill is at least this, unless it takes the whole remainder
    #[arg(long)]
    minimum_fill: Option<u64>,
    /// A time such as 2030-01-31T18:00:00Z; without an offset it is UTC
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    expires_at: Option<Timestamp>,
}

#[derive(clap::Args)]
struct PutOptions {
    /// Create a new offer if the key's offer is closed
    #[arg(long)]
    reopen: bool,
    /// Like --reopen, except after a cancel without --allow-reopen
    #[arg(long, conflicts_with = "reopen")]
    reopen_unless_cancelled: bool,
    /// Treat --quantity as what remains, instead of as the lifetime total
    #[arg(long)]
    quantity_is_remaining: bool,
    /// Reject the put if the key's open offer has other terms
    #[arg(long)]
    create_only: bool,
    /// If the key is new, first give it to this offer
    #[arg(long, value_name = "OFFER_ID")]
    adopt_offer_id: Option<u64>,
    /// Report the result and the key's current offer, without effect
    #[arg(long)]
    dry_run: bool,
}

fn parse_want(text: &str) -> Result<v1::Want> {
    let [good, limit_give, limit_receive] = text.split(':').collect::<Vec<_>>()[..] else {
        bail!("expected three numbers, such as 7:2:3")
    };
    Ok(v1::Want {
        good: good.parse()?,
        limit_give: limit_give.parse()?,
        limit_receive: limit_receive.parse()?,
    })
}

fn parse_timestamp(text: &str) -> Result<Timestamp, String> {
    folkring_csv::parse_time(text).map(Timestamp::from_unix_ms).map_err(|cause| format!("the value {cause}"))
}

pub fn run(arguments: Arguments, globals: &Globals) -> Result<()> {
    run_with_client(globals, async |client| match arguments.command {
        Command::Write(command) => {
            let request_id = command.get_scope().request_id.clone().unwrap_or_else(generate_request_id);
            ensure!(!request_id.is_empty(), "--request-id is empty; give 1 to 64 bytes or omit the option");
            let id_option = format!("--request-id {request_id}");
            print_write_result(globals, &client.write(command.into_operation(request_id)).await, &id_option)
        }
        Command::Get { offer_key: Some(offer_key), member_id: Some(member_id), .. } => {
            let keyed_offer = (client.get_offer_by_key(member_id, &offer_key).await?).with_context(|| {
                format!("member_id {member_id} has no offer with offer_key {offer_key:?}")
            })?;
            globals.print_result(&keyed_offer, || format_offers(keyed_offer.offer.as_slice()))
        }
        Command::Get { offer_ids, revision, .. } => {
            check_revision(&client, revision).await?;
            let list =
                client.get_offers(v1::GetOffersRequest { offer_ids: offer_ids.clone(), revision }).await?;
            ensure!(
                !list.offers.is_empty(),
                "no offer has an id in {offer_ids:?} at revision {}",
                list.revision
            );
            globals.print_result(&list, || format_offers(&list.offers))
        }
        Command::List { listing, status } => print_member_offers(&client, &listing, status, globals).await,
        Command::Fills { listing, after_revision, start_time, end_time } => {
            let request =
                v1::ListMemberFillsRequest { after_revision, start_time, end_time, ..Default::default() };
            print_member_fills(&client, &listing, request, globals).await
        }
    })
}

impl WriteCommand {
    fn get_scope(&self) -> &Scope {
        let (Self::Post { scope, .. }
        | Self::Put { scope, .. }
        | Self::Edit { scope, .. }
        | Self::Fill { scope, .. }
        | Self::Cancel { scope, .. }
        | Self::CancelAll { scope }) = self;
        scope
    }

    fn into_operation(self, request_id: String) -> Operation {
        let member_id = self.get_scope().member_id;
        match self {
            Self::Post { give_good, terms, client_reference, .. } => Operation::Post(v1::PostOfferRequest {
                request_id,
                member_id,
                give_good,
                quantity: terms.quantity.unwrap_or_default(),
                wants: terms.wants,
                lot_size: terms.lot_size.unwrap_or_default(),
                minimum_fill: terms.minimum_fill.unwrap_or_default(),
                expires_at: terms.expires_at,
                client_reference: client_reference.unwrap_or_default(),
            }),
            Self::Put { offer_key, give_good, terms, client_reference, options, .. } => {
                Operation::Put(v1::PutOfferRequest {
                    request_id,
                    member_id,
                    offer_key,
                    give_good,
                    quantity: terms.quantity.unwrap_or_default(),
                    wants: terms.wants,
                    lot_size: terms.lot_size.unwrap_or_default(),
                    minimum_fill: terms.minimum_fill.unwrap_or_default(),
                    expires_at: terms.expires_at,
                    client_reference: client_reference.unwrap_or_default(),
                    reopen: options.reopen,
                    reopen_unless_cancelled: options.reopen_unless_cancelled,
                    quantity_is_remaining: options.quantity_is_remaining,
                    create_only: options.create_only,
                    adopt_offer_id: options.adopt_offer_id,
                    dry_run: options.dry_run,
                })
            }
            Self::Edit { offer_id, terms, client_reference, clear_expires_at, expected_version, .. } => {
                let Terms { quantity, wants, lot_size, minimum_fill, expires_at } = terms;
                Operation::Edit(v1::EditOfferRequest {
                    request_id,
                    member_id,
                    offer_id,
                    quantity,
                    wants,
                    lot_size,
                    minimum_fill,
                    expires_at,
                    clear_expires_at,
                    client_reference,
                    expected_version,
                })
            }
            Self::Fill { offer_id, quantity, .. } => {
                Operation::Fill(v1::FillOfferRequest { request_id, member_id, offer_id, quantity })
            }
            Self::Cancel { offer_id, allow_reopen, .. } => {
                Operation::Cancel(v1::CancelOfferRequest { request_id, member_id, offer_id, allow_reopen })
            }
            Self::CancelAll { .. } => {
                Operation::CancelAll(v1::CancelAllOffersRequest { request_id, member_id })
            }
        }
    }
}

impl Listing {
    /// The size of the page after `entry_count` entries, which is 0 at the limit.
    fn get_page_size(&self, entry_count: usize) -> u32 {
        self.limit.unwrap_or(u64::MAX).saturating_sub(entry_count as u64).min(MAX_PAGE_SIZE as u64) as u32
    }
}

async fn print_member_offers(
    client: &Client,
    listing: &Listing,
    status: String,
    globals: &Globals,
) -> Result<()> {
    let (member_id, order, page_size) = (listing.member_id, listing.order.clone(), listing.get_page_size(0));
    let mut request =
        v1::ListMemberOffersRequest { member_id, order, status, page_size, ..Default::default() };
    let mut list = client.list_member_offers(request.clone()).await?;
    while !list.next_page_token.is_empty()
        && let page_size @ 1.. = listing.get_page_size(list.offers.len())
    {
        (request.page_size, request.page_token) = (page_size, list.next_page_token);
        let page = client.list_member_offers(request.clone()).await?;
        list.offers.extend(page.offers);
        list.next_page_token = page.next_page_token;
    }
    globals.print_result(&list, || format_offers(&list.offers))
}

async fn print_member_fills(
    client: &Client,
    listing: &Listing,
    bounds: v1::ListMemberFillsRequest,
    globals: &Globals,
) -> Result<()> {
    let (member_id, order, page_size) = (listing.member_id, listing.order.clone(), listing.get_page_size(0));
    let mut request = v1::ListMemberFillsRequest { member_id, order, page_size, ..bounds };
    let mut list = client.list_member_fills(request.clone()).await?;
    while !list.next_page_token.is_empty()
        && let page_size @ 1.. = listing.get_page_size(list.fills.len())
    {
        (request.page_size, request.page_token) = (page_size, list.next_page_token);
        let page = client.list_member_fills(request.clone()).await?;
        list.fills.extend(page.fills);
        list.next_page_token = page.next_page_token;
    }
    globals.print_result(&list, || format_fills(&list.fills))
}
