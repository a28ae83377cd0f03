package tollgate

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

func TestOnlyTheBodyThatWasAskedForIsSigned(t *testing.T) {
	var cases []struct {
		Name    string
		Item    order
		Offer   offer
		IsRight bool `json:"is_right"`
	}
	must(0, json.Unmarshal(must(os.ReadFile("../transfer-vectors.json")), &cases))
	for _, v := range cases {
		payee := func(ordered orderedPayee) Payee {
			owner, _ := ParseAddress(ordered.Address)
			return Payee{owner, ordered.Amount}
		}
		item, payer := v.Item, must(ParseAddress(v.Item.From))
		details := Details{item.Key, item.Asset, must(hex.DecodeString(item.Reference))}
		var o *order
		if item.Refund != nil {
			to := payee(item.Refund.orderedPayee)
			o = must(refundOrder(payer, Refund{Sale: item.Refund.Payment, Amount: to.Amount, All: to.Amount == 0, To: to.Owner}, details))
		} else {
			var payees []Payee
			for _, ordered := range item.To {
				payees = append(payees, payee(ordered))
			}
			o = must(payoutOrder(payer, payees, details))
		}
		same(t, string(must(json.Marshal(o))), string(must(json.Marshal(item))))
		if _, err := o.checkAll(v.Offer); (err == nil) != v.IsRight {
			t.Errorf("%s: %v", v.Name, err)
		}
		if _, err := o.checkAll(v.Offer, v.Offer); (err == nil) != (v.IsRight && v.Offer.Count == 0) {
			t.Errorf("%s, twice: %v", v.Name, err)
		}
	}
}

func TestARefundOfZeroIsNotOneOfEverything(t *testing.T) {
	for _, refund := range []Refund{{}, {Amount: 5, All: true}} {
		if _, err := refundOrder(testKey(1).Owner(), refund, Details{Key: "a"}); err == nil {
			t.Errorf("%+v was ordered", refund)
		}
	}
}

func TestAnIndexOfOneAssetPaysNoTransferInTheFoundingOne(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	config := Config{Endpoints: []string{server.URL}, IndexURLs: []string{server.URL}}
	transfers := NewTransfers(must(NewClient(config)), must(NewIndex(config)).Of("EUR"))
	_, err := transfers.Transfer(t.Context(), must(AccountOf(testKey(1))), testKey(2).Owner(), 5, Details{Key: "a"})
	same(t, err.Error(), "the index is of EUR, and the transfer's details name no asset")
}
