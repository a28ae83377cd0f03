package tollgate

import (
	"testing"
	"time"
)

const yearS = 365 * 86_400

func nodeAhead(clockS, ledgerS int64) *fakeNode {
	node := &fakeNode{}
	node.clockAhead.Store(clockS)
	node.ledgerAhead.Store(ledgerS)
	return node
}

func countsFrom(client *Client, aheadS int64) bool {
	return (time.Until(client.Expiry(0)) - time.Duration(aheadS)*time.Second).Abs() < time.Minute
}

func TestAWrongClockCostsAtMostOnePayment(t *testing.T) {
	// The node is slow or fast, and then this machine is.
	for _, it := range [][2]int64{{-yearS, 0}, {yearS, 0}, {yearS, yearS}, {-yearS, -yearS}} {
		client := clientOf(t, nodeAhead(it[0], it[1]))
		must(client.Ledger(t.Context()))
		err := client.Submit(t.Context(), mintUntil(client.Expiry(5*time.Minute)))
		same(t, err != nil, min(0, it[0]) < it[1])
		same(t, countsFrom(client, it[1]), true)
	}
}

func TestTheLedgerDecidesBetweenTwoClocksBeforeTheFirstPayment(t *testing.T) {
	for _, it := range [][2]int64{{-600, 0}, {600, 0}, {600, 600}, {-600, -600}} {
		node := nodeAhead(it[0], it[1])
		node.tellsExpiries = true
		client := clientOf(t, node)
		must(client.Ledger(t.Context()))
		same(t, countsFrom(client, it[1]), true)
	}
}

func TestAFastClusterIsFollowedOnlyUntilItIsSetRight(t *testing.T) {
	node := nodeAhead(yearS, yearS)
	client := clientOf(t, node)
	must(client.Ledger(t.Context()))
	same(t, client.Submit(t.Context(), mintUntil(client.Expiry(30*time.Second))), reject("expired", ""))
	node.clockAhead.Store(0)
	same(t, countsFrom(client, yearS), true)
	for began := time.Now(); !countsFrom(client, 0); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the client stays ahead")
		}
	}
}

func TestARestoredLedgerDecidesBetweenTwoClocks(t *testing.T) {
	node := nodeAhead(-600, 0)
	node.tellsExpiries, node.isRestored = true, true
	client := clientOf(t, node)
	must(client.Ledger(t.Context()))
	same(t, countsFrom(client, 0), true)
}

func TestALostPaymentShowsTheLedgersTimeUnlessItIsCovered(t *testing.T) {
	node, covered := nodeAhead(600, 600), mintUntil(time.Now().Add(time.Hour))
	node.tellsExpiries, node.isRestored, node.covered = true, true, covered.id
	client := clientOf(t, node)
	same(t, client.Submit(t.Context(), covered), reject("maybe_lost", ""))
	same(t, countsFrom(client, 0), true)
	same(t, client.Submit(t.Context(), mintUntil(client.Expiry(590*time.Second))), reject("maybe_lost", ""))
	same(t, countsFrom(client, 600), true)
}
