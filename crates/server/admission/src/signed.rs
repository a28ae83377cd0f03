//! Signed tokens: JWTs that the holder of a registered key makes for some owners.
//!
//! A token's `kid` is its signer's public key, so anybody can check the signature. That proves only who signed it. What the signer
//! may do, and whether it has been revoked, is for the [keyring](crate::Keyring) to say.
//!
//! A signature is checked once, and last. Good ones are rationed here for each key. Forged ones are rationed by the API for all
//! keys together, since a forger could otherwise use up the ration of any key that it names.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use hashlink::LruCache;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, TokenData, crypto, dangerous};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tollgate_api::{Denied, Scope};
use tollgate_directory::Credential;
use tollgate_payment::{Address, LedgerId, PublicKey, SecretKey};

use crate::clocks::TimeSpan;

/// The longest that a token may have left to live.
pub const MAX_SIGNED_LIFE_S: u64 = 3600;
/// The most owners that a token may name.
pub const MAX_SIGNED_OWNERS: usize = 16;
/// By how much the signer's clock may be ahead.
const CLOCK_SLACK_S: u64 = 60;
const MAX_TOKEN_BYTES: usize = 4096;
/// Each takes under a kilobyte.
const REMEMBERED_TOKENS: usize = 32_768;
/// For each key. That is about a tenth of a core.
const NEW_TOKENS_PER_S: u32 = 2000;
/// What precedes an Ed25519 seed in PKCS #8, by RFC 8410.
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// What a signed token says. Other claims are ignored.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Claims {
    /// It must name the ledger's ID.
    pub aud: Audience,
    /// When it expires, in Unix seconds.
    pub exp: u64,
    /// When it begins.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nbf: Option<u64>,
    /// Addresses, or keys in hexadecimal.
    pub owners: Vec<String>,
    /// Separated by spaces. Without it, the token has all of its key's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

/// RFC 7519 allows both forms, and some libraries write only the second.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Audience {
    /// A ledger's ID.
    One(LedgerId),
    /// The token may be meant for other services too.
    Several(Vec<String>),
}

impl Audience {
    fn includes(&self, ledger: LedgerId) -> bool {
        match self {
            Self::One(one) => *one == ledger,
            Self::Several(all) => all.iter().any(|it| it.parse().is_ok_and(|it: LedgerId| it == ledger)),
        }
    }
}

impl Claims {
    /// Makes the token, with the 32 secret bytes of the signer's key.
    pub fn sign(&self, seed: &[u8; 32]) -> String {
        let kid = Some(SecretKey::from_seed(seed).public().to_string());
        let key = EncodingKey::from_ed_der(&[&PKCS8_PREFIX[..], seed].concat());
        jsonwebtoken::encode(&Header { kid, ..Header::new(Algorithm::EdDSA) }, self, &key)
            .expect("any 32 bytes are a seed")
    }

    fn check(&self, ledger: LedgerId, now_s: u64) -> Result<(), Denied> {
        let why = if !self.aud.includes(ledger) {
            "it is for another ledger"
        } else if self.exp <= now_s {
            return Err(Denied::Expired);
        } else if self.exp > now_s + MAX_SIGNED_LIFE_S + CLOCK_SLACK_S {
            "it has more than an hour to live"
        } else if self.nbf.is_some_and(|it| it > now_s + CLOCK_SLACK_S) {
            "its time has not come"
        } else if !(1..=MAX_SIGNED_OWNERS).contains(&self.owners.len()) {
            "it must name 1 to 16 owners"
        } else {
            return Ok(());
        };
        Err(Denied::Invalid(why))
    }
}

/// A token whose signature is good. It has only those of its scopes and owners that its key has too.
#[derive(Debug)]
pub struct SignedToken {
    /// The signer's public key.
    pub key: PublicKey,
    /// From this second on, it has expired.
    pub expires_unix_s: u64,
    /// Never empty.
    pub owners: BTreeSet<PublicKey>,
    /// No other than `pay` and `feed`.
    pub scopes: Vec<Scope>,
}

impl SignedToken {
    fn new(key: PublicKey, Claims { exp, owners, scope, .. }: Claims) -> Result<Self, Denied> {
        let owners = owners.iter().map(|it| Some(Address::parse_or_key(it).ok()?.0)).collect::<Option<_>>();
        let owners = owners.ok_or(Denied::Invalid("an owner is not an address"))?;
        let is_asked =
            |it: &Scope| scope.as_ref().is_none_or(|all| all.split(' ').any(|name| name.parse() == Ok(*it)));
        let scopes = [Scope::Pay, Scope::Feed].into_iter().filter(is_asked).collect();
        Ok(Self { key, expires_unix_s: exp, owners, scopes })
    }
}

