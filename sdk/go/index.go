package tollgate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/big"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"
)

// The index holds a request for up to this long.
const indexWaitsFor = 10 * time.Second

const askAgainAfter = 2 * time.Second

// Index asks `tollgate index` about owners' money. It retries as [Client] does, and is safe for concurrent use.
// Each answer is about the founding asset, or that of [Index.Of], and counts every payment that was accepted before the call. The token needs the scope `feed`.
type Index struct {
	// Waits for invoices, and transfers, never hold up questions.
	questions, waits, orders *transport
	// How many calls want to wait at the index. Those for which there is no place ask now and then instead.
	waiting *atomic.Int32
	asset   Asset
}

// Entry is what an accepted payment means to one owner. At most one of Received and Sent is above zero.
type Entry struct {
	ID             PaymentID
	Time           time.Time
	Received, Sent uint64
	// Change is the owner's own money that came back.
	Change    uint64
	Reference []byte
	// Counterparties are the addresses of the first four payers or payees.
	Counterparties []string
	// An exchange is one entry in each asset.
	Asset Asset
	// IsExchange says that the owner also paid in another asset.
	IsExchange bool
	// Kind tells a seizure from the owner's own payment.
	Kind Kind
}

var kindsByName = map[string]Kind{"transfer": KindTransfer, "mint": KindMint, "redeem": KindRedeem, "seize": KindSeize}

// NewIndex connects to config.IndexURLs when it is first used.
func NewIndex(config Config) (*Index, error) {
	config.Endpoints = config.IndexURLs
	questions, err := newTransport(config, indexWaitsFor+answerWithin)
	if err != nil {
		return nil, err
	}
	waits, err := newTransport(config, indexWaitsFor+answerWithin)
	if err != nil {
		return nil, err
	}
	orders, err := newTransport(config, indexWaitsFor+answerWithin)
	return &Index{questions: questions, waits: waits, orders: orders, waiting: new(atomic.Int32)}, err
}

// Of gives the same index, for balances, coins and histories in another asset.
func (x *Index) Of(asset Asset) *Index {
	return &Index{x.questions, x.waits, x.orders, x.waiting, asset}
}

// get asks about an owner's money in the index's asset.
func (x *Index) get(ctx context.Context, t *transport, owner Owner, route string, reply any) error {
	var raw json.RawMessage
	if err := t.get(ctx, ownerPath(owner, route+x.asset.parameter()), &raw); err != nil {
		return err
	}
	var about struct{ Asset Asset }
	if err := json.Unmarshal(raw, &about); err != nil || about.Asset != x.asset {
		return errMisfit
	}
	return json.Unmarshal(raw, reply)
}

// Close closes the idle connections.
func (x *Index) Close() {
	x.questions.http.CloseIdleConnections()
	x.waits.http.CloseIdleConnections()
	x.orders.http.CloseIdleConnections()
}

// Balance is the sum of the owner's unspent coins, which may exceed 2^64.
func (x *Index) Balance(ctx context.Context, owner Owner) (*big.Int, error) {
	var reply struct{ Balance string }
	if err := x.get(ctx, x.questions, owner, "balance?wait_for=now", &reply); err != nil {
		return nil, err
	}
	if balance, ok := new(big.Int).SetString(reply.Balance, 10); ok {
		return balance, nil
	}
	return nil, errMisfit
}

// Balances has the balance in each asset that the owner has ever held.
func (x *Index) Balances(ctx context.Context, owner Owner) (map[Asset]*big.Int, error) {
	var reply struct {
		Balances []struct {
			Asset   Asset
			Balance string
		}
	}
	if err := x.questions.get(ctx, ownerPath(owner, "balances?wait_for=now"), &reply); err != nil {
		return nil, err
	}
	balances, fits := map[Asset]*big.Int{}, reply.Balances != nil
	for i := 0; fits && i < len(reply.Balances); i++ {
		balances[reply.Balances[i].Asset], fits = new(big.Int).SetString(reply.Balances[i].Balance, 10)
	}
	if !fits {
		return nil, errMisfit
	}
	return balances, nil
}

// CoinsFor gives few unspent coins that cover the amount, or [ErrInsufficientFunds]. Asking reserves nothing.
func (x *Index) CoinsFor(ctx context.Context, owner Owner, amount uint64) ([]Coin, error) {
	var reply struct {
		Coins    []Coin
		IsEnough *bool `json:"is_enough"`
	}
	switch err := x.get(ctx, x.questions, owner, fmt.Sprintf("coins?wait_for=now&amount=%d", amount), &reply); {
	case err != nil:
		return nil, err
	case reply.IsEnough == nil:
		return nil, errMisfit
	case !*reply.IsEnough:
		return nil, ErrInsufficientFunds
	}
	for i := range reply.Coins {
		reply.Coins[i].Owner, reply.Coins[i].Asset = owner, x.asset
	}
	return reply.Coins, nil
}

