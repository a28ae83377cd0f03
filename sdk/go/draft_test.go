package tollgate

import (
	"testing"
	"time"
)

func TestTwoDraftsThatAreAlikeAreTwoPayments(t *testing.T) {
	owner, expiry := testKey(1).Owner(), time.Now()
	inputs, outputs := []Coin{{Owner: owner, Amount: 2}}, []Output{{owner, 2}}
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