/// The key that a token names as its signer's, which proves nothing. `None` for any other kind of token.
pub fn signer_of(token: &str) -> Option<PublicKey> {
    let is_jwt = token.len() <= MAX_TOKEN_BYTES && token.contains('.');
    let header = is_jwt.then(|| jsonwebtoken::decode_header(token))?.ok()?;
    header.kid?.parse().ok().filter(|key: &PublicKey| !key.is_weak())
}

type Outcome = Result<Arc<SignedToken>, Denied>;

/// Checks the signed tokens of one ledger, and remembers those that were used last.
pub struct Verifier {
    ledger: LedgerId,
    /// By the token's hash. Only those with a good signature are here.
    remembered: Mutex<LruCache<[u8; 32], Outcome>>,
    /// A second, and how many good signatures of each key were checked in it.
    checked: Mutex<(u64, HashMap<PublicKey, u32>)>,
}

impl Verifier {
    /// It takes only tokens whose audience is this ledger.
    pub fn new(ledger: LedgerId) -> Self {
        Self { ledger, remembered: Mutex::new(LruCache::new(REMEMBERED_TOKENS)), checked: Mutex::default() }
    }

    /// Whether [`verify`](Self::verify) might have to check a signature for this token.
    pub fn is_new(&self, token: &str) -> bool {
        signer_of(token).is_some() && !self.remembered.lock().contains_key(&Credential::hash(token))
    }

    /// `key` is the token's [`signer_of`].
    pub fn verify(&self, token: &str, key: PublicKey, now: TimeSpan) -> Result<Arc<SignedToken>, Denied> {
        let hash = Credential::hash(token);
        let remembered = self.remembered.lock().get(&hash).cloned();
        let signed = match remembered {
            Some(outcome) => outcome,
            None => {
                let outcome = SignedToken::new(key, self.read(token, key, now)?).map(Arc::new);
                self.remembered.lock().insert(hash, outcome.clone());
                outcome
            }
        }?;
        now.check_expiry(signed.expires_unix_s).map(|()| signed)
    }

    fn read(&self, token: &str, key: PublicKey, now: TimeSpan) -> Result<Claims, Denied> {
        let TokenData { header, claims } = dangerous::insecure_decode::<Claims>(token)
            .map_err(|_| Denied::Invalid("it needs `aud`, `exp` and `owners`, in their right forms"))?;
        if header.alg != Algorithm::EdDSA || header.crit.is_some() {
            return Err(Denied::Invalid("its algorithm must be EdDSA, with no `crit`"));
        }
        now.judge(|now_s| claims.check(self.ledger, now_s))?;
        let now_s = now.latest_s;
        if self.count(key, now_s, 0) >= NEW_TOKENS_PER_S {
            return Err(Denied::TooManyNewTokens);
        }
        let (message, signature) = token.rsplit_once('.').ok_or(Denied::Forged)?;
        let public = DecodingKey::from_ed_der(&key.0);
        if !crypto::verify(signature, message.as_bytes(), &public, Algorithm::EdDSA).unwrap_or(false) {
            return Err(Denied::Forged);
        }
        self.count(key, now_s, 1);
        Ok(claims)
    }

