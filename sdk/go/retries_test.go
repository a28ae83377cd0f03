package tollgate

import (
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
