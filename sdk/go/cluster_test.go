//go:build cluster

// These tests need the cluster that sdk/with-cluster starts.
package tollgate_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tollgate.example/tollgate"
	"tollgate.example/tollgate/feed"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type cluster struct {
	*tollgate.Client
	ctx           context.Context
	config        tollgate.Config
	ledger        tollgate.Ledger
	issuer, alice *tollgate.SecretKey
}

func connect(t testing.TB) *cluster {
	issuer := must(tollgate.LoadKey(os.Getenv("ISSUER_KEY")))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	config := must(tollgate.ConfigFromEnv())
	client := must(tollgate.NewClient(config))
	t.Cleanup(client.Close)
	return &cluster{client, ctx, config, must(client.Ledger(ctx)), issuer, tollgate.GenerateKey()}
}

func (c *cluster) mint(count int, amount uint64) *tollgate.SignedPayment {
	outputs := slices.Repeat([]tollgate.Output{{Owner: c.alice.Owner(), Amount: amount}}, count)
	mint := must(tollgate.Mint(outputs, c.Expiry(5*time.Minute)).Sign(c.ledger, c.issuer))
	return must(mint, c.Submit(c.ctx, mint))
}

func (c *cluster) transfers(coins []tollgate.Coin, to tollgate.Owner) (payments []*tollgate.SignedPayment) {
	for _, coin := range coins {
		draft := tollgate.Transfer([]tollgate.Coin{coin}, []tollgate.Output{{Owner: to, Amount: coin.Amount}}, c.Expiry(5*time.Minute))
		payments = append(payments, must(draft.Sign(c.ledger, c.alice)))
	}
	return payments
}

func TestACoinIsSpentOnce(t *testing.T) {
	c := connect(t)
	coins := c.mint(1, 10).Coins()
	rivals := append(c.transfers(coins, tollgate.GenerateKey().Owner()), c.transfers(coins, c.alice.Owner())...)
	results := c.SubmitAll(c.ctx, rivals)
	won := slices.Index(results, nil)
	if won < 0 {
		t.Fatal(results)
	}
	if lost, ok := errors.AsType[*tollgate.RejectionError](results[1-won]); !ok || lost.Code != "spent_or_missing" || lost.Input != 0 {
		t.Fatal(results)
	}
	winner := must(rivals[won], c.Submit(c.ctx, must(tollgate.Decode(rivals[won].Bytes()))))
	got := []tollgate.Status{
		must(c.Status(c.ctx, winner.ID())), must(c.Status(c.ctx, rivals[1-won].ID())),
		must(c.CoinStatus(c.ctx, coins[0])), must(c.CoinStatus(c.ctx, winner.Coins()[0])),
	}
	if !slices.Equal(got, []tollgate.Status{tollgate.Accepted, tollgate.NotFound, tollgate.SpentOrMissing, tollgate.Unspent}) {
		t.Error(got)
	}
	if record := must(c.Record(c.ctx, winner.ID())); !slices.Equal(record.Payment.Bytes(), winner.Bytes()) {
		t.Error(record)
	}
}

func TestAP256KeySignsAloneAndInAPolicy(t *testing.T) {
	c, card := connect(t), must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	name := must(tollgate.KeyName(card.Public()))
	alone := must(tollgate.ParsePolicy(name))
	both := must(tollgate.ParsePolicy(fmt.Sprintf("all(%s, %s)", c.alice.Owner().Address(), name)))
	coins := c.mint(1, 5).Coins()
	for _, next := range []tollgate.Owner{alone.Owner(), both.Owner(), c.alice.Owner()} {
		payment := must(tollgate.Transfer(coins, []tollgate.Output{{Owner: next, Amount: 5}}, c.Expiry(time.Minute)).Seal())
		must(0, c.Submit(c.ctx, must(payment.SignWith(c.ledger, []*tollgate.Policy{both}, c.alice, card))))
		coins = payment.Coins()
	}
}