    /// Adds to the key's count of this second, and returns it.
    fn count(&self, key: PublicKey, now_s: u64, more: u32) -> u32 {
        let (second, counts) = &mut *self.checked.lock();
        // Threads may come with their readings of the clock out of order.
        if now_s > *second || now_s + 1 < *second {
            (*second, *counts) = (now_s, HashMap::new());
        }
        let count = counts.entry(key).or_default();
        *count += more;
        *count
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    const LEDGER: LedgerId = LedgerId([1; 16]);
    const NOW: u64 = 1_000_000;

    fn claims(number: u32) -> Claims {
        let mut owner = [9; 32];
        owner[..4].copy_from_slice(&number.to_be_bytes());
        let owners = vec![PublicKey(owner).to_string()];
        Claims { aud: Audience::One(LEDGER), exp: NOW + 3600, nbf: None, owners, scope: None }
    }

    fn judge(verifier: &Verifier, token: &str, now_s: u64) -> Result<(), Denied> {
        verifier.verify(token, signer_of(token).unwrap(), now_s.into()).map(drop)
    }

    #[test]
    fn a_remembered_token_expires() {
        let (verifier, token) = (Verifier::new(LEDGER), claims(0).sign(&[1; 32]));
        let verdicts = [0, 3599, 3600].map(|after| judge(&verifier, &token, NOW + after));
        assert_eq!(verdicts, [Ok(()), Ok(()), Err(Denied::Expired)]);
    }

    #[test]
    fn a_token_that_pyjwt_has_made_is_taken() {
        let token = concat!(
            "eyJhbGciOiJFZERTQSIsImtpZCI6IjhhODhlM2RkNzQwOWYxOTVmZDUyZGIyZDNjYmE1ZDcyY2E2NzA5YmYxZDk0MTIx",
            "YmYzNzQ4ODAxYjQwZjZmNWMiLCJ0eXAiOiJKV1QifQ.eyJhdWQiOiIwMTAxMDEwMTAxMDEwMTAxMDEwMTAxMDEwMTAxM",
            "DEwMSIsImV4cCI6MTAwMDYwMCwiaWF0IjoxMDAwMDAwLCJzdWIiOiJzaG9wIiwib3duZXJzIjpbIjA5MDkwOTA5MDkwO",
            "TA5MDkwOTA5MDkwOTA5MDkwOTA5MDkwOTA5MDkwOTA5MDkwOTA5MDkwOTA5MDkwOTA5MDkiXSwic2NvcGUiOiJmZWVkI",
            "n0.gVvDjOyTBbAs6bc2okdcyruQtgHr6eqlMl2R4lppP1gDV9gRsNVAmeFjv5SMBmSTBKkzxR0xQaSjNFyrv-1lDg",
        );
        let signed = Verifier::new(LEDGER).verify(token, signer_of(token).unwrap(), NOW.into()).unwrap();
        assert_eq!((signed.key, signed.expires_unix_s), (SecretKey::from_seed(&[1; 32]).public(), NOW + 600));
        assert_eq!((&signed.owners, &signed.scopes[..]), (&[PublicKey([9; 32])].into(), &[Scope::Feed][..]));
    }

    #[test]
    fn no_token_with_a_changed_character_is_taken() {
        let (verifier, token) = (Verifier::new(LEDGER), claims(0).sign(&[1; 32]));
        assert_eq!(judge(&verifier, &token, NOW), Ok(()));
        for at in 0..token.len() {
            let mut changed = token.clone();
            changed.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
            assert!(signer_of(&changed).is_none() || judge(&verifier, &changed, NOW).is_err(), "{changed}");
        }
        assert_eq!(verifier.remembered.lock().len(), 1);
    }

    /// Otherwise one token could be made into many, which would use up its key's ration.
    #[test]
    fn a_signature_has_only_one_spelling() {
        let (verifier, token) = (Verifier::new(LEDGER), claims(0).sign(&[1; 32]));
        let endings = (' '..='~').map(|last| format!("{}{last}", &token[..token.len() - 1]));
        let taken = endings
            .chain([format!("{token}==")])
            .filter(|it| signer_of(it).is_some() && judge(&verifier, it, NOW).is_ok());
        assert_eq!(Vec::from_iter(taken), [&*token]);
    }

    #[test]
    fn an_audience_may_be_a_list() {
        let verdicts = [LEDGER, LedgerId([2; 16])].map(|ledger| {
            let aud = Audience::Several(vec!["gateway".into(), ledger.to_string()]);
            judge(&Verifier::new(LEDGER), &Claims { aud, ..claims(0) }.sign(&[1; 32]), NOW)
        });
        assert_eq!(verdicts, [Ok(()), Err(Denied::Invalid("it is for another ledger"))]);
    }

    #[test]
    fn only_its_own_new_tokens_use_up_the_ration_of_a_key() {
        let (verifier, token) = (Verifier::new(LEDGER), |number| claims(number).sign(&[1; 32]));
        let stranger = claims(0).sign(&[2; 32]);
        let forged = [token(0).rsplit_once('.').unwrap().0, stranger.rsplit_once('.').unwrap().1].join(".");
        for number in 0..NEW_TOKENS_PER_S {
            assert_eq!(judge(&verifier, &forged, NOW), Err(Denied::Forged));
            assert_eq!(judge(&verifier, &token(number), NOW), Ok(()));
        }
        let late = token(NEW_TOKENS_PER_S);
        assert_eq!(judge(&verifier, &late, NOW), Err(Denied::TooManyNewTokens));
        assert_eq!([&token(0), &stranger].map(|it| judge(&verifier, it, NOW)), [Ok(()); 2]);
        assert_eq!(judge(&verifier, &late, NOW + 1), Ok(()));
    }

    /// With `--nocapture`, it prints the figures of `journal/decisions/signed-tokens.md`.
    #[test]
    fn its_memory_is_bounded_however_many_tokens_it_sees() {
        for count in [10_000, 100_000] {
            let verifier = Verifier::new(LEDGER);
            let tokens = Vec::from_iter((0..count).map(|number| claims(number).sign(&[1; 32])));
            let us_each = |tokens: &[String]| {
                let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
                let began = cpu_time();
                for (number, token) in (0..).zip(tokens) {
                    assert_eq!(judge(&verifier, token, NOW + number / 1000), Ok(()));
                }
                (cpu_time() - began).as_secs_f64() * 1e6 / tokens.len() as f64
            };
            let (new, again) = (us_each(&tokens), us_each(&tokens[tokens.len() - 10_000..]));
            println!("{count} tokens: {new:.1} us for a new one, {again:.1} us for a remembered one");
            assert_eq!(verifier.remembered.lock().len(), REMEMBERED_TOKENS.min(tokens.len()));
        }
    }
}
