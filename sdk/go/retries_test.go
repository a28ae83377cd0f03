package tollgate

import (
	"context"
	"testing"
	"time"
)

func TestRetriesArePaidForByAnswersAndByTime(t *testing.T) {
	var budget retryBudget
	now := time.Now()
	expect := func(retries int) {
		t.Helper()
		taken := 0
		for budget.take(now) {
			taken++
		}
		if taken != retries {
			t.Fatalf("%d retries were allowed, and not %d", taken, retries)
		}
	}
	expect(largestBudget)
	for range 11 {
		budget.noteAnswer(false)
	}
	expect(2)
	budget.noteAnswer(true)
	expect(2)
	now = now.Add(time.Second)
	expect(retriesPerSecond)
}

func TestFrozenCallsHoldUpNoOther(t *testing.T) {
	// No attempt sends anything.
	transport := must(newTransport(Config{Endpoints: []string{"http://127.0.0.1:1"}}, answerWithin))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for range maxOpenCalls {
		tried := make(chan struct{}, 1)
		go transport.persist(ctx, func(sender) error {
			select {
			case tried <- struct{}{}:
			default:
			}
			return &APIError{Code: "frozen", Retry: true}
		})
		<-tried
	}
	if err := transport.persist(ctx, func(sender) error { return ctx.Err() }); err != nil {
		t.Fatal(err)
	}
}