// History gives the owner's payments, oldest first, and fetches them as they are needed. It ends after an error.
// An index that began from an export refuses with `before_start`, so use [Index.HistorySince] there.
func (x *Index) History(ctx context.Context, owner Owner) iter.Seq2[Entry, error] {
	return x.HistorySince(ctx, owner, time.Time{})
}

// HistorySince is like [Index.History], for the payments at or after a time.
func (x *Index) HistorySince(ctx context.Context, owner Owner, since time.Time) iter.Seq2[Entry, error] {
	query := url.Values{"wait_for": {"now"}, "from": {strconv.FormatInt(max(0, since.UnixMicro()), 10)}}
	return func(yield func(Entry, error) bool) {
		visit := func(entry Entry) bool { return yield(entry, nil) }
		if _, err := x.visitEntries(ctx, x.questions, owner, query, visit); err != nil {
			yield(Entry{}, err)
		}
	}
}

// WaitForInvoice gives the first payment that settles the request. It gives the same one every time, so record that you have delivered.
// If the wait ends first, and the index began from an export, the error is a [MaybePaidEarlierError].
func (x *Index) WaitForInvoice(ctx context.Context, request PaymentRequest) (Entry, error) {
	ledger, err := x.ledger(ctx)
	if err != nil {
		return Entry{}, err
	}
	if ledger != request.Ledger {
		return Entry{}, fmt.Errorf("the request is for another ledger, %s", request.Ledger)
	}
	query := url.Values{"reference": {request.Reference}}
	var startUs int64
	end := func(err error) (Entry, error) {
		if startUs > 0 && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)) {
			err = &MaybePaidEarlierError{time.UnixMicro(startUs), err}
		}
		return Entry{}, err
	}
	for {
		var paid *Entry
		transport, hasPlace := x.questions, x.waiting.Add(1) <= maxOpenCalls
		if hasPlace {
			transport = x.waits
		}
		// The first answer comes at once, so that even a short wait learns where the index began.
		query.Set("wait_for_match", strconv.FormatBool(hasPlace && query.Has("from")))
		seen, err := x.Of(request.Asset).visitEntries(ctx, transport, request.Payee, query, func(entry Entry) bool {
			if string(entry.Reference) == request.Reference && entry.Change == 0 && !entry.IsExchange && entry.Received >= max(1, request.Amount) {
				paid = &entry
			}
			return paid == nil
		})
		x.waiting.Add(-1)
		if err != nil {
			return end(err)
		}
		if paid != nil {
			return *paid, nil
		}
		startUs = seen.StartUs
		// A payment that falls short would match again at once.
		query.Set("from", strconv.FormatInt(seen.CompleteUntilUs+1, 10))
		if !hasPlace {
			select {
			case <-time.After(askAgainAfter):
			case <-ctx.Done():
				return end(ctx.Err())
			}
		}
	}
}

func (x *Index) ledger(ctx context.Context) (LedgerID, error) {
	var about struct{ Ledger LedgerID }
	err := x.questions.get(ctx, "/v1/index?any_database=true", &about)
	return about.Ledger, err
}

// span is the time of which the index has every payment.
type span struct {
	StartUs         int64 `json:"start_us,string"`
	CompleteUntilUs int64 `json:"complete_until_us,string"`
}

// visitEntries returns the last page's span, if it gets there.
func (x *Index) visitEntries(ctx context.Context, t *transport, owner Owner, query url.Values, visit func(Entry) bool) (span, error) {
	query = maps.Clone(query)
	for {
		var page struct {
			Payments []struct {
				ID                     PaymentID
				TimestampUs            int64    `json:"timestamp_us,string"`
				Received, Sent, Change uint64   `json:",string"`
				Reference              hexBytes `json:"reference_hex"`
				Counterparties         []string
				Kind                   string
				IsExchange             bool `json:"is_exchange"`
			}
			NextCursor string `json:"next_cursor"`
			span
		}
		if err := x.get(ctx, t, owner, "payments?order=oldest&limit=1000&"+query.Encode(), &page); err != nil {
			return span{}, err
		}
		if page.Payments == nil {
			return span{}, errMisfit
		}
		for _, p := range page.Payments {
			if !visit(Entry{p.ID, time.UnixMicro(p.TimestampUs), p.Received, p.Sent, p.Change, p.Reference, p.Counterparties, x.asset, p.IsExchange, kindsByName[p.Kind]}) {
				return span{}, nil
			}
		}
		if page.NextCursor == "" {
			return page.span, nil
		}
		query.Set("cursor", page.NextCursor)
		query.Del("wait_for")
		query.Del("wait_for_match")
	}
}

func ownerPath(owner Owner, route string) string {
	return "/v1/owners/" + owner.Address() + "/" + route
}
