package tollgate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
)

const (
	signatureBytes = 64
	maxProofBytes  = 16 << 10
)

// KeyName is how a policy names an Ed25519 or P-256 public key. [ParsePolicy] makes it a policy of that key alone.
func KeyName(key crypto.PublicKey) (string, error) {
	switch key := key.(type) {
	case ed25519.PublicKey:
		if len(key) == len(Owner{}) {
			return Owner(key).Address(), nil
		}
	case *ecdsa.PublicKey:
		if point, err := key.Bytes(); err == nil && key.Curve == elliptic.P256() {
			return p256Prefix + hex.EncodeToString(point), nil
		}
	}
	return "", errors.New("a signer needs an Ed25519 or a P-256 key")
}

// SignWith has those of the signers sign that the payment can use. Their keys may stay in an HSM or a KMS, and a
// [*SecretKey] is a signer too. Give the policy of each owner that is more than one key.
func (p *Payment) SignWith(ledger Ledger, policies []*Policy, signers ...crypto.Signer) (*SignedPayment, error) {
	byName := map[string]crypto.Signer{}
	for _, signer := range signers {
		name, err := KeyName(signer.Public())
		if err != nil {
			return nil, err
		}
		byName[name] = signer
	}
	needed, err := policiesOf(p.Signers(ledger), policies, byName)
	if err != nil {
		return nil, err
	}
	message, signatures := p.Message(ledger), map[string][]byte{}
	for _, policy := range needed {
		for _, name := range policy.keys {
			if signer := byName[name]; signer != nil && signatures[name] == nil {
				if signatures[name], err = signMessage(signer, message); err != nil {
					return nil, fmt.Errorf("%s cannot sign: %w", name, err)
				}
			}
		}
	}
	return p.prove(ledger, needed, signatures)
}

// WithProofs is like [Payment.SignWith], for signatures of [Payment.Message] that were made elsewhere, by their [KeyName].
// Those of P-256 may be in DER. Only the ledger verifies them.
func (p *Payment) WithProofs(ledger Ledger, policies []*Policy, signatures map[string][]byte) (*SignedPayment, error) {
	needed, err := policiesOf(p.Signers(ledger), policies, signatures)
	if err != nil {
		return nil, err
	}
	return p.prove(ledger, needed, signatures)
}

func signMessage(signer crypto.Signer, message []byte) ([]byte, error) {
	if _, isEd25519 := signer.Public().(ed25519.PublicKey); isEd25519 {
		return signer.Sign(rand.Reader, message, crypto.Hash(0))
	}
	digest := sha256.Sum256(message)
	return signer.Sign(rand.Reader, digest[:], crypto.SHA256)
}

// policiesOf finds each owner among the policies, or among the keys that are at hand.
func policiesOf[T any](owners []Owner, policies []*Policy, keys map[string]T) ([]*Policy, error) {
	known := map[Owner]*Policy{}
	for name := range keys {
		policy, err := ParsePolicy(name)
		if err != nil {
			return nil, err
		}
		known[policy.Owner()] = policy
	}
	for _, policy := range policies {
		known[policy.Owner()] = policy
	}
	needed := make([]*Policy, len(owners))
	for i, owner := range owners {
		if needed[i] = known[owner]; needed[i] == nil {
			return nil, missingSigner(owner)
		}
	}
	return needed, nil
}

// prove takes one policy for each signer. It gives bare signatures if it can, and otherwise the proofs of docs/policies.md.
func (p *Payment) prove(ledger Ledger, policies []*Policy, signatures map[string][]byte) (*SignedPayment, error) {
	var issuer Owner
	if last := policies[len(policies)-1].Owner(); p.draft.Kind != KindTransfer && last != ledger.Issuer {
		issuer = last
	}
	var bare, proofs []byte
	notBefore, isBare := uint32(0), issuer == Owner{}
	for _, policy := range policies {
		second, isMet := policy.root.metFrom(uint32(p.draft.Expiry.Unix()), signatures)
		if !isMet {
			input := slices.IndexFunc(p.draft.Inputs, func(coin Coin) bool { return coin.Owner == policy.Owner() })
			return nil, &RejectionError{"policy_unmet", "a policy needs more signatures, or another expiry", input}
		}
		var mask uint16
		var given []byte
		for bit, name := range policy.keys {
			if signatures[name] != nil {
				signature, err := plainSignature(name, signatures[name])
				if err != nil {
					return nil, err
				}
				mask, given = mask|1<<bit, append(given, signature...)
			}
		}
		notBefore, isBare = max(notBefore, second), isBare && policy.root.encoded[0] == tagEd25519
		proofs = append(bigEndian.AppendUint16(append(proofs, policy.root.encoded...), mask), given...)
		bare = append(bare, given...)
	}
	if isBare {
		return &SignedPayment{p, slices.Concat(p.body, bare)}, nil
	}
	proofs = slices.Concat(bigEndian.AppendUint32([]byte("tollgate/proof/1"), notBefore), issuer[:], proofs)
	if len(proofs) > maxProofBytes {
		return nil, reject("bad_proof", fmt.Sprintf("the proofs exceed %d bytes", maxProofBytes))
	}
	return &SignedPayment{p, slices.Concat(p.body, proofs, make([]byte, -len(proofs)&(signatureBytes-1)))}, nil
}

// plainSignature unwraps DER, in which most libraries give an ECDSA signature.
func plainSignature(name string, signature []byte) ([]byte, error) {
	if len(signature) == signatureBytes {
		return signature, nil
	}
	var pair struct{ R, S *big.Int }
	rest, err := asn1.Unmarshal(signature, &pair)
	if err != nil || len(rest) > 0 || !strings.HasPrefix(name, p256Prefix) || max(pair.R.BitLen(), pair.S.BitLen()) > 256 {
		return nil, fmt.Errorf("the signature of %s is malformed", name)
	}
	return append(pair.R.FillBytes(make([]byte, 32)), pair.S.FillBytes(make([]byte, 32))...), nil
}
