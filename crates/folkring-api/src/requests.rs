//! Conversions of writes. Range checks belong to `WriteRequest::check_structure`, not to this module.

use folkring_book::{
    Edit, Good, Leg, MemberId, OfferId, OfferTerms, Operation, Proposal, Put, Reopen, RequestId, Revision,
    StateEdit, VersionCheck,
};

use crate::records::{decode_wants, encode_wants};
use crate::timestamp::decode_time;
use crate::v1::tagged_write::Operation as Write;
use crate::{ConversionError, Timestamp, v1};

impl From<&Leg> for v1::Leg {
    fn from(leg: &Leg) -> Self {
        Self {
            offer_id: leg.offer_id.0,
            version: leg.version.0,
            quantity: leg.quantity,
            want_index: leg.want_index,
        }
    }
}

impl From<v1::Leg> for Leg {
    fn from(leg: v1::Leg) -> Self {
        let v1::Leg { offer_id, version, quantity, want_index } = leg;
        Self { offer_id: OfferId(offer_id), version: Revision(version), quantity, want_index }
    }
}

pub fn encode_write(request_id: &RequestId, operation: &Operation) -> Write {
    let request_id = request_id.to_string();
    match *operation {
        Operation::Post(ref terms) => Write::Post(v1::PostOfferRequest {
            request_id,
            member_id: terms.member_id.0,
            give_good: terms.give_good.0,
            quantity: terms.quantity,
            wants: encode_wants(&terms.wants),
            lot_size: terms.lot_size,
            minimum_fill: terms.minimum_fill,
            expires_at: terms.expires_at.map(Timestamp::from_unix_ms),
            client_reference: terms.client_reference.as_str().to_owned(),
        }),
        Operation::Put(ref put) => Write::Put(v1::PutOfferRequest {
            request_id,
            member_id: put.terms.member_id.0,
            offer_key: put.offer_key.as_str().to_owned(),
            give_good: put.terms.give_good.0,
            quantity: put.terms.quantity,
            wants: encode_wants(&put.terms.wants),
            lot_size: put.terms.lot_size,
            minimum_fill: put.terms.minimum_fill,
            expires_at: put.terms.expires_at.map(Timestamp::from_unix_ms),
            client_reference: put.terms.client_reference.as_str().to_owned(),
            reopen: put.reopen == Reopen::Always,
            reopen_unless_cancelled: put.reopen == Reopen::UnlessCancelled,
            quantity_is_remaining: put.quantity_is_remaining,
            create_only: put.create_only,
            adopt_offer_id: put.adopt_offer_id.map(|offer_id| offer_id.0),
            dry_run: put.dry_run,
        }),
        Operation::Edit { member_id, offer_id, ref edit } => Write::Edit(v1::EditOfferRequest {
            request_id,
            member_id: member_id.0,
            offer_id: offer_id.0,
            quantity: edit.state.quantity,
            wants: match edit.wants.as_ref().map(|wants| &wants[..]) {
                // An empty list would mean "unchanged", so an invalid edit is sent with an invalid alternative.
                Some([]) => vec![v1::Want::default()],
                wants => encode_wants(wants.unwrap_or_default()),
            },
            lot_size: edit.state.lot_size,
            minimum_fill: edit.state.minimum_fill,
            expires_at: edit.state.expires_at.flatten().map(Timestamp::from_unix_ms),
            client_reference: edit.client_reference.as_deref().map(str::to_owned),
            clear_expires_at: edit.state.expires_at == Some(None),
            expected_version: edit.state.expected_version.map(|version| version.0),
        }),
        Operation::Fill { member_id: MemberId(member_id), offer_id: OfferId(offer_id), quantity } => {
            Write::Fill(v1::FillOfferRequest { request_id, member_id, offer_id, quantity })
        }
        Operation::Cancel { member_id: MemberId(member_id), offer_id: OfferId(offer_id) }
        | Operation::ReopenableCancel { member_id: MemberId(member_id), offer_id: OfferId(offer_id) } => {
            let allow_reopen = matches!(operation, Operation::ReopenableCancel { .. });
            Write::Cancel(v1::CancelOfferRequest { request_id, member_id, offer_id, allow_reopen })
        }
        Operation::CancelAll { member_id: MemberId(member_id) } => {
            Write::CancelAll(v1::CancelAllOffersRequest { request_id, member_id })
        }
        Operation::Propose(ref proposal) => Write::Propose(v1::Proposal {
            proposal_id: request_id,
            legs: proposal.legs.iter().map(Into::into).collect(),
            version_check: match proposal.version_check {
                VersionCheck::Exact => v1::VersionCheck::Exact.into(),
                VersionCheck::SameTerms => v1::VersionCheck::SameTerms.into(),
            },
            dry_run: proposal.dry_run,
        }),
    }
}

