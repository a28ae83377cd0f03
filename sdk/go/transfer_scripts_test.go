package tollgate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// scriptedMock is both the index and the nodes.
type scriptedMock struct {
	Name, Says, After string
	Index             []json.RawMessage
	Nodes             map[string][]string
	Sent, Outcome     []string

	lock  sync.Mutex
	asked []order
	sent  map[string]int
}

func (m *scriptedMock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	type object = map[string]any
	var request struct {
		Transfers []order
		Payments  []struct{ Encoded hexBytes }
	}
	json.NewDecoder(r.Body).Decode(&request)
	m.lock.Lock()
	defer m.lock.Unlock()
	reply := object{"id": testLedger.ID, "ledger": testLedger.ID, "issuer": testLedger.Issuer, "time": time.Now().Unix()}
	if m.asked = append(m.asked, request.Transfers...); request.Transfers != nil {
		reply["results"] = []any{m.Index[min(len(m.asked), len(m.Index))-1]}
	}
	var outcomes []object
	for _, it := range request.Payments {
		id, status, code := must(Decode(it.Encoded)).id.String(), "accepted", ""
		m.sent[id]++
		if answers := m.Nodes[id]; answers != nil {
			status, code, _ = strings.Cut(answers[min(m.sent[id], len(answers))-1], " ")
		}
		outcomes = append(outcomes, object{"id": id, "status": status, "error": object{"code": code, "retry": status == "retry"}})
	}
	reply["outcomes"] = outcomes
	json.NewEncoder(w).Encode(reply)
}

func outcomeOf(ids []PaymentID, err error) []string {
	if refusal, ok := errors.AsType[*RefusalError](err); ok {
		return []string{"refused", refusal.Code, strconv.Itoa(refusal.PayeesPaid)}
	}
	switch _, isRejected := errors.AsType[*RejectionError](err); {
	case isRejected:
		return []string{"rejected"}
	case errors.Is(err, ErrWrongBody):
		return []string{"wrong_body"}
	case errors.Is(err, ErrInDoubt):
		return []string{"in_doubt"}
	case err != nil:
		return []string{err.Error()}
	}
	outcome := []string{"paid"}
	for _, id := range ids {
		outcome = append(outcome, id.String())
	}
	return outcome
}

func TestACallEndsAsItsScriptSays(t *testing.T) {
	var file struct {
		Payees  []orderedPayee
		Scripts json.RawMessage
		Names   map[string]json.RawMessage
	}
	must(0, json.Unmarshal(must(os.ReadFile("../transfer-scripts.json")), &file))
	text, mocks, payees := string(file.Scripts), []*scriptedMock{}, []Payee{}
	for name, value := range file.Names {
		text = strings.ReplaceAll(text, strconv.Quote(name), string(value))
	}
	must(0, json.Unmarshal([]byte(text), &mocks))
	for _, it := range file.Payees {
		payees = append(payees, Payee{must(ParseAddress(it.Address)), it.Amount})
	}
	for _, mock := range mocks {
		t.Run(mock.Name, func(t *testing.T) {
			t.Parallel()
			mock.sent = map[string]int{}
			server, patience := httptest.NewServer(mock), time.Minute
			if mock.Outcome[0] == "in_doubt" {
				patience = 6 * time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			config := Config{Endpoints: []string{server.URL}, IndexURLs: []string{server.URL}}
			transfers := NewTransfers(must(NewClient(config)), must(NewIndex(config)))
			ids, err := transfers.Payout(ctx, must(AccountOf(testKey(1))), payees, Details{Key: "june"})
			server.Close()
			same(t, fmt.Sprint(outcomeOf(ids, err)), fmt.Sprint(mock.Outcome))
			same(t, fmt.Sprint(slices.Sorted(maps.Keys(mock.sent))), fmt.Sprint(slices.Sorted(slices.Values(mock.Sent))))
			same(t, mock.asked[len(mock.asked)-1].After, mock.After)
			if !strings.Contains(fmt.Sprint(err), mock.Says) {
				t.Errorf("%v does not say %q", err, mock.Says)
			}
		})
	}
}
