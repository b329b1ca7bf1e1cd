//! Bearer tokens: PASETO `v4.public`, signed by the operator's secret key.
//!
//! A gateway holds only public keys, so a compromised gateway cannot issue tokens. This module checks signatures;
//! the gateway checks expiry and revocation on every request, because it caches verified claims.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use pasetors::Public;
use pasetors::keys::{AsymmetricKeyPair, AsymmetricPublicKey, AsymmetricSecretKey, Generate};
use pasetors::paserk::FormatAsPaserk;
use pasetors::token::UntrustedToken;
use pasetors::version4::{PublicToken, V4};
use serde::{Deserialize, Serialize};

pub const MAX_SUBJECT_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// May do everything.
    Admin,
    /// Writes and reads the offers and fills of one member, or of all members.
    Trader,
    /// Reads the book and proposes loops.
    Solver,
    /// Reads the status, metrics and fleet statistics, and nothing of the book.
    Monitor,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Admin => "admin",
            Self::Trader => "trader",
            Self::Solver => "solver",
            Self::Monitor => "monitor",
        })
    }
}

impl FromStr for Role {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        match name {
            "admin" => Ok(Self::Admin),
            "trader" => Ok(Self::Trader),
            "solver" => Ok(Self::Solver),
            "monitor" => Ok(Self::Monitor),
            _ => bail!("role {name:?} is not admin, trader, solver or monitor"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    pub token_id: String,
    /// The scope of request ids, and the name of a solver fleet.
    pub subject: String,
    pub role: Role,
    /// Restricts a trader to one member.
    pub member_id: Option<u64>,
    pub issued_at_ms: u64,
    pub expires_at_ms: u64,
    /// That of the newest cluster map that the issuer knew. Any later revocation of the subject covers the token.
    /// Release 0.1 refuses unknown claims, so 0 is omitted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revocation_version: u64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

/// Both keys in PASERK text form.
pub struct KeyPair {
    pub secret_key: String,
    pub public_key: String,
}

pub struct IssuedToken {
    pub token: String,
    pub token_id: String,
}

pub fn generate_key_pair() -> anyhow::Result<KeyPair> {
    let keys = AsymmetricKeyPair::<V4>::generate().ok().context("cannot generate a token key pair")?;
    let mut pair = KeyPair { secret_key: String::new(), public_key: String::new() };
    FormatAsPaserk::fmt(&keys.secret, &mut pair.secret_key)?;
    FormatAsPaserk::fmt(&keys.public, &mut pair.public_key)?;
    Ok(pair)
}

pub fn create_token(
    secret_key: &str,
    role: Role,
    subject: &str,
    member_id: Option<u64>,
    lifetime: Duration,
    revocation_version: u64,
) -> anyhow::Result<IssuedToken> {
    ensure!(
        (1..=MAX_SUBJECT_BYTES).contains(&subject.len()) && !subject.contains(char::is_control),
        "subject {subject:?} must have 1 to {MAX_SUBJECT_BYTES} bytes and no control character"
    );
    ensure!(
        member_id.is_none() || role == Role::Trader,
        "member_id applies only to role trader, not to {role}"
    );
    let issued_at_ms = get_unix_time_ms();
    let expires_at_ms = issued_at_ms + lifetime.min(MAX_LIFETIME).as_millis() as u64;
    let claims = Claims {
        token_id: generate_token_id(expires_at_ms),
        subject: subject.to_owned(),
        role,
        member_id,
        issued_at_ms,
        expires_at_ms,
        revocation_version,
    };
    Ok(IssuedToken { token: sign_claims(secret_key, &claims)?, token_id: claims.token_id })
}

/// `claims` must serialize as [`Claims`] do.
pub fn sign_claims(secret_key: &str, claims: &impl Serialize) -> anyhow::Result<String> {
    let secret_key = AsymmetricSecretKey::<V4>::try_from(secret_key.trim())
        .ok()
        .context("the token secret key is not a PASERK k4.secret key")?;
    PublicToken::sign(&secret_key, &serde_json::to_vec(claims)?, None, None)
        .ok()
        .context("cannot sign the token")
}

/// Ends each token id that contains an expiry. One in 2^32 of the random ids of release 0.1 ends so too.
const TOKEN_ID_SUFFIX: &str = "f01c0002";

/// Returns 60 random bits, the expiry in seconds and the suffix. With the expiry in the id, the cluster can drop a
/// revocation although the operator names only the id.
fn generate_token_id(expires_at_ms: u64) -> String {
    format!("{:015x}{:09x}{TOKEN_ID_SUFFIX}", rand::random::<u64>() >> 4, expires_at_ms.div_ceil(1_000))
}

/// Returns a Unix time in milliseconds at which the token has expired, if `token_id` contains one.
pub fn decode_expiry(token_id: &str) -> Option<u64> {
    let (digits, suffix) = token_id.get(15..)?.split_at_checked(9)?;
    let expires_at_s = u64::from_str_radix(digits, 16).ok()?;
    suffix.eq_ignore_ascii_case(TOKEN_ID_SUFFIX).then_some(expires_at_s * 1_000)
}

/// Keeps every expiry within the range of RFC 3339.
const MAX_LIFETIME: Duration = Duration::from_secs(1000 * 365 * 86_400);

/// Accepts tokens signed with any of several keys, so that a key can be rotated without an outage.
pub struct Verifier {
    public_keys: Vec<AsymmetricPublicKey<V4>>,
}

impl Verifier {
    pub fn new(public_keys: &[String]) -> anyhow::Result<Self> {
        let public_keys = public_keys
            .iter()
            .map(|key| AsymmetricPublicKey::<V4>::try_from(key.trim()))
            .collect::<Result<_, _>>()
            .ok()
            .context("a token public key is not a PASERK k4.public key")?;
        Ok(Self { public_keys })
    }

    /// Checks the signature only: the claims may be expired or revoked.
    pub fn verify_token(&self, token: &str) -> anyhow::Result<Claims> {
        let untrusted = UntrustedToken::<Public, V4>::try_from(token)
            .ok()
            .context("the token is not a v4.public token")?;
        let trusted = self
            .public_keys
            .iter()
            .find_map(|key| PublicToken::verify(key, &untrusted, None, None).ok())
            .context("the token was not signed by this cluster")?;
        serde_json::from_str(trusted.payload()).context("the token's claims are malformed")
    }
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_secs(60);

    #[test]
    fn verifies_token_with_any_configured_key_and_no_other() {
        let (old_keys, new_keys) = (generate_key_pair().unwrap(), generate_key_pair().unwrap());
        let issued = create_token(&new_keys.secret_key, Role::Trader, "shop", Some(7), LIFETIME, 0).unwrap();
        let public_keys = [old_keys.public_key, new_keys.public_key];

        let claims = Verifier::new(&public_keys).unwrap().verify_token(&issued.token).unwrap();
        assert_eq!((claims.subject.as_str(), claims.role, claims.member_id), ("shop", Role::Trader, Some(7)));
        assert_eq!(claims.token_id, issued.token_id);
        assert_eq!(claims.expires_at_ms - claims.issued_at_ms, 60_000);

        let error = Verifier::new(&public_keys[..1]).unwrap().verify_token(&issued.token).unwrap_err();
        assert_eq!(error.to_string(), "the token was not signed by this cluster");
    }

    #[test]
    fn token_id_contains_the_expiry_unless_it_is_wholly_random() {
        for (expires_at_ms, expected) in [(1, 1_000), (40_000_000_000_000, 40_000_000_000_000)] {
            let token_id = generate_token_id(expires_at_ms).to_uppercase();
            assert_eq!((token_id.len(), decode_expiry(&token_id)), (32, Some(expected)));
        }
        assert_eq!(decode_expiry("8c1f6b0e5a7d4f3200000000a4b5c6d7"), None);
    }

    #[test]
    fn refuses_invalid_subject_and_member_id_on_other_roles() {
        let secret_key = generate_key_pair().unwrap().secret_key;
        assert!(create_token(&secret_key, Role::Solver, "fleet", Some(7), LIFETIME, 0).is_err());
        for subject in ["", "a\nb", &"x".repeat(65)] {
            assert!(create_token(&secret_key, Role::Solver, subject, None, LIFETIME, 0).is_err());
        }
    }
}
