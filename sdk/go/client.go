package tollgate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

var errMisfit = errors.New("the reply does not fit the request")

// Status is what the ledger says of a payment or a coin.
type Status string

// Only Accepted, Expired, SpentOrMissing and LostForGood are final. NotFound never means that a payment has failed.
const (
	Accepted       Status = "accepted"
	Expired        Status = "expired"
	NotFound       Status = "not_found"
	Unspent        Status = "unspent"
	SpentOrMissing Status = "spent_or_missing"
	// MaybeLost means that a restore may have lost the payment. Submit the same bytes again.
	MaybeLost Status = "maybe_lost"
	// LostForGood is MaybeLost for a payment that can no longer be accepted.
	LostForGood Status = "lost_for_good"
)

// Client talks to the nodes, and is safe for concurrent use. Each call retries and fails over until its context ends,
// or for 30 s if that has no deadline.
type Client struct {
	// Look-ups never wait behind payments.
	payments, lookUps *transport
	clock             expiryClock
}

// Record is a payment as the ledger has it.
type Record struct {
	Status Status
	// Payment and Time are set if it is accepted.
	Payment *SignedPayment
	Time    time.Time
}

// NewClient connects only when it is first used.
func NewClient(config Config) (*Client, error) {
	payments, err := newTransport(config, answerWithin)
	if err != nil {
		return nil, err
	}
	lookUps, err := newTransport(config, answerWithin)
	return &Client{payments: payments, lookUps: lookUps}, err
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.payments.http.CloseIdleConnections()
	c.lookUps.http.CloseIdleConnections()
}

// Ledger asks which ledger the cluster keeps, and notes the node's clock for [Client.Expiry].
func (c *Client) Ledger(ctx context.Context) (Ledger, error) {
	var reply struct {
		Ledger
		Time int64
	}
	if err := c.lookUps.get(ctx, "/v1/ledger", &reply); err != nil {
		return Ledger{}, err
	}
	if reply.Time == 0 {
		return Ledger{}, errMisfit
	}
	if midpointS, isDisputed := c.clock.heardNode(reply.Time); isDisputed && c.hasPassed(ctx, midpointS) {
		c.clock.heardExpired(midpointS)
	}
	return reply.Ledger, nil
}

// hasPassed asks about a made-up ID with this expiry. Without an answer, the first payment will show it.
func (c *Client) hasPassed(ctx context.Context, expiryS int64) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*answerWithin)
	defer cancel()
	var id PaymentID
	bigEndian.PutUint32(id[28:], uint32(expiryS))
	status, _ := c.Status(ctx, id)
	return status == Expired || status == LostForGood
}

// Expiry adds a lifetime to this machine's clock or the node's, whichever is earlier. Five minutes suit most payments.
// A clock that the ledger has shown to be slow is ignored.
func (c *Client) Expiry(lifetime time.Duration) time.Time {
	nowS, asksNode := c.clock.now()
	if asksNode {
		go c.Ledger(context.Background())
	}
	return time.Unix(nowS, 0).Add(lifetime)
}

// Status says what has become of a payment.
func (c *Client) Status(ctx context.Context, id PaymentID) (Status, error) {
	found, err := c.lookUp(ctx, "/v1/payments/", id, "", Accepted, Expired)
	return found.Status, err
}

// CoinStatus says whether there is an unspent coin with this ID, owner, amount and asset.
func (c *Client) CoinStatus(ctx context.Context, coin Coin) (Status, error) {
	query := fmt.Sprintf("?owner=%s&amount=%d", coin.Owner, coin.Amount) + coin.Asset.parameter()
	found, err := c.lookUp(ctx, "/v1/coins/", coin.ID, query, Unspent, SpentOrMissing)
	return found.Status, err
}

// Record reads a payment back, however old it is. That costs a node far more than [Client.Status].
func (c *Client) Record(ctx context.Context, id PaymentID) (Record, error) {
	found, err := c.lookUp(ctx, "/v1/payments/", id, "/record", Accepted, Expired)
	if found.Status != Accepted {
		return Record{Status: found.Status}, err
	}
	payment, err := Decode(found.Encoded)
	if err != nil || payment.id != id {
		return Record{}, errMisfit
	}
	return Record{Accepted, payment, time.UnixMicro(found.TimestampUs)}, nil
}

type finding struct {
	ID          string
	Status      Status
	ForGood     bool `json:"for_good"`
	Encoded     hexBytes
	TimestampUs int64 `json:"timestamp_us,string"`
}

func (c *Client) lookUp(ctx context.Context, route string, id fmt.Stringer, suffix string, expected ...Status) (result finding, err error) {
	err = c.lookUps.persist(ctx, func(send sender) error {
		var found finding
		if err := send(http.MethodGet, route+id.String()+suffix, nil, &found); err != nil {
			return err
		}
		if found.ID != id.String() || !slices.Contains(append(expected, NotFound, MaybeLost), found.Status) {
			return errMisfit
		}
		if found.Status == MaybeLost && found.ForGood {
			found.Status = LostForGood
		}
		result = found
		return nil
	})
	return result, err
}
