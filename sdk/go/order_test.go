package tollgate

import (
	"encoding/hex"
	"encoding/json"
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
			o = must(refundOrder(payer, Refund{item.Refund.Payment, to.Amount, to.Owner}, details))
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
