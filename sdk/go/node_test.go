package tollgate

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// fakeNode accepts every payment that has not expired.
type fakeNode struct {
	// How many seconds its clock and the ledger's time are ahead of this machine's clock.
	clockAhead, ledgerAhead atomic.Int64
	// How long each byte of a request takes to arrive.
	perByte time.Duration
	// Whether a look-up can say that a payment has expired.
	tellsExpiries bool
	// Whether it says "maybe_lost" in place of "expired".
	isRestored bool
	// A payment that is lost for good, whatever its expiry.
	covered PaymentID
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	type object = map[string]any
	if id, ok := strings.CutPrefix(r.URL.Path, "/v1/payments/"); ok {
		status := NotFound
		if n.tellsExpiries && must(strconv.ParseInt(id[56:], 16, 64)) < time.Now().Unix()+n.ledgerAhead.Load() {
			status = Expired
			if n.isRestored {
				json.NewEncoder(w).Encode(object{"id": id, "status": MaybeLost, "for_good": true})
				return
			}
		}
		json.NewEncoder(w).Encode(object{"id": id, "status": status})
		return
	}
	if r.Method == http.MethodGet {
		json.NewEncoder(w).Encode(object{"time": time.Now().Unix() + n.clockAhead.Load()})
		return
	}
	body, _ := io.ReadAll(r.Body)
	time.Sleep(time.Duration(len(body)) * n.perByte)
	var batch struct{ Payments []struct{ Encoded hexBytes } }
	json.Unmarshal(body, &batch)
	var outcomes []object
	for _, it := range batch.Payments {
		payment := must(Decode(it.Encoded))
		outcome := object{"id": payment.id.String(), "status": "accepted"}
		if payment.draft.Expiry.Unix() < time.Now().Unix()+n.ledgerAhead.Load() {
			outcome["status"], outcome["error"] = "rejected", object{"code": "expired"}
		}
		if n.isRestored && outcome["status"] == "rejected" || payment.id == n.covered {
			outcome["status"], outcome["error"] = "rejected", object{"code": "maybe_lost"}
		}
		outcomes = append(outcomes, outcome)
	}
	json.NewEncoder(w).Encode(object{"outcomes": outcomes})
}

func clientOf(t *testing.T, nodes ...*fakeNode) *Client {
	var config Config
	for _, node := range nodes {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	return must(NewClient(config))
}

func mintUntil(expiry time.Time) *SignedPayment {
	return must(Mint([]Output{{Owner: testKey(1).Owner(), Amount: 1}}, expiry).Sign(testLedger, testKey(0)))
}
