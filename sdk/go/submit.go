package tollgate

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"sync"
)

const (
	maxBatchPayments = 256
	// Hexadecimal doubles this, and a body may have 4 MiB.
	maxBatchBytes = 1 << 20
	batchesAtOnce = 8
)

// Submit returns nil once the payment is accepted, and a [*RejectionError] if it never will be.
// Every other error is [ErrInDoubt], together with its cause.
func (c *Client) Submit(ctx context.Context, payment *SignedPayment) error {
	return c.SubmitAll(ctx, []*SignedPayment{payment})[0]
}

// SubmitAll sends the payments in batches, and returns what [Client.Submit] would for each, in their order.
// They succeed or fail one by one. Put parents before their children.
func (c *Client) SubmitAll(ctx context.Context, payments []*SignedPayment) []error {
	// Once a whole batch has gone unanswered, no further one is begun.
	outage, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	results, places := make([]error, len(payments)), make(chan struct{}, batchesAtOnce)
	var batches sync.WaitGroup
	for end := 0; end < len(payments); {
		first, size := end, 0
		for ; end < min(len(payments), first+maxBatchPayments) && size < maxBatchBytes; end++ {
			size += len(payments[end].encoded)
		}
		open := make([]openPayment, end-first)
		for i := range open {
			open[i] = openPayment{payments[first+i], &results[first+i]}
		}
		places <- struct{}{}
		batches.Go(func() {
			defer func() { <-places }()
			count, err := len(open), context.Cause(outage)
			if err == nil {
				err = c.payments.persist(ctx, func(send sender) (err error) {
					open, err = submitOnce(send, open)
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
	for i, err := range results {
		if rejection, ok := errors.AsType[*RejectionError](err); ok && rejection.Code == "expired" {
			c.clock.heardExpired(payments[i].draft.Expiry.Unix())
		}
	}
	return results
}

type openPayment struct {
	*SignedPayment
	result *error
}

// submitOnce returns the payments that are still open, and an error if there are any.
func submitOnce(send sender, batch []openPayment) (open []openPayment, err error) {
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
		return batch, err
	}
	if len(reply.Outcomes) != len(batch) {
		return batch, errMisfit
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
		default:
			open, err = append(open, batch[i]), errMisfit
		}
	}
	return open, err
}
