package tollgate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
)

func TestEachTryOfAChangeNamesTheLatestRevision(t *testing.T) {
	var changes []string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprintf(w, `{"webhooks": [], "revision": %d}`, len(changes))
			return
		}
		switch changes = append(changes, r.Method+" "+r.URL.RawQuery); len(changes) {
		case 1:
			http.Error(w, `{"code": "webhooks_changed", "retry": true}`, http.StatusConflict)
		case 2:
			fmt.Fprint(w, `{"secret": "whsec_"}`)
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	index := must(NewIndex(Config{IndexURLs: []string{server.URL}}))
	must(index.SetWebhook(t.Context(), Owner{}, server.URL, ""))
	must(0, index.DeleteWebhook(t.Context(), Owner{}, strings.Repeat("0", 32)))
	server.Close()
	if !slices.Equal(changes, []string{"POST revision=0", "POST revision=1", "DELETE revision=2"}) {
		t.Error(changes)
	}
}