func TestEachKeyPaysOnceAndRefundsStopAtTheSale(t *testing.T) {
	c, shopKey := connect(t), tollgate.GenerateKey()
	index, shop := must(tollgate.NewIndex(c.config)), shopKey.Owner()
	transfers, alice, till := tollgate.NewTransfers(c.Client, index), must(tollgate.AccountOf(c.alice)), must(tollgate.AccountOf(shopKey))
	refusal := func(_ tollgate.PaymentID, err error) string {
		if refusal, ok := errors.AsType[*tollgate.RefusalError](err); ok {
			return refusal.Code
		}
		return fmt.Sprint(err)
	}
	c.mint(1, 2000)
	sales := make([]tollgate.PaymentID, 40)
	var calls sync.WaitGroup
	for i := range sales {
		calls.Go(func() {
			sales[i] = must(transfers.Transfer(c.ctx, alice, shop, 10, tollgate.Details{Key: strconv.Itoa(i % 20)}))
		})
	}
	calls.Wait()
	if !slices.Equal(sales[:20], sales[20:]) {
		t.Error(sales)
	}
	parts := must(transfers.Payout(c.ctx, alice, slices.Repeat([]tollgate.Payee{{Owner: shop, Amount: 1}}, 1001), tollgate.Details{Key: "wages"}))
	got := []string{
		refusal(transfers.Transfer(c.ctx, alice, shop, 11, tollgate.Details{Key: "0"})),
		refusal(transfers.Refund(c.ctx, till, tollgate.Refund{Sale: sales[0], Amount: 4}, tollgate.Details{Key: "a"})),
		refusal(transfers.Refund(c.ctx, till, tollgate.Refund{Sale: sales[0], Amount: 7}, tollgate.Details{Key: "b"})),
		refusal(transfers.Refund(c.ctx, till, tollgate.Refund{Sale: sales[0], All: true}, tollgate.Details{Key: "b"})),
		fmt.Sprint(len(parts), must(index.Balances(c.ctx, shop))),
	}
	if !slices.Equal(got, []string{"key_reused", "<nil>", "refund_exceeds_sale", "<nil>", "2 map[:1191]"}) {
		t.Error(got)
	}
	_, err := index.Of("EURO").Balance(c.ctx, shop)
	if refusal, ok := errors.AsType[*tollgate.APIError](err); !ok || refusal.Code != "unknown_asset" {
		t.Error(err)
	}
}

func TestAnAssetIsMintedTransferredFedAndRedeemed(t *testing.T) {
	c, file := connect(t), filepath.Join(t.TempDir(), "euros.json")
	bank, till, bob := tollgate.GenerateKey(), tollgate.GenerateKey(), tollgate.GenerateKey()
	for _, words := range [][]string{
		{"register", "EUR", "--decimals", "2", "--out", file, "--issuer", bank.Owner().Address(), "--redeemer", till.Owner().Address(), "--recovery", bank.Owner().Address()},
		{"sign", file, "--key", os.Getenv("ISSUER_KEY")},
		{"submit", file},
	} {
		if said, err := exec.Command(os.Getenv("TOLLGATE_BINARY"), append([]string{"proposal"}, words...)...).CombinedOutput(); err != nil {
			t.Fatalf("%s", said)
		}
	}
	for ; len(c.ledger.Assets) < 2; time.Sleep(100 * time.Millisecond) {
		c.ledger = must(c.Ledger(c.ctx))
	}
	mint := tollgate.Mint([]tollgate.Output{{Owner: c.alice.Owner(), Amount: 100, Asset: "EUR"}}, c.Expiry(5*time.Minute))
	must(0, c.Submit(c.ctx, must(mint.Sign(c.ledger, bank))))

	index, details := must(tollgate.NewIndex(c.config)), tollgate.Details{Key: "a", Asset: "EUR", Reference: []byte("a")}
	id := must(tollgate.NewTransfers(c.Client, index).Transfer(c.ctx, must(tollgate.AccountOf(c.alice)), bob.Owner(), 70, details))
	paid := must(index.WaitForInvoice(c.ctx, tollgate.PaymentRequest{Ledger: c.ledger.ID, Payee: bob.Owner(), Amount: 70, Reference: "a", Asset: "EUR"}))
	reader := must(feed.NewReader(c.config, feed.FromStart(), bob.Owner()))
	defer reader.Close()
	var fed []feed.Payment
	for len(fed) == 0 {
		fed = must(reader.Next(c.ctx))
	}
	coins := must(index.Of("EUR").CoinsFor(c.ctx, bob.Owner(), 70))
	if paid.ID != id || coins[0] != fed[0].Coins()[0] || must(c.CoinStatus(c.ctx, coins[0])) != tollgate.Unspent || must(index.Balance(c.ctx, bob.Owner())).Sign() != 0 {
		t.Error(paid, coins)
	}
	must(0, c.Submit(c.ctx, must(tollgate.Redeem(coins, nil, c.Expiry(5*time.Minute)).Sign(c.ledger, bob, till))))
}

func TestTheIndexRoundsNothing(t *testing.T) {
	c := connect(t)
	index, alice := must(tollgate.NewIndex(c.config)), c.alice.Owner()
	if _, err := index.CoinsFor(c.ctx, alice, 1); !errors.Is(err, tollgate.ErrInsufficientFunds) {
		t.Error(err)
	}
	c.mint(1, math.MaxUint64)
	c.mint(1, 2)
	if balance := must(index.Balance(c.ctx, alice)); balance.String() != "18446744073709551617" {
		t.Error(balance)
	}
}

func TestWebhooksAreSetListedAndDeleted(t *testing.T) {
	c, receiver := connect(t), httptest.NewServer(nil)
	defer receiver.Close()
	index, alice := must(tollgate.NewIndex(c.config)), c.alice.Owner()
	kept := must(index.SetWebhook(c.ctx, alice, receiver.URL+"/kept", ""))
	gone := must(index.SetWebhook(c.ctx, alice, receiver.URL+"/gone", kept.Secret))
	if gone.Secret != kept.Secret || index.DeleteWebhook(c.ctx, alice, gone.URL) == nil {
		t.Error(kept, gone)
	}
	for range 2 {
		must(0, index.DeleteWebhook(c.ctx, alice, gone.ID))
	}
	if left := must(index.Webhooks(c.ctx, alice)); !slices.Equal(left, []tollgate.Webhook{{ID: kept.ID, URL: kept.URL}}) {
		t.Error(left)
	}
}

