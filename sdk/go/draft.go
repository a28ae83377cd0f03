package tollgate

import (
	"cmp"
	"errors"
	"maps"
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

const scatterOneIn = 16

// A payment with more outputs than this is scattered, so that a payout does not crowd one shard.
const maxOutputsThatFollow = 8

// Kind says whether a payment moves, makes or destroys money.
type Kind uint8

// The issuer signs mints and redemptions. Only the freeze authority signs a seizure.
const (
	KindTransfer Kind = iota
	KindMint
	KindRedeem
	KindSeize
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
	Asset  Asset  `json:"asset,omitempty"`
}

// Output is a coin that a payment makes.
type Output struct {
	Owner  Owner  `json:"owner"`
	Amount uint64 `json:"amount,string"`
	Asset  Asset  `json:"asset,omitempty"`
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
	// Key is how the index knows a transfer, or zero. The ledger gives it no meaning.
	Key [16]byte

	// While Nonce is this one, which is not zero, Seal scatters the payment. A caller who sets a nonce always gets the same payment.
	scatterWith uint64
}

// Transfer spends the inputs whole. The two sums must be equal in each asset.
// Unless you set its Nonce, one in sixteen is sealed with [Scatter], so that money spreads over the shards.
func Transfer(inputs []Coin, outputs []Output, expiry time.Time) Draft {
	placement := Follow
	if len(outputs) > maxOutputsThatFollow {
		placement = Scatter
	}
	// A larger nonce marks a wallet's receipt.
	draft := Draft{Placement: placement, Nonce: rand.Uint64N(1 << 40), Expiry: expiry, Inputs: inputs, Outputs: outputs}
	if draft.Nonce%scatterOneIn == 0 {
		draft.scatterWith = draft.Nonce
	}
	return draft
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

// Seize moves frozen owners' coins of one asset.
func Seize(inputs []Coin, outputs []Output, expiry time.Time) Draft {
	draft := Transfer(inputs, outputs, expiry)
	draft.Kind = KindSeize
	return draft
}

// Pay takes the largest coins of each asset until they cover the outputs, and gives the rest to changeTo.
func Pay(coins []Coin, outputs []Output, changeTo Owner, expiry time.Time) (Draft, error) {
	due, fits := sums(outputs)
	if !fits {
		return Draft{}, errOverflow
	}
	var inputs []Coin
	for _, coin := range slices.SortedStableFunc(slices.Values(coins), func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) }) {
		missing, isDue := due[coin.Asset]
		if !isDue || len(inputs) == MaxInputs {
			continue
		}
		inputs, due[coin.Asset] = append(inputs, coin), missing-min(missing, coin.Amount)
		if coin.Amount > missing {
			outputs = append(slices.Clip(outputs), Output{changeTo, coin.Amount - missing, coin.Asset})
		}
		if coin.Amount >= missing {
			delete(due, coin.Asset)
		}
	}
	if len(due) > 0 {
		return Draft{}, ErrInsufficientFunds
	}
	return Transfer(inputs, outputs, expiry), nil
}

// Seal fixes the payment's bytes, and so its ID. A broken rule gives a [*RejectionError].
func (d Draft) Seal() (*Payment, error) {
	if expiry := d.Expiry.Unix(); expiry < 0 || expiry > math.MaxUint32 {
		return nil, errors.New("a payment needs an expiry between the years 1970 and 2106")
	}
	if err := cmp.Or(d.checkHeader(len(d.Reference), len(d.Inputs), len(d.Outputs)), d.checkShape(), d.checkMoney()); err != nil {
		return nil, err
	}
	if d.scatterWith != 0 && d.scatterWith == d.Nonce {
		d.Placement = Scatter
	}
	d.scatterWith = 0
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
	case d.Kind > KindSeize || d.Placement > Follow:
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

// assets has that of each input, and then that of each output.
func (d Draft) assets() []Asset {
	assets := make([]Asset, 0, len(d.Inputs)+len(d.Outputs))
	for _, input := range d.Inputs {
		assets = append(assets, input.Asset)
	}
	for _, output := range d.Outputs {
		assets = append(assets, output.Asset)
	}
	return assets
}

func (d Draft) checkShape() error {
	assets := slices.Compact(d.assets())
	switch {
	case slices.ContainsFunc(assets, func(asset Asset) bool { return asset.check() != nil }):
		return reject("malformed", errAssetCode.Error())
	case d.Kind == KindMint && (len(d.Inputs) > 0 || d.Placement != Scatter):
		return reject("bad_mint", "a mint has no inputs, and scatters")
	case d.Kind != KindMint && len(d.Inputs) == 0:
		return reject("no_inputs", "the payment needs an input")
	case d.Kind != KindRedeem && len(d.Outputs) == 0:
		return reject("no_outputs", "the payment needs an output")
	case d.Kind != KindTransfer && len(assets) > 1:
		return reject("mixed_assets", "a mint, a redemption or a seizure has one asset")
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
	in, inFits := sums(d.Inputs)
	out, outFits := sums(d.Outputs)
	empty := slices.IndexFunc(d.Inputs, func(coin Coin) bool { return coin.Amount == 0 })
	switch {
	case empty >= 0 || slices.ContainsFunc(d.Outputs, func(output Output) bool { return output.Amount == 0 }):
		return &RejectionError{"zero_amount", "an amount is zero", empty}
	case !inFits || !outFits:
		return errOverflow
	case (d.Kind == KindTransfer || d.Kind == KindSeize) && !maps.Equal(in, out), d.Kind == KindRedeem && in[d.Inputs[0].Asset] <= out[d.Inputs[0].Asset]:
		return reject("unbalanced", "the sums of the inputs and outputs do not fit the kind")
	case slices.ContainsFunc(d.Outputs, func(output Output) bool { return output.Owner.isWeak() }):
		return reject("weak_owner", "anybody could sign for an output's owner")
	}
	return nil
}

func (c Coin) money() (uint64, Asset)   { return c.Amount, c.Asset }
func (o Output) money() (uint64, Asset) { return o.Amount, o.Asset }

// sums adds up each asset by itself.
func sums[T interface{ money() (uint64, Asset) }](items []T) (totals map[Asset]uint64, fits bool) {
	totals = map[Asset]uint64{}
	for _, item := range items {
		amount, asset := item.money()
		total, carry := bits.Add64(totals[asset], amount, 0)
		if totals[asset] = total; carry != 0 {
			return nil, false
		}
	}
	return totals, true
}
