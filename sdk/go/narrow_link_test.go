package tollgate

import (
	"testing"
	"time"
)

func TestABatchThatTheLinkCannotCarryInTimeGoesInPieces(t *testing.T) {
	payments := make([]*SignedPayment, 600)
	for i := range payments {
		payments[i] = mintUntil(time.Now().Add(time.Hour))
	}
	for _, err := range clientOf(t, &fakeNode{perByte: 70 * time.Microsecond}).SubmitAll(t.Context(), payments) {
		if err != nil {
			t.Fatal(err)
		}
	}
}
