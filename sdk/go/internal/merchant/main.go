// Merchant is the one that sdk/amid_faults.py runs.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tollgate.example/tollgate"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	config := must(tollgate.ConfigFromEnv())
	client, index := must(tollgate.NewClient(config)), must(tollgate.NewIndex(config))
	ledger, issuer := must(client.Ledger(ctx)), must(tollgate.LoadKey(os.Getenv("ISSUER_KEY")))
	var isClosed atomic.Bool
	var shops sync.WaitGroup
	for range 8 {
		shops.Go(func() {
			shop, sales := tollgate.GenerateKey().Owner(), map[tollgate.PaymentID]int{}
			must(index.SetWebhook(ctx, shop, os.Getenv("WEBHOOK_URL"), ""))
			for !isClosed.Load() {
				order := tollgate.PaymentRequest{Ledger: ledger.ID, Payee: shop, Amount: 5, Reference: strconv.Itoa(len(sales))}
				draft := tollgate.Mint([]tollgate.Output{{Owner: shop, Amount: 5}}, client.Expiry(5*time.Minute))
				draft.Reference = []byte(order.Reference)
				sale := must(draft.Sign(ledger, issuer))
				must(0, client.Submit(ctx, sale))
				sales[sale.ID()]++
				paid, listed := must(index.WaitForInvoice(ctx, order)), map[tollgate.PaymentID]int{}
				for entry, err := range index.History(ctx, shop) {
					listed[must(entry, err).ID]++
				}
				balance := must(index.Balance(ctx, shop)).Int64()
				if paid.ID != sale.ID() || !maps.Equal(listed, sales) || balance != int64(5*len(sales)) {
					log.Fatalln("the index is wrong:", paid, listed, sales, balance)
				}
				fmt.Println(sale.ID())
			}
		})
	}
	must(io.ReadAll(os.Stdin))
	isClosed.Store(true)
	shops.Wait()
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
