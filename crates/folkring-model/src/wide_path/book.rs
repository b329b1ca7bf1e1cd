//! The serial rules with which the models compare their results. They are those of `folkring-book`, without prices, lot
//! sizes and posts. Each offer has its own member, shard and cache partition.

pub(super) const OFFER_COUNT: usize = 3;
/// The total that an edit sets. It exceeds every initial quantity, so it can remove the cause of a rejection.
const EDITED_QUANTITY: u8 = 4;

pub(super) type Book = [Offer; OFFER_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Offer {
    pub version: u8,
    pub terms_version: u8,
    /// Stands for the wants: the revision of the last edit that replaced them.
    pub wants_version: u8,
    pub quantity: u8,
    pub filled_quantity: u8,
    pub is_cancelled: bool,
}

/// A leg fills a quantity of 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// Over the offers 0 and 1.
    ExactLoop {
        versions: [u8; 2],
    },
    /// It names version 0 of both offers.
    SameTermsLoop {
        offers: [u8; 2],
    },
    Fill {
        offer: u8,
        quantity: u8,
    },
    Edit {
        offer: u8,
        replaces_wants: bool,
    },
    /// On a closed offer it commits without a change, like a cancel-all that finds no open offer.
    Cancel {
        offer: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Rejection {
    Permanent,
    /// A later edit can remove the cause, so the rejection is final only if it is logged under the request id.
    Temporary,
}

pub(super) fn create_book(quantities: [u8; OFFER_COUNT]) -> Book {
    quantities.map(|quantity| Offer { quantity, ..Offer::default() })
}

impl Offer {
    pub fn is_open(&self) -> bool {
        !self.is_cancelled && self.filled_quantity < self.quantity
    }
}

impl Operation {
    pub(super) fn list_offers(self) -> impl Iterator<Item = usize> + Clone {
        let (offers, offer_count) = match self {
            Self::ExactLoop { .. } => ([0, 1], 2),
            Self::SameTermsLoop { offers } => (offers, 2),
            Self::Fill { offer, .. } | Self::Edit { offer, .. } | Self::Cancel { offer } => ([offer; 2], 1),
        };
        offers.into_iter().take(offer_count).map(usize::from)
    }

    pub(super) fn is_cancel(self) -> bool {
        matches!(self, Self::Cancel { .. })
    }

    /// Returns the offer with `offer_index` after this operation commits at `revision`.
    pub(super) fn apply_to_offer(
        self,
        offer_index: usize,
        offer: Offer,
        revision: u8,
    ) -> Result<Offer, Rejection> {
        let next = Offer { version: revision, ..offer };
        let fill_offer = |quantity| Offer { filled_quantity: offer.filled_quantity + quantity, ..next };
        match self {
            Self::Cancel { .. } if offer.is_open() => Ok(Offer { is_cancelled: true, ..next }),
            Self::Cancel { .. } => Ok(offer),
            _ if !offer.is_open() => Err(Rejection::Permanent),
            Self::ExactLoop { versions } if versions[offer_index] != offer.version => {
                Err(Rejection::Permanent)
            }
            Self::SameTermsLoop { .. } if offer.terms_version != 0 => Err(Rejection::Permanent),
            Self::ExactLoop { .. } | Self::SameTermsLoop { .. } => Ok(fill_offer(1)),
            Self::Fill { quantity, .. } if offer.filled_quantity + quantity > offer.quantity => {
                Err(Rejection::Temporary)
            }
            Self::Fill { quantity, .. } => Ok(fill_offer(quantity)),
            Self::Edit { replaces_wants, .. } => Ok(Offer {
                terms_version: revision,
                wants_version: if replaces_wants { revision } else { offer.wants_version },
                quantity: EDITED_QUANTITY,
                ..next
            }),
        }
    }

    pub(super) fn apply_to_book(self, book: &Book, revision: u8) -> Result<Book, Rejection> {
        let mut next = *book;
        for offer_index in self.list_offers() {
            next[offer_index] = self.apply_to_offer(offer_index, book[offer_index], revision)?;
        }
        Ok(next)
    }
}
