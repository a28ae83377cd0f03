package tollgate

import (
	"context"
	"sync"
	"time"
)

const (
	largestBudget           = 64
	retriesPerAnswer        = 0.2
	retriesPerAnsweredRetry = 2
	// With no final answers at all, this many retries a second find out when the cluster is back.
	retriesPerSecond = 20
	budgetPoll       = 20 * time.Millisecond
)

// retryBudget lets final answers pay for retries, so that those which keep failing stay a small share of what is sent.
// Its zero value is full.
type retryBudget struct {
	mutex sync.Mutex
	spent float64
	at    time.Time
}

func (b *retryBudget) noteAnswer(wasRetry bool) {
	earned := retriesPerAnswer
	if wasRetry {
		earned = retriesPerAnsweredRetry
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(0, b.spent-earned)
}

// take reports whether a retry may be sent, and if so counts it.
func (b *retryBudget) take(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.at) {
		b.spent, b.at = max(0, b.spent-retriesPerSecond*now.Sub(b.at).Seconds()), now
	}
	if b.spent+1 > largestBudget {
		return false
	}
	b.spent++
	return true
}

// await takes a retry, unless the context ends first.
func (b *retryBudget) await(ctx context.Context) bool {
	for !b.take(time.Now()) {
		if !sleep(ctx, budgetPoll) {
			return false
		}
	}
	return true
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