func TestWrongSettingsFailWithoutWaiting(t *testing.T) {
	c := connect(t)
	anonymous, distrustful := c.config, c.config
	anonymous.Token, distrustful.TLS = "", nil
	for _, config := range []tollgate.Config{anonymous, distrustful} {
		if _, err := must(tollgate.NewClient(config)).Ledger(c.ctx); err == nil || c.ctx.Err() != nil {
			t.Error(err)
		}
		if _, err := must(feed.NewReader(config, feed.FromNow())).Next(c.ctx); err == nil || c.ctx.Err() != nil {
			t.Error(err)
		}
	}
}

// It comes last, since the node stays dead.
func TestPaymentsTheFeedAndTheHistoryOutliveANode(t *testing.T) {
	c, bob := connect(t), tollgate.GenerateKey().Owner()
	payments := c.transfers(c.mint(1500, 1).Coins(), bob)
	doomed := c.config
	doomed.Endpoints = doomed.Endpoints[:1]
	reader, fed := must(feed.NewReader(doomed, feed.FromStart(), bob)), map[tollgate.PaymentID]int{}
	readUntil := func(count int) {
		var last time.Time
		for len(fed) < count || reader.CompleteUntil().Before(last) {
			for _, payment := range must(reader.Next(c.ctx)) {
				fed[payment.ID()]++
				last = payment.Time
			}
		}
		reader.Close()
	}
	must(0, errors.Join(c.SubmitAll(c.ctx, payments[:500])...))
	readUntil(500)

	results := make(chan []error)
	go func() { results <- c.SubmitAll(c.ctx, payments) }()
	must(0, syscall.Kill(must(strconv.Atoi(strings.Fields(os.Getenv("NODE_PIDS"))[0])), syscall.SIGKILL))
	cursor := reader.Cursor()
	for length := range len(cursor) {
		if _, err := feed.NewReader(c.config, cursor[:length], bob); err == nil {
			t.Errorf("%d of %d bytes pass for the cursor", length, len(cursor))
		}
	}
	reader = must(feed.NewReader(c.config, cursor, bob))
	readUntil(len(payments))
	must(0, errors.Join(<-results...))

	listed := map[tollgate.PaymentID]uint64{}
	for entry, err := range must(tollgate.NewIndex(c.config)).History(c.ctx, bob) {
		listed[must(entry, err).ID] += entry.Received
	}
	for _, payment := range payments {
		if id := payment.ID(); fed[id] != 1 || listed[id] != 1 {
			t.Fatalf("%s was fed %d times, and listed with %d", id, fed[id], listed[id])
		}
	}
	// Each client begins at a random endpoint, so some begin at the dead one.
	for range 20 {
		must(0, must(tollgate.NewClient(c.config)).Submit(c.ctx, payments[0]))
	}
}

func BenchmarkSubmitAll(b *testing.B) {
	c := connect(b)
	var payments []*tollgate.SignedPayment
	for len(payments) < b.N {
		payments = append(payments, c.transfers(c.mint(min(500, b.N-len(payments)), 1).Coins(), c.alice.Owner())...)
	}
	b.ResetTimer()
	must(0, errors.Join(c.SubmitAll(c.ctx, payments)...))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "payments/s")
}

// BenchmarkTransfer has 64 callers, each with its own payer.
func BenchmarkTransfer(b *testing.B) {
	c, shop := connect(b), tollgate.GenerateKey().Owner()
	transfers, payers := tollgate.NewTransfers(c.Client, must(tollgate.NewIndex(c.config))), make([]tollgate.Account, 64)
	for i := range payers {
		c.alice = tollgate.GenerateKey()
		c.mint(1, uint64(b.N)+1)
		payers[i] = must(tollgate.AccountOf(c.alice))
	}
	run := func(count int, prefix string) []time.Duration {
		waits := make([]time.Duration, count)
		var callers sync.WaitGroup
		for i, payer := range payers {
			callers.Go(func() {
				for n := i; n < count; n += len(payers) {
					began := time.Now()
					must(transfers.Transfer(c.ctx, payer, shop, 1, tollgate.Details{Key: prefix + strconv.Itoa(n)}))
					waits[n] = time.Since(began)
				}
			})
		}
		callers.Wait()
		return slices.Sorted(slices.Values(waits))
	}
	run(len(payers), "warm-up ")
	b.ResetTimer()
	waits := run(b.N, "")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transfers/s")
	b.ReportMetric(1000*waits[b.N/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*waits[b.N*99/100].Seconds(), "p99-ms")
}
