package tollgate

import (
	"errors"
	"fmt"
	"time"
)

// ErrInDoubt marks a submission that got no final answer. The payment may have been accepted, or may still be.
// Submit the same bytes again, and do not pay in another way meanwhile. For a call of [Transfers], repeat it with the same key.
var ErrInDoubt = errors.New("the payment is in doubt")

// ErrInsufficientFunds says that the coins at hand do not cover an amount.
var ErrInsufficientFunds = errors.New("the coins do not cover the amount")

// MaybePaidEarlierError ends a wait for an invoice at an index that began from an export, and so lacks earlier payments.
type MaybePaidEarlierError struct {
	// Start is the export's time.
	Start time.Time
	// Ended is why the wait ended. It is not wrapped, since callers take a passed deadline for an unpaid invoice.
	Ended error
}

func (e *MaybePaidEarlierError) Error() string {
	return fmt.Sprintf("the invoice may have been paid before the index began, at timestamp %d (%v)", e.Start.UnixMicro(), e.Ended)
}

// RejectionError says that a payment breaks a rule, so that these bytes will never be accepted.
type RejectionError struct {
	// Code names the rule, as in docs/protocol.md. Sign the payment again only after "expired" or "maybe_lost".
	Code    string
	Message string
	// Input is the position of the input at fault, or -1.
	Input int
}

func (e *RejectionError) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

func reject(code, message string) error { return &RejectionError{code, message, -1} }

// APIError is a refusal by a node or by the index. It does not say what became of a payment.
type APIError struct {
	Code           string `json:"code"`
	Message        string `json:"message"`
	Retry          bool   `json:"retry"`
	RetryAfterMs   uint32 `json:"retry_after_ms"`
	RetryElsewhere bool   `json:"retry_elsewhere"`
}

func (e *APIError) Error() string { return fmt.Sprintf("%s (%s)", e.Message, e.Code) }

// awaitsAnOrder reports whether only a freeze authority can end the refusal, so that it says nothing of the load.
func (e *APIError) awaitsAnOrder() bool { return e.Code == "frozen" || e.Code == "not_frozen" }
