package tollgate

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// call is what one call of [Transfers] has done and heard.
//
// It does not take the index's word that a body has failed. If the index offers another for the same payee, or calls that
// payee unpaid, the call submits its own body again, until the nodes reject it.
type call struct {
	order *order
	from  Account
	// The bodies that it has signed, and that no node has rejected.
	live     []*signedBody
	accepted map[PaymentID]bool
	// Why it is not done, and why a node last put off one of its bodies.
	reason   string
	deferral *APIError
}

// signedBody pays the payees from first up to end.
type signedBody struct {
	*SignedPayment
	first, end int
}

func (c *call) paying(first, end int) []*signedBody {
	return slices.DeleteFunc(slices.Clone(c.live), func(it *signedBody) bool { return max(it.first, first) >= min(it.end, end) })
}

// toSubmit takes an answer that is "sign" or "refused".
func (c *call) toSubmit(ledger Ledger, answer step) (bodies []*signedBody, err error) {
	if answer.State == "refused" {
		if denied := c.paying(answer.PayeesPaid, len(c.order.payees)); len(denied) > 0 {
			return denied, nil
		}
		answer.Error.PayeesPaid = answer.PayeesPaid
		return nil, &answer.Error
	}
	payments, err := c.order.checkAll(answer.Bodies...)
	if err != nil {
		return nil, err
	}
	for i, offer := range answer.Bodies {
		first, end := int(offer.First), int(offer.First+offer.Count)
		chosen := c.paying(first, end)
		if len(chosen) == 0 {
			signed, err := payments[i].SignWith(ledger, []*Policy{c.from.Policy}, c.from.Signers...)
			if err != nil {
				return nil, err
			}
			chosen = []*signedBody{{signed, first, end}}
			if first < end {
				c.live = append(c.live, chosen...)
			}
		}
		bodies = append(bodies, chosen...)
	}
	return bodies, nil
}

// submit gives an ID if an accepted body pays all the payees.
func (c *call) submit(ctx context.Context, client *Client, bodies []*signedBody) ([]PaymentID, error) {
	payments := make([]*SignedPayment, len(bodies))
	for i, body := range bodies {
		payments[i] = body.SignedPayment
	}
	failures, deferrals := client.submitAll(ctx, payments)
	for i, body := range bodies {
		switch {
		case failures[i] == nil && body.end-body.first == len(c.order.payees):
			return []PaymentID{body.id}, nil
		case failures[i] == nil && !c.accepted[body.id]:
			c.accepted[body.id], c.reason, c.deferral = true, "the index has yet to hear of an accepted payment", nil
		case failures[i] != nil:
			if deferrals[i] != nil {
				c.deferral = deferrals[i]
			}
			if !hasLostARace(failures[i]) {
				return nil, failures[i]
			}
			c.live = slices.DeleteFunc(c.live, func(it *signedBody) bool { return it == body })
			c.reason = failures[i].Error()
		}
	}
	return nil, nil
}

// hasLostARace says whether the index makes another body, once it has heard of this rejection too.
func hasLostARace(failure error) bool {
	rejection, ok := errors.AsType[*RejectionError](failure)
	return ok && slices.Contains([]string{"spent_or_missing", "expired", "maybe_lost"}, rejection.Code)
}

func (c *call) inDoubt(cause error) error {
	err := fmt.Errorf("%w, so repeat the transfer with the same key: %w; before that: %s", ErrInDoubt, cause, c.reason)
	if c.deferral != nil {
		err = fmt.Errorf("%w; a node last said: %w", err, c.deferral)
	}
	return err
}
