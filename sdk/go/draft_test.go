package tollgate

import (
	"testing"
	"time"
)

func TestTwoDraftsThatAreAlikeAreTwoPayments(t *testing.T) {
	owner, expiry := testKey(1).Owner(), time.Now()
	inputs, outputs := []Coin{{Owner: owner, Amount: 2}}, []Output{{Owner: owner, Amount: 2}}
	for name, draft := range map[string]func() Draft{
		"Transfer": func() Draft { return Transfer(inputs, outputs, expiry) },
		"Redeem":   func() Draft { return Redeem(inputs, nil, expiry) },
		"Pay":      func() Draft { return must(Pay(inputs, outputs, owner, expiry)) },
	} {
		if first, second := must(draft().Seal()), must(draft().Seal()); first.ID() == second.ID() {
			t.Errorf("%s made one payment twice", name)
		}
	}
}

func TestAssetsAreNeverAdded(t *testing.T) {
	alice, bob := testKey(1).Owner(), testKey(2).Owner()
	coins := []Coin{{CoinID{Index: 0}, alice, 300, ""}, {CoinID{Index: 1}, alice, 100, "EUR"}, {CoinID{Index: 2}, alice, 200, "USD"}}
	draft := must(Pay(coins, []Output{{bob, 70, "EUR"}, {bob, 200, "USD"}}, alice, time.Now()))
	same(t, draft.Inputs, []Coin{coins[2], coins[1]})
	same(t, draft.Outputs[2:], []Output{{alice, 30, "EUR"}})
	_, err := PaymentRequest{testLedger.ID, bob, 101, "a", "EUR"}.Pay(testLedger, coins, alice, time.Now())
	same(t, err, ErrInsufficientFunds)
}

func TestEachAssetHasItsIssuerAndItsRedeemer(t *testing.T) {
	founder, one, two, ledger := testLedger.Issuer, testKey(1).Owner(), testKey(2).Owner(), testLedger
	ledger.Assets = []AssetInfo{{Issuer: founder, Redeemer: one}, {Code: "EUR", Decimals: 2, Issuer: one, Redeemer: two}}
	for asset, want := range map[Asset][]Owner{"": {founder, one}, "EUR": {one, two}, "USD": {{}, {}}} {
		mint := must(Mint([]Output{{two, 1, asset}}, time.Now()).Seal())
		redemption := must(Redeem(mint.Coins(), nil, time.Now()).Seal())
		same(t, []Owner{mint.Signers(ledger)[0], redemption.Signers(ledger)[1]}, want)
	}
}

func TestTransfersLeaveTheirSlotNowAndThenUnlessTheyAreGivenANonce(t *testing.T) {
	owner, expiry := testKey(1).Owner(), time.Now()
	inputs, outputs := []Coin{{Owner: owner, Amount: 2}}, []Output{{Owner: owner, Amount: 2}}
	scattered, repeats := 0, map[PaymentID]bool{}
	for range 3200 {
		draft := Transfer(inputs, outputs, expiry)
		if id := must(draft.Seal()).ID(); id[0] != 0 || id[1] != 0 {
			scattered++
		}
		draft.Nonce = 16
		repeats[must(draft.Seal()).ID()] = true
	}
	if scattered < 100 || scattered > 320 || len(repeats) != 1 {
		t.Errorf("%d scattered, and one nonce gave %d payments", scattered, len(repeats))
	}
}
