package tollgate

import (
	"cmp"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

// The limits of one payment.
const (
	MaxInputs         = 2048
	MaxOutputs        = 2048
	MaxReferenceBytes = 64
)

// A payment with more outputs than this is scattered, so that a payout does not crowd one shard.
const maxOutputsThatFollow = 8

// Kind says whether a payment moves, makes or destroys money.
type Kind uint8

// The issuer signs mints and redemptions.
const (
	KindTransfer Kind = iota
	KindMint
	KindRedeem
)

// Placement picks a payment's shard. It is a hint for speed, and never changes an answer.
type Placement uint8

// Follow keeps a payment on the shard of its first input.
const (
	Scatter Placement = iota
	Follow
)

// Coin is what a payment spends. Amounts are in minor units.
type Coin struct {
	ID     CoinID `json:"coin"`
	Owner  Owner  `json:"owner"`
	Amount uint64 `json:"amount,string"`
}

// Output is a coin that a payment makes.
type Output struct {
	Owner  Owner  `json:"owner"`
	Amount uint64 `json:"amount,string"`
}

// Draft is a payment that can still be changed.
type Draft struct {
	Kind      Kind
	Placement Placement
	// Nonce tells apart payments that are otherwise alike. Every function that makes a draft draws a random one.
	Nonce uint64
	// Expiry is the last second in which the payment may be accepted. See [Client.Expiry].
	Expiry  time.Time
	Inputs  []Coin
	Outputs []Output
	// Reference says what the payment is for. It is no secret.
	Reference []byte
}

// Transfer spends the inputs whole. The two sums must be equal.
func Transfer(inputs []Coin, outputs []Output, expiry time.Time) Draft {
	placement := Follow
	if len(outputs) > maxOutputsThatFollow {
		placement = Scatter
	}
	// A larger nonce marks a wallet's receipt.
	return Draft{Placement: placement, Nonce: rand.Uint64N(1 << 40), Expiry: expiry, Inputs: inputs, Outputs: outputs}
}

// Mint makes new money. Each call gives another mint, since the nonce is random.
func Mint(outputs []Output, expiry time.Time) Draft {
	return Draft{Kind: KindMint, Nonce: rand.Uint64(), Expiry: expiry, Outputs: outputs}
}

// Redeem takes the inputs out of the ledger, less the change.
func Redeem(inputs []Coin, change []Output, expiry time.Time) Draft {
	draft := Transfer(inputs, change, expiry)
	draft.Kind = KindRedeem
	return draft
}

// Pay takes the largest of the coins until they cover the outputs, and gives the rest to changeTo.
func Pay(coins []Coin, outputs []Output, changeTo Owner, expiry time.Time) (Draft, error) {
	due, fits := sum(outputs, func(output Output) uint64 { return output.Amount })
	if !fits {
		return Draft{}, errOverflow
	}
	coins = slices.SortedStableFunc(slices.Values(coins), func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) })
	for i, coin := range coins[:min(len(coins), MaxInputs)] {
		if coin.Amount > due {
			outputs = append(slices.Clip(outputs), Output{changeTo, coin.Amount - due})
		}
		if coin.Amount >= due {
			return Transfer(coins[:i+1], outputs, expiry), nil
		}
		due -= coin.Amount
	}
	return Draft{}, ErrInsufficientFunds
}

// Seal fixes the payment's bytes, and so its ID. A broken rule gives a [*RejectionError].
func (d Draft) Seal() (*Payment, error) {
	if expiry := d.Expiry.Unix(); expiry < 0 || expiry > math.MaxUint32 {
		return nil, errors.New("a payment needs an expiry between the years 1970 and 2106")
	}
	if err := cmp.Or(d.checkHeader(len(d.Reference), len(d.Inputs), len(d.Outputs)), d.checkShape(), d.checkMoney()); err != nil {
		return nil, err
	}
	return seal(d.clone()), nil
}

// Sign seals the draft, and signs it as [Payment.Sign] does.
func (d Draft) Sign(ledger Ledger, keys ...*SecretKey) (*SignedPayment, error) {
	payment, err := d.Seal()
	if err != nil {
		return nil, err
	}
	return payment.Sign(ledger, keys...)
}

func (d Draft) clone() Draft {
	d.Inputs, d.Outputs, d.Reference = slices.Clone(d.Inputs), slices.Clone(d.Outputs), slices.Clone(d.Reference)
	return d
}

var errOverflow = reject("overflow", "a sum reaches 2^64")

func (d Draft) checkHeader(referenceBytes, inputs, outputs int) error {
	switch {
	case d.Kind > KindRedeem || d.Placement > Follow:
		return reject("malformed", "the kind or the placement is unknown")
	case referenceBytes > MaxReferenceBytes:
		return reject("reference_too_long", "a reference has at most 64 bytes")
	case inputs > MaxInputs:
		return reject("too_many_inputs", "a payment has at most 2,048 inputs")
	case outputs > MaxOutputs:
		return reject("too_many_outputs", "a payment has at most 2,048 outputs")
	}
	return nil
}

func (d Draft) checkShape() error {
	switch {
	case d.Kind == KindMint && (len(d.Inputs) > 0 || d.Placement != Scatter):
		return reject("bad_mint", "a mint has no inputs, and scatters")
	case d.Kind != KindMint && len(d.Inputs) == 0:
		return reject("no_inputs", "the payment needs an input")
	case d.Kind != KindRedeem && len(d.Outputs) == 0:
		return reject("no_outputs", "the payment needs an output")
	}
	seen := map[CoinID]bool{}
	for i, input := range d.Inputs {
		if seen[input.ID] {
			return &RejectionError{"repeated_input", "a coin is named twice", i}
		}
		seen[input.ID] = true
	}
	return nil
}

func (d Draft) checkMoney() error {
	in, inFits := sum(d.Inputs, func(coin Coin) uint64 { return coin.Amount })
	out, outFits := sum(d.Outputs, func(output Output) uint64 { return output.Amount })
	empty := slices.IndexFunc(d.Inputs, func(coin Coin) bool { return coin.Amount == 0 })
	switch {
	case empty >= 0 || slices.ContainsFunc(d.Outputs, func(output Output) bool { return output.Amount == 0 }):
		return &RejectionError{"zero_amount", "an amount is zero", empty}
	case !inFits || !outFits:
		return errOverflow
	case d.Kind == KindTransfer && in != out, d.Kind == KindRedeem && in <= out:
		return reject("unbalanced", "the sums of the inputs and outputs do not fit the kind")
	case slices.ContainsFunc(d.Outputs, func(output Output) bool { return output.Owner.isWeak() }):
		return reject("weak_owner", "anybody could sign for an output's owner")
	}
	return nil
}

func sum[T any](items []T, amount func(T) uint64) (total uint64, fits bool) {
	for _, item := range items {
		var carry uint64
		if total, carry = bits.Add64(total, amount(item), 0); carry != 0 {
			return 0, false
		}
	}
	return total, true
}
