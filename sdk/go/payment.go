package tollgate

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
)

// Ledger is what one must know of a ledger to sign for it.
type Ledger struct {
	ID LedgerID `json:"id"`
	// Issuer is the founding one.
	Issuer Owner `json:"issuer"`
	// CurrentIssuer signs mints and redemptions. If it is zero, Issuer does.
	CurrentIssuer Owner       `json:"current_issuer"`
	Assets        []AssetInfo `json:"assets"`
}

// Payment obeys the rules, and can no longer change.
type Payment struct {
	draft  Draft
	body   []byte
	digest [32]byte
	id     PaymentID
}

// SignedPayment is ready to be submitted.
type SignedPayment struct {
	*Payment
	encoded []byte
}

func seal(d Draft) *Payment {
	body := d.encode()
	digest := sha256.Sum256(body)
	id := PaymentID(digest)
	if d.Placement == Follow {
		copy(id[:2], d.Inputs[0].ID.Parent[:])
	}
	bigEndian.PutUint32(id[28:], uint32(d.Expiry.Unix()))
	return &Payment{d, body, digest, id}
}

// ID is known before the payment is signed.
func (p *Payment) ID() PaymentID { return p.id }

// Fields gives a copy of the draft that was sealed.
func (p *Payment) Fields() Draft { return p.draft.clone() }

// Coins are the payment's outputs. A payment that spends them may be sent right behind this one.
func (p *Payment) Coins() []Coin {
	coins := make([]Coin, len(p.draft.Outputs))
	for i, output := range p.draft.Outputs {
		coins[i] = Coin{CoinID{p.id, uint16(i)}, output.Owner, output.Amount, output.Asset}
	}
	return coins
}

// Signers are the inputs' distinct owners, and then the asset's issuer for a mint, or its redeemer for a redemption.
// A seizure has only the freeze authority.
func (p *Payment) Signers(ledger Ledger) []Owner {
	var signers []Owner
	for _, input := range p.draft.Inputs {
		if p.draft.Kind != KindSeize && !slices.Contains(signers, input.Owner) {
			signers = append(signers, input.Owner)
		}
	}
	if p.draft.Kind != KindTransfer {
		signers = append(signers, ledger.authority(p.draft.assets()[0], p.draft.Kind))
	}
	return signers
}

// Message is what each signer signs, with plain Ed25519, or with ECDSA and SHA-256.
func (p *Payment) Message(ledger Ledger) []byte {
	return slices.Concat([]byte("\x23tollgate/payment/v1"), ledger.ID[:], p.digest[:])
}

// Sign uses those of the keys that the payment needs. They may be in any order.
func (p *Payment) Sign(ledger Ledger, keys ...*SecretKey) (*SignedPayment, error) {
	signers, message := p.Signers(ledger), p.Message(ledger)
	var signatures [][]byte
	for _, signer := range signers {
		i := slices.IndexFunc(keys, func(key *SecretKey) bool { return key.owner == signer })
		if i < 0 {
			return nil, missingSigner(signer)
		}
		signatures = append(signatures, ed25519.Sign(keys[i].secret(), message))
	}
	return p.attach(ledger, signers, signatures)
}

// WithSignatures checks and attaches signatures that were made elsewhere, in the order of [Payment.Signers].
func (p *Payment) WithSignatures(ledger Ledger, signatures ...[]byte) (*SignedPayment, error) {
	signers, message := p.Signers(ledger), p.Message(ledger)
	if len(signatures) != len(signers) {
		return nil, reject("signature_count", fmt.Sprintf("the payment needs %d signatures", len(signers)))
	}
	for i, signer := range signers {
		if !ed25519.Verify(signer[:], message, signatures[i]) {
			input := slices.IndexFunc(p.draft.Inputs, func(coin Coin) bool { return coin.Owner == signer && p.draft.Kind != KindSeize })
			return nil, &RejectionError{"bad_signature", "the signature of " + signer.Address() + " is wrong", input}
		}
	}
	return p.attach(ledger, signers, signatures)
}

func (p *Payment) attach(ledger Ledger, signers []Owner, signatures [][]byte) (*SignedPayment, error) {
	if p.draft.Kind == KindTransfer || signers[len(signers)-1] == ledger.Issuer {
		return &SignedPayment{p, slices.Concat(p.body, bytes.Join(signatures, nil))}, nil
	}
	byName := map[string][]byte{}
	for i, signer := range signers {
		byName[signer.Address()] = signatures[i]
	}
	return p.WithProofs(ledger, nil, byName)
}

// Bytes are what to save before the payment is first sent.
func (s *SignedPayment) Bytes() []byte { return bytes.Clone(s.encoded) }
