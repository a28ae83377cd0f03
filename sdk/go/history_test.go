package tollgate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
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