/// A post and a put name these fields alike.
macro_rules! decode_terms {
    ($request:ident) => {
        OfferTerms {
            member_id: MemberId($request.member_id),
            give_good: Good($request.give_good),
            quantity: $request.quantity,
            wants: decode_wants($request.wants),
            lot_size: $request.lot_size,
            minimum_fill: $request.minimum_fill,
            expires_at: decode_time("expires_at", $request.expires_at)?,
            client_reference: $request.client_reference.into(),
        }
    };
}

pub fn decode_write(write: Write) -> Result<(RequestId, Operation), ConversionError> {
    let (request_id, operation) = match write {
        Write::Post(post) => (post.request_id, Operation::Post(decode_terms!(post))),
        Write::Put(request) => {
            let put = Put {
                reopen: decode_reopen(&request)?,
                offer_key: request.offer_key.into(),
                terms: decode_terms!(request),
                quantity_is_remaining: request.quantity_is_remaining,
                create_only: request.create_only,
                adopt_offer_id: request.adopt_offer_id.map(OfferId),
                dry_run: request.dry_run,
            };
            (request.request_id, Operation::Put(Box::new(put)))
        }
        Write::Edit(request) => {
            let (member_id, offer_id) = (MemberId(request.member_id), OfferId(request.offer_id));
            let state = decode_state_edit(&request)?;
            let wants = (!request.wants.is_empty()).then(|| decode_wants(request.wants));
            (
                request.request_id,
                Operation::Edit {
                    member_id,
                    offer_id,
                    edit: Edit { state, wants, client_reference: request.client_reference.map(Into::into) },
                },
            )
        }
        Write::Fill(v1::FillOfferRequest { request_id, member_id, offer_id, quantity }) => (
            request_id,
            Operation::Fill { member_id: MemberId(member_id), offer_id: OfferId(offer_id), quantity },
        ),
        Write::Cancel(v1::CancelOfferRequest { request_id, member_id, offer_id, allow_reopen: true }) => (
            request_id,
            Operation::ReopenableCancel { member_id: MemberId(member_id), offer_id: OfferId(offer_id) },
        ),
        Write::Cancel(v1::CancelOfferRequest { request_id, member_id, offer_id, allow_reopen: false }) => {
            (request_id, Operation::Cancel { member_id: MemberId(member_id), offer_id: OfferId(offer_id) })
        }
        Write::CancelAll(v1::CancelAllOffersRequest { request_id, member_id }) => {
            (request_id, Operation::CancelAll { member_id: MemberId(member_id) })
        }
        Write::Propose(v1::Proposal { proposal_id, legs, version_check, dry_run }) => {
            let legs = legs.into_iter().map(Into::into).collect();
            let version_check = decode_version_check(version_check)?;
            (proposal_id, Operation::Propose(Proposal { legs, version_check, dry_run }))
        }
    };
    Ok((request_id.as_str().into(), operation))
}

fn decode_reopen(request: &v1::PutOfferRequest) -> Result<Reopen, ConversionError> {
    match (request.reopen, request.reopen_unless_cancelled) {
        (false, false) => Ok(Reopen::Never),
        (false, true) => Ok(Reopen::UnlessCancelled),
        (true, false) => Ok(Reopen::Always),
        (true, true) => {
            Err(ConversionError("reopen is true, so reopen_unless_cancelled must be false".to_owned()))
        }
    }
}

fn decode_state_edit(request: &v1::EditOfferRequest) -> Result<StateEdit, ConversionError> {
    let expires_at = decode_time("expires_at", request.expires_at)?;
    if request.clear_expires_at && expires_at.is_some() {
        return Err(ConversionError("clear_expires_at is true, so expires_at must be omitted".to_owned()));
    }
    Ok(StateEdit {
        expected_version: request.expected_version.map(Revision),
        quantity: request.quantity,
        lot_size: request.lot_size,
        minimum_fill: request.minimum_fill,
        expires_at: (request.clear_expires_at || expires_at.is_some()).then_some(expires_at),
    })
}

fn decode_version_check(number: i32) -> Result<VersionCheck, ConversionError> {
    match v1::VersionCheck::try_from(number) {
        Ok(v1::VersionCheck::Exact) => Ok(VersionCheck::Exact),
        Ok(v1::VersionCheck::SameTerms) => Ok(VersionCheck::SameTerms),
        Err(_) => Err(ConversionError(format!("version_check {number} is not EXACT or SAME_TERMS"))),
    }
}
