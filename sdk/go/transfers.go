package tollgate

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// It outlasts the wait of an index that has lost its database.
	transferPatience = time.Minute
	afterARace       = 250 * time.Millisecond
)

// Account is an owner, with keys that sign for it.
type Account struct {
	Policy  *Policy
	Signers []crypto.Signer
}

// AccountOf gives the owner that is this key alone.
func AccountOf(signer crypto.Signer) (Account, error) {
	name, err := KeyName(signer.Public())
	if err != nil {
		return Account{}, err
	}
	policy, err := ParsePolicy(name)
	return Account{policy, []crypto.Signer{signer}}, err
}

// Payee is an owner, and what it is to be paid.
type Payee struct {
	Owner  Owner
	Amount uint64
}

// Details name a transfer, and say what it is in and for.
type Details struct {
	// Key is text of up to 255 bytes, and belongs to the payer.
	Key   string
	Asset Asset
	// Reference is no secret. A refund has its own.
	Reference []byte
}

// Refund pays back all or part of a payment.
type Refund struct {
	Sale PaymentID
	// Amount is all that is left, if it is zero.
	Amount uint64
	// To is the sale's payer, if it is zero. That must then be one plain key.
	To Owner
}

// RefusalError says that the index will not make a transfer. That does not use up the key.
type RefusalError struct {
	// Code is such as "insufficient_funds" or "key_reused".
	Code, Message string
	// PayeesPaid is above zero only for a payout that ran short midway. Fund it, and repeat the call.
	PayeesPaid int
}

func (e *RefusalError) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

// Transfers moves money between owners. Any number of goroutines and servers may repeat a call with its key, for 30 days,
// and it pays once. The index's token needs the scopes `pay` and `feed`.
//
// A call returns once the payment is final. A [*RefusalError] says why nothing was paid. After any other error, or a
// crash, repeat the call with the same key. It gives [ErrInDoubt] when its context ends, or after a minute without progress.
type Transfers struct {
	client *Client
	index  *Index
	ledger atomic.Pointer[Ledger]
}

// NewTransfers asks the index for payments, and submits them through the client.
func NewTransfers(client *Client, index *Index) *Transfers {
	return &Transfers{client: client, index: index}
}

// Transfer pays one owner, and gives the payment's ID.
func (t *Transfers) Transfer(ctx context.Context, from Account, to Owner, amount uint64, details Details) (PaymentID, error) {
	return only(t.Payout(ctx, from, []Payee{{to, amount}}, details))
}

// Payout pays up to 100,000 payees. It gives one ID for each 1,000, in order.
func (t *Transfers) Payout(ctx context.Context, from Account, payees []Payee, details Details) ([]PaymentID, error) {
	o, err := payoutOrder(from.Policy.Owner(), payees, details)
	if err != nil {
		return nil, err
	}
	return t.carryOut(ctx, from, o)
}

// Refund gives the refund's ID. A sale's refunds never exceed it.
func (t *Transfers) Refund(ctx context.Context, from Account, refund Refund, details Details) (PaymentID, error) {
	o, err := refundOrder(from.Policy.Owner(), refund, details)
	if err != nil {
		return PaymentID{}, err
	}
	return only(t.carryOut(ctx, from, o))
}

func only(ids []PaymentID, err error) (PaymentID, error) {
	if err != nil {
		return PaymentID{}, err
	}
	return ids[0], nil
}

// carryOut keeps no state that matters: the index fixes one body for each key, and two copies of a body are one payment.
func (t *Transfers) carryOut(ctx context.Context, from Account, o *order) ([]PaymentID, error) {
	for {
		patient, cancel := context.WithTimeout(ctx, transferPatience)
		ids, err := t.advance(patient, from, o)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
			return nil, fmt.Errorf("%w, so repeat the transfer with the same key: %w", ErrInDoubt, err)
		}
		if err != nil || ids != nil {
			return ids, err
		}
	}
}

// advance returns once the order is paid, or else with no IDs once a part of it is.
func (t *Transfers) advance(ctx context.Context, from Account, o *order) ([]PaymentID, error) {
	ledger, err := t.checkedLedger(ctx)
	if err != nil {
		return nil, err
	}
	for {
		step, err := t.ask(ctx, o)
		if err != nil {
			return nil, err
		}
		pause, why := time.Duration(step.RetryAfterMs)*time.Millisecond, step.Reason
		switch step.State {
		case "paid":
			return step.Payments, nil
		case "refused":
			step.Error.PayeesPaid = step.PayeesPaid
			return nil, &step.Error
		case "sign":
			signed, err := signAll(*ledger, from, o, step.Bodies)
			if err != nil {
				return nil, err
			}
			failures := t.client.SubmitAll(ctx, signed)
			before := len(o.accepted)
			pause, why = afterARace, "the index has yet to hear of an accepted payment"
			for i, failure := range failures {
				switch {
				case failure == nil && int(step.Bodies[i].Count) == len(o.payees):
					return []PaymentID{signed[i].id}, nil
				case failure == nil:
					o.accepted[signed[i].id] = true
				case hasLostARace(failure):
					why = failure.Error()
				default:
					return nil, failure
				}
			}
			if len(o.accepted) > before {
				return nil, nil
			}
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w, after: %s", ctx.Err(), why)
		}
	}
}

// hasLostARace says whether the index makes another body, once it has heard of this rejection too.
func hasLostARace(failure error) bool {
	rejection, ok := errors.AsType[*RejectionError](failure)
	return ok && slices.Contains([]string{"spent_or_missing", "expired", "maybe_lost"}, rejection.Code)
}

func signAll(ledger Ledger, from Account, o *order, offers []offer) ([]*SignedPayment, error) {
	payments, err := o.checkAll(offers...)
	if err != nil {
		return nil, err
	}
	signed := make([]*SignedPayment, len(payments))
	for i, payment := range payments {
		if signed[i], err = payment.SignWith(ledger, []*Policy{from.Policy}, from.Signers...); err != nil {
			return nil, err
		}
	}
	return signed, nil
}

type step struct {
	State, Reason, After string
	Payments             []PaymentID
	Bodies               []offer
	RetryAfterMs         uint32 `json:"retry_after_ms"`
	Error                RefusalError
	PayeesPaid           int `json:"payees_paid"`
}

func (t *Transfers) ask(ctx context.Context, o *order) (next step, err error) {
	err = t.index.orders.persist(ctx, func(send sender) error {
		var reply struct{ Results []step }
		if err := send(http.MethodPost, "/v1/transfers", map[string][]*order{"transfers": {o}}, &reply); err != nil {
			return err
		}
		if len(reply.Results) != 1 {
			return errMisfit
		}
		next = reply.Results[0]
		if !map[string]bool{"paid": len(next.Payments) > 0, "sign": len(next.Bodies) > 0, "wait": true, "refused": true}[next.State] {
			return errMisfit
		}
		o.After = cmp.Or(next.After, o.After)
		return nil
	})
	return next, err
}

func (t *Transfers) checkedLedger(ctx context.Context) (*Ledger, error) {
	if ledger := t.ledger.Load(); ledger != nil {
		return ledger, nil
	}
	ledger, err := t.client.Ledger(ctx)
	if err != nil {
		return nil, err
	}
	indexed, err := t.index.ledger(ctx)
	if err != nil {
		return nil, err
	}
	if indexed != ledger.ID {
		return nil, fmt.Errorf("the index is of another ledger, %s", indexed)
	}
	t.ledger.Store(&ledger)
	return &ledger, nil
}
