package tollgate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"
)

// scripted gives a client of a server that sends these responses, each a status and a body, and then repeats the last.
// It also gives the bodies that the server has received.
func scripted(t *testing.T, responses ...string) (*Client, func() []string) {
	var lock sync.Mutex
	var bodies []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		lock.Lock()
		defer lock.Unlock()
		response := responses[min(len(bodies), len(responses)-1)]
		bodies = append(bodies, string(body))
		w.WriteHeader(must(strconv.Atoi(response[:3])))
		io.WriteString(w, response[3:])
	}))
	t.Cleanup(server.Close)
	return must(NewClient(Config{Endpoints: []string{server.URL}})), func() []string {
		lock.Lock()
		defer lock.Unlock()
		return bodies
	}
}

func testMint() *SignedPayment {
	return must(Mint([]Output{{Owner: testKey(1).Owner(), Amount: 1}}, time.Now()).Sign(testLedger, testKey(0)))
}

func outcome(payment *SignedPayment, status string) string {
	return fmt.Sprintf(`{"id": "%s", "status": %q, "error": {"code": "why", "retry": %t, "retry_after_ms": 50}}`, payment.id, status, status == "retry")
}

func TestOnlyOpenPaymentsAreSentAgainAndUnchanged(t *testing.T) {
	a, b, c := testMint(), testMint(), testMint()
	client, bodies := scripted(t, "502 a proxy's page",
		fmt.Sprintf(`200 {"outcomes": [%s, %s, %s]}`, outcome(a, "accepted"), outcome(b, "retry"), outcome(c, "rejected")),
		fmt.Sprintf(`200 {"outcomes": [%s]}`, outcome(b, "accepted")))
	began := time.Now()
	same(t, client.SubmitAll(t.Context(), []*SignedPayment{a, b, c}), []error{nil, nil, reject("why", "")})
	same(t, bodies()[1:], []string{bodies()[0], fmt.Sprintf(`{"payments":[{"encoded":"%x"}]}`, b.encoded)})
	same(t, time.Since(began) >= 50*time.Millisecond, true)
}

func TestAnyOtherAnswerLeavesAPaymentInDoubt(t *testing.T) {
	payment := testMint()
	for _, response := range []string{
		`200 {}`,
		`200 <html>`,
		fmt.Sprintf(`200 {"outcomes": [%s]}`, outcome(testMint(), "accepted")),
		fmt.Sprintf(`200 {"outcomes": [%s]}`, outcome(testMint(), "rejected")),
		fmt.Sprintf(`202 {"outcomes": [%s]}`, outcome(payment, "accepted")),
		`401 {"code": "credential_revoked", "retry": false}`,
	} {
		client, _ := scripted(t, response)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if err := client.Submit(ctx, payment); !errors.Is(err, ErrInDoubt) {
			t.Errorf("%s gives %v", response, err)
		}
		cancel()
	}
}

func TestAStatusMustBeOfThePaymentThatWasAskedFor(t *testing.T) {
	id := testMint().id
	client, _ := scripted(t, "200"+outcome(testMint(), "accepted"), fmt.Sprintf(`200 {"id": "%s", "status": "maybe_lost", "for_good": true}`, id))
	same(t, must(client.Status(t.Context(), id)), LostForGood)
}

func TestOnlyARejectionMayLackTheID(t *testing.T) {
	client, _ := scripted(t, `200 {"outcomes": [{"status": "accepted"}]}`,
		`200 {"outcomes": [{"status": "rejected", "error": {"code": "policy_unmet", "retry": false}}]}`,
		`401 {"code": "asked_again", "retry": false}`)
	same(t, client.Submit(t.Context(), testMint()), reject("policy_unmet", ""))
}
