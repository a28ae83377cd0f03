package tollgate

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxBatchPayments = 256
	// Hexadecimal doubles this, and a body may have 4 MiB.
	maxBatchBytes = 1 << 20
	batchesAtOnce = 8
	// Smaller pieces would cost too many round trips after an outage.
	minPieceBytes = 8 << 10
)

// Submit returns nil once the payment is accepted, and a [*RejectionError] if it never will be.
// Every other error is [ErrInDoubt], together with its cause.
func (c *Client) Submit(ctx context.Context, payment *SignedPayment) error {
	return c.SubmitAll(ctx, []*SignedPayment{payment})[0]
}

// SubmitAll sends the payments in batches, and returns what [Client.Submit] would for each, in their order.
// They succeed or fail one by one. Put parents before their children.
func (c *Client) SubmitAll(ctx context.Context, payments []*SignedPayment) []error {
	results, _ := c.submitAll(ctx, payments)
	return results
}

// submitAll also gives the last reason to retry that a node gave for each payment, if any did.
func (c *Client) submitAll(ctx context.Context, payments []*SignedPayment) ([]error, []*APIError) {
	deferrals := make([]*APIError, len(payments))
	// Once a whole batch has gone unanswered, no further one is begun.
	outage, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	results, places := make([]error, len(payments)), make(chan struct{}, batchesAtOnce)
	var batches sync.WaitGroup
	var pieceBytes atomic.Int64
	pieceBytes.Store(maxBatchBytes)
	for end := 0; end < len(payments); {
		first, size := end, 0
		for ; end < min(len(payments), first+maxBatchPayments) && size < maxBatchBytes; end++ {
			size += len(payments[end].encoded)
		}
		open := make([]openPayment, end-first)
		for i := range open {
			open[i] = openPayment{payments[first+i], &results[first+i], &deferrals[first+i]}
		}
		places <- struct{}{}
		batches.Go(func() {
			defer func() { <-places }()
			count, err := len(open), context.Cause(outage)
			if err == nil {
				err = c.payments.persist(ctx, func(send sender) (err error) {
					open, err = submitInPieces(send, open, &pieceBytes)
					return err
				})
			}
			for _, payment := range open {
				*payment.result = fmt.Errorf("%w: %w", ErrInDoubt, err)
			}
			if len(open) == count {
				giveUp(err)
			}
		})
	}
	batches.Wait()
	c.learnTime(ctx, payments, results)
	return results, deferrals
}

// learnTime tells the clock which expiries the ledger has passed.
func (c *Client) learnTime(ctx context.Context, payments []*SignedPayment, results []error) {
	var lostS int64
	for i, err := range results {
		if rejection, ok := errors.AsType[*RejectionError](err); ok {
			switch rejection.Code {
			case "expired":
				c.clock.heardExpired(payments[i].draft.Expiry.Unix())
			case "maybe_lost":
				lostS = max(lostS, payments[i].draft.Expiry.Unix())
			}
		}
	}
	// A covered parent is lost for good before its expiry, so the rejection alone does not show the time.
	if lostS != 0 && lostS > c.Expiry(0).Unix() && c.hasPassed(ctx, lostS) {
		c.clock.heardExpired(lostS)
	}
}

type openPayment struct {
	*SignedPayment
	result   *error
	deferral **APIError
}

// submitInPieces sends a batch in requests of about pieceBytes, one after another. A narrow link looks like a silent
// node, so the pieces shrink when a request runs out of time. They grow again with prompt answers.
func submitInPieces(send sender, batch []openPayment, pieceBytes *atomic.Int64) (open []openPayment, err error) {
	for len(batch) > 0 {
		count, size, began := 0, int64(0), time.Now()
		for ; count < len(batch) && size < pieceBytes.Load(); count++ {
			size += int64(len(batch[count].encoded))
		}
		left, isAnswered, failure := submitOnce(send, batch[:count])
		open, batch, err = append(open, left...), batch[count:], cmp.Or(failure, err)
		if errors.Is(failure, context.DeadlineExceeded) {
			pieceBytes.Store(max(minPieceBytes, size/4))
		}
		if !isAnswered {
			return append(open, batch...), err
		}
		if time.Since(began) < answerWithin/4 && 2*size > pieceBytes.Load() {
			pieceBytes.Store(2 * size)
		}
	}
	return open, err
}

// submitOnce returns the payments that are still open, and an error if there are any.
func submitOnce(send sender, batch []openPayment) (open []openPayment, isAnswered bool, err error) {
	type submission struct {
		Encoded string `json:"encoded"`
	}
	submissions := make([]submission, len(batch))
	for i, payment := range batch {
		submissions[i].Encoded = hex.EncodeToString(payment.encoded)
	}
	var reply struct {
		Outcomes []struct {
			ID     *PaymentID
			Status string
			Error  *struct {
				APIError
				Input *int
			}
		}
	}
	if err := send(http.MethodPost, "/v1/batches", map[string]any{"payments": submissions}, &reply); err != nil {
		return batch, false, err
	}
	if len(reply.Outcomes) != len(batch) {
		return batch, false, errMisfit
	}
	for i, outcome := range reply.Outcomes {
		fits, refusal := outcome.ID != nil && *outcome.ID == batch[i].id, outcome.Error
		switch {
		case fits && outcome.Status == "accepted":
		// A payment that the node cannot decode has no ID.
		case (fits || outcome.ID == nil) && outcome.Status == "rejected" && refusal != nil:
			rejection := &RejectionError{refusal.Code, refusal.Message, -1}
			if refusal.Input != nil {
				rejection.Input = *refusal.Input
			}
			*batch[i].result = rejection
		case outcome.Status == "retry" && refusal != nil:
			open, err = append(open, batch[i]), &refusal.APIError
			*batch[i].deferral = &refusal.APIError
		default:
			open, err = append(open, batch[i]), errMisfit
		}
	}
	return open, true, err
}
