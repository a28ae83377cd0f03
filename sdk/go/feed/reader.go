// Package feed reads every accepted payment, once and in its shard's order. docs/feed.md describes the protocol.
package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tollgate.example/tollgate"
	"tollgate.example/tollgate/tollgatev1"
)

const (
	// A node sends something every second, even on an idle ledger.
	silenceLimit      = 3 * time.Second
	pauseAfterFailure = 200 * time.Millisecond
)

// ErrRolledBack says that the cursor has passed something that a restore has lost. See "After a restore" in docs/feed.md.
var ErrRolledBack = errors.New("the ledger was restored to a time before the cursor")

// Payment is an accepted payment.
type Payment struct {
	*tollgate.SignedPayment
	// Serial is one more than that of the shard's previous payment.
	Serial uint64
	Time   time.Time
}

// Reader reads from one endpoint at a time. It is not safe for concurrent use.
type Reader struct {
	config  tollgate.Config
	urls    []*url.URL
	turn    int
	request *tollgatev1.FeedRequest
	// These three are nil between calls.
	connection *grpc.ClientConn
	stream     grpc.ClientStream
	endCall    context.CancelFunc
}

// NewReader gives the payments that follow the cursor. If there are owners, it gives only theirs.
// Keep the same owners for a cursor's whole life.
func NewReader(config tollgate.Config, cursor Cursor, owners ...tollgate.Owner) (*Reader, error) {
	urls, err := config.URLs()
	if err != nil {
		return nil, err
	}
	request := &tollgatev1.FeedRequest{MaxVersion: 2}
	if request.Cursor, err = cursor.decode(); err != nil {
		return nil, err
	}
	for _, owner := range owners {
		request.Owners = append(request.Owners, owner[:])
	}
	return &Reader{config: config, urls: urls, turn: rand.N(len(urls)), request: request}, nil
}

// Next gives the next payments, or none after about a second. It reconnects until ctx ends, and its error then
// says why it had to. The reader can still be used after that, so a deadline is the way to notice an outage.
func (r *Reader) Next(ctx context.Context) ([]Payment, error) {
	var trouble error
	untrusted := map[int]bool{}
	for ctx.Err() == nil {
		payments, err := r.receive(ctx)
		if err == nil {
			return payments, nil
		}
		r.Close()
		switch status.Code(err) {
		case codes.FailedPrecondition:
			return nil, fmt.Errorf("%w: %w", ErrRolledBack, err)
		case codes.Unauthenticated, codes.PermissionDenied, codes.InvalidArgument:
			return nil, err
		}
		// gRPC gives the cause only as text.
		if strings.Contains(err.Error(), "x509:") {
			if untrusted[r.turn] = true; len(untrusted) == len(r.urls) {
				return nil, err
			}
		}
		if ctx.Err() == nil {
			trouble = fmt.Errorf("%s: %w", r.urls[r.turn], err)
		}
		r.turn = (r.turn + 1) % len(r.urls)
		select {
		case <-time.After(pauseAfterFailure):
		case <-ctx.Done():
		}
	}
	return nil, errors.Join(ctx.Err(), trouble)
}

// Cursor lies just past the payments given so far. Store it in one transaction with whatever you make of them.
func (r *Reader) Cursor() Cursor { return encode(r.request.Cursor) }

// CompleteUntil is the time up to which every wanted payment has been given.
func (r *Reader) CompleteUntil() time.Time {
	var lowest uint64
	for i, place := range r.request.Cursor.Places {
		if i == 0 || place.Watermark < lowest {
			lowest = place.Watermark
		}
	}
	return time.UnixMicro(int64(lowest))
}

// Close ends the call and its connection.
func (r *Reader) Close() {
	if r.connection != nil {
		r.endCall()
		r.connection.Close()
	}
	r.connection, r.stream, r.endCall = nil, nil, nil
}

func (r *Reader) receive(ctx context.Context) (payments []Payment, err error) {
	// The call outlives ctx, which ends it only while it waits here.
	var call context.Context
	if r.connection == nil {
		if r.connection, err = r.dial(r.urls[r.turn]); err != nil {
			return nil, err
		}
		call, r.endCall = context.WithCancel(context.Background())
	}
	defer context.AfterFunc(ctx, r.endCall)()
	defer time.AfterFunc(silenceLimit, r.endCall).Stop()
	if call != nil {
		if err := r.open(call); err != nil {
			return nil, err
		}
	}
	batch := &tollgatev1.FeedBatch{}
	if err := r.stream.RecvMsg(batch); err != nil {
		return nil, err
	}
	for _, fed := range batch.Payments {
		signed, err := tollgate.Decode(fed.Signed)
		if err != nil {
			return nil, fmt.Errorf("cannot read the payment %x: %w", fed.Id, err)
		}
		payments = append(payments, Payment{signed, fed.Serial, time.UnixMicro(int64(fed.Timestamp))})
	}
	return payments, advance(r.request.Cursor, batch)
}

func (r *Reader) dial(endpoint *url.URL) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if endpoint.Scheme == "https" {
		security = credentials.NewTLS(r.config.TLS)
	}
	address := net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), endpoint.Scheme))
	return grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security), grpc.WithNoProxy())
}

func (r *Reader) open(call context.Context) (err error) {
	if r.config.Token != "" {
		call = metadata.AppendToOutgoingContext(call, "authorization", "Bearer "+r.config.Token)
	}
	if r.stream, err = r.connection.NewStream(call, &grpc.StreamDesc{ServerStreams: true}, "/tollgate.v1.Feed/Read"); err != nil {
		return err
	}
	return r.stream.SendMsg(r.request)
}
