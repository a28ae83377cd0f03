package tollgate

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestPolicies(t *testing.T) {
	type vector struct {
		Name, Text string
		Encoded    hexBytes
		Owner      Owner
	}
	for _, v := range vectors[[]vector]("policies") {
		policy := must(ParsePolicy(v.Text))
		same(t, vector{"", policy.String(), policy.root.encoded, policy.Owner()}, v)
	}
	for _, v := range vectors[[]vector]("invalid_policies") {
		if _, err := ParsePolicy(v.Text); err == nil {
			t.Errorf("%s passes for a policy", v.Name)
		}
	}
}

func TestProofsAreAssembled(t *testing.T) {
	for _, v := range vectors[[]struct {
		Encoded    hexBytes
		Issuer     Owner
		Policies   []string
		Signatures map[string]hexBytes
	}]("proofs") {
		var policies []*Policy
		for _, text := range v.Policies {
			policies = append(policies, must(ParsePolicy(text)))
		}
		signatures := map[string][]byte{}
		for name, signature := range v.Signatures {
			signatures[name] = signature
		}
		ledger := Ledger{ID: testLedger.ID, Issuer: testLedger.Issuer, CurrentIssuer: v.Issuer}
		same(t, must(must(Decode(v.Encoded)).WithProofs(ledger, policies, signatures)).Bytes(), v.Encoded)
	}
}

func TestAPolicyThatIsNotMetIsRefused(t *testing.T) {
	shop, buyer := testKey(1), testKey(2)
	hold := must(ParsePolicy(fmt.Sprintf("any(all(%s, before(100)), all(%s, after(100)))", shop.Owner().Address(), buyer.Owner().Address())))
	for expiry, meets := range map[int64]*SecretKey{99: shop, 100: buyer} {
		payment := must(Transfer([]Coin{{Owner: hold.Owner(), Amount: 1}}, []Output{{Owner: shop.Owner(), Amount: 1}}, time.Unix(expiry, 0)).Seal())
		for _, key := range []*SecretKey{shop, buyer} {
			_, err := payment.SignWith(testLedger, []*Policy{hold}, key)
			rejection, _ := errors.AsType[*RejectionError](err)
			same(t, err == nil, key == meets)
			same(t, rejection != nil && rejection.Code == "policy_unmet", key != meets)
		}
	}
}
