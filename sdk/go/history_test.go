package tollgate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestAHistoryNamesItsBeginning(t *testing.T) {
	var starts []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		starts = append(starts, r.URL.Query().Get("from"))
		fmt.Fprint(w, `{"payments": [], "complete_until_us": "9"}`)
	}))
	index := must(NewIndex(Config{IndexURLs: []string{server.URL}}))
	for _, err := range index.History(t.Context(), Owner{}) {
		t.Error(err)
	}
	for _, err := range index.HistorySince(t.Context(), Owner{}, time.UnixMicro(7)) {
		t.Error(err)
	}
	server.Close()
	if !slices.Equal(starts, []string{"0", "7"}) {
		t.Error(starts)
	}
}

func TestAWaitSaysThatAnIndexFromAnExportMayLackThePayment(t *testing.T) {
	for _, startUs := range []int64{0, 7} {
		ctx, cancel := context.WithCancel(t.Context())
		var asked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			// By then the client has read the ledger's ID and one page.
			if asked.Add(1) > 2 {
				cancel()
			}
			fmt.Fprintf(w, `{"payments": [], "complete_until_us": "9", "start_us": "%d"}`, startUs)
		}))
		_, err := must(NewIndex(Config{IndexURLs: []string{server.URL}})).WaitForInvoice(ctx, PaymentRequest{})
		server.Close()
		earlier, isEarlier := errors.AsType[*MaybePaidEarlierError](err)
		if isEarlier != (startUs > 0) || errors.Is(err, ctx.Err()) == isEarlier || (isEarlier && earlier.Start.UnixMicro() != 7) {
			t.Error(startUs, err)
		}
	}
}

func TestAWaitThatEndsDuringItsFirstPollSaysSoToo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("wait_for_match") == "true" {
			cancel()
			<-r.Context().Done()
		}
		fmt.Fprint(w, `{"payments": [], "complete_until_us": "9", "start_us": "7"}`)
	}))
	defer server.Close()
	_, err := must(NewIndex(Config{IndexURLs: []string{server.URL}})).WaitForInvoice(ctx, PaymentRequest{})
	if _, isEarlier := errors.AsType[*MaybePaidEarlierError](err); !isEarlier {
		t.Error(err)
	}
}

func TestAHistoryMarksASeizure(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"payments": [{"kind": "transfer"}, {"kind": "seize"}], "complete_until_us": "9"}`)
	}))
	defer server.Close()
	var kinds []Kind
	for entry, err := range must(NewIndex(Config{IndexURLs: []string{server.URL}})).History(t.Context(), Owner{}) {
		kinds = append(kinds, must(entry, err).Kind)
	}
	if !slices.Equal(kinds, []Kind{KindTransfer, KindSeize}) {
		t.Error(kinds)
	}
}
