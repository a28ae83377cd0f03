package tollgate

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// defaultDeadline applies to a context that has none.
	defaultDeadline = 30 * time.Second
	answerWithin    = 4 * time.Second
	firstPause      = 5 * time.Millisecond
	maxPause        = 500 * time.Millisecond
	// A node closes a connection after 10 idle seconds, and a request that crosses that close is lost.
	reuseWithin      = 5 * time.Second
	maxOpenCalls     = 64
	maxResponseBytes = 64 << 20
)

// transport keeps to one endpoint, drawn at random, and moves to the next when that fails.
type transport struct {
	http    *http.Client
	urls    []*url.URL
	token   string
	current atomic.Uint32
	// A call keeps its place while it pauses, so that refusals slow the client down.
	places  chan struct{}
	retries retryBudget
	// Calls that wait for a freeze or a thaw give up their places, and retry at this budget's cost.
	parkedRetries retryBudget
}

// sender makes one HTTP request to one endpoint, and decodes a reply of status 200. Without reply, it expects 204.
type sender func(method, path string, body, reply any) error

func newTransport(config Config, tryFor time.Duration) (*transport, error) {
	urls, err := config.URLs()
	if err != nil {
		return nil, err
	}
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	client := &http.Client{
		Transport: &http.Transport{
			TLSClientConfig:     config.TLS.Clone(),
			MaxIdleConnsPerHost: maxOpenCalls,
			IdleConnTimeout:     reuseWithin,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: answerWithin, PingTimeout: answerWithin},
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       tryFor,
	}
	return &transport{http: client, urls: urls, token: config.Token, places: make(chan struct{}, maxOpenCalls)}, nil
}

func (t *transport) get(ctx context.Context, path string, reply any) error {
	return t.persist(ctx, func(send sender) error { return send(http.MethodGet, path, nil, reply) })
}

// persist repeats try until it succeeds, is refused for good, or runs out of time.
func (t *transport) persist(ctx context.Context, try func(sender) error) error {
	if _, has := ctx.Deadline(); !has {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultDeadline)
		defer cancel()
	}
	retries, leave := &t.retries, sync.OnceFunc(func() { <-t.places })
	select {
	case t.places <- struct{}{}:
		defer leave()
	case <-ctx.Done():
		return ctx.Err()
	}
	unusable := map[*url.URL]bool{}
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		turn := t.current.Load()
		endpoint := t.urls[turn%uint32(len(t.urls))]
		err := try(func(method, path string, body, reply any) error {
			return t.send(ctx, method, endpoint.String()+path, body, reply)
		})
		refusal, isRefusal := errors.AsType[*APIError](err)
		if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, http.ErrSchemeMismatch) {
			unusable[endpoint] = true
		}
		if err == nil || (isRefusal && !refusal.Retry) || len(unusable) == len(t.urls) {
			retries.noteAnswer(pause > firstPause)
			return err
		}
		if isRefusal && refusal.awaitsAnOrder() {
			leave()
			retries = &t.parkedRetries
		}
		wait, movesOn := pause, !isRefusal || refusal.RetryElsewhere
		if movesOn {
			t.current.CompareAndSwap(turn, turn+1)
		}
		if isRefusal && (!movesOn || pause > firstPause || len(t.urls) == 1) {
			wait = max(pause, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
		}
		if !sleep(ctx, wait+rand.N(wait/2)) || !retries.await(ctx) {
			return fmt.Errorf("%w, after: %w", ctx.Err(), err)
		}
	}
}

func (t *transport) send(ctx context.Context, method, target string, body, reply any) (err error) {
	var sent []byte
	if body != nil {
		if sent, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(sent))
	if err != nil {
		return err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if t.token != "" {
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	response, err := t.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	received, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if reply == nil && response.StatusCode == http.StatusNoContent {
		return nil
	}
	if response.StatusCode == http.StatusOK {
		return json.Unmarshal(received, reply)
	}
	// Only an error in the cluster's own form is final. Any other may come from a proxy.
	refusal := &APIError{Retry: true, RetryElsewhere: response.StatusCode != http.StatusTooManyRequests}
	if json.Unmarshal(received, refusal) != nil || refusal.Code == "" {
		return fmt.Errorf("%s answers %s", request.URL.Host, response.Status)
	}
	return refusal
}
