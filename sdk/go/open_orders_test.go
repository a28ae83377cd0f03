package tollgate

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
)

func TestAPaidInvoiceIsFoundBesideManyOpenOnes(t *testing.T) {
	held, ended := make(chan bool, 1000), make(chan bool, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("reference") == "open" {
			held <- true
			<-r.Context().Done()
			ended <- true
		}
		fmt.Fprint(w, `{"payments": [{"received": "1", "reference_hex": "61"}], "complete_until_us": "9"}`)
	}))
	defer server.Close()
	index := must(NewIndex(Config{IndexURLs: []string{server.URL}}))
	ctx, cancel := context.WithCancel(t.Context())
	var orders sync.WaitGroup
	for range maxOpenCalls {
		orders.Go(func() { _, _ = index.WaitForInvoice(ctx, PaymentRequest{Reference: "open"}) })
		<-held
	}
	must(index.WaitForInvoice(ctx, PaymentRequest{Reference: "a"}))
	if len(ended) > 0 {
		t.Error("it waited for another order's place")
	}
	cancel()
	orders.Wait()
}
