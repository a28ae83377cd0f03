package tollgate

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"net/http"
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
	// Amount must be above zero, unless All is set.
	Amount uint64
	// To is the sale's payer, if it is zero. That must then be one plain key.
	To Owner
	// All refunds all that is left.
	All bool
}

// RefusalError says that the index will not make a transfer. That does not use up the key.
type RefusalError struct {
	// Code is such as "insufficient_funds" or "key_reused".
	Code, Message string
	// PayeesPaid counts the first payees, which have their money. Nobody else has. Fund such a payout, and repeat the call.
	PayeesPaid int
}

func (e *RefusalError) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

// Transfers moves money between owners. Any number of goroutines and servers may repeat a call with its key,
// and it pays once. The index's token needs the scopes `pay` and `feed`.
//
// A call returns once the payment is final. A [*RefusalError] says who was paid, if anybody. After any other error, or a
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

// carryOut keeps no state between calls: the index fixes one body for each key, and two copies of a body are one payment.
func (t *Transfers) carryOut(ctx context.Context, from Account, o *order) ([]PaymentID, error) {
	if o.Asset == "" && t.index.asset != "" {
		return nil, fmt.Errorf("the index is of %s, and the transfer's details name no asset", t.index.asset)
	}
	c := &call{order: o, from: from, accepted: map[PaymentID]bool{}, reason: "no body was accepted"}
	for {
		patient, cancel := context.WithTimeout(ctx, transferPatience)
		ids, err := t.advance(patient, c)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
			return nil, c.inDoubt(err)
		}
		if err != nil || ids != nil {
			return ids, err
		}
	}
}

// advance returns once the order is paid, or else with no IDs once a part of it is.
func (t *Transfers) advance(ctx context.Context, c *call) ([]PaymentID, error) {
	ledger, err := t.checkedLedger(ctx)
	if err != nil {
		return nil, err
	}
	for {
		step, err := t.ask(ctx, c.order)
		if err != nil {
			return nil, err
		}
		pause := afterARace
		switch step.State {
		case "paid":
			return step.Payments, nil
		case "wait":
			pause, c.reason = time.Duration(step.RetryAfterMs)*time.Millisecond, step.Reason
		default:
			bodies, err := c.toSubmit(*ledger, step)
			if err != nil {
				return nil, err
			}
			before := len(c.accepted)
			if ids, err := c.submit(ctx, t.client, bodies); ids != nil || err != nil || len(c.accepted) > before {
				return ids, err
			}
		}
		if !sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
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
