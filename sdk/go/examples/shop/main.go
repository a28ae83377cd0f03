// Shop mints a coin for Alice, pays a shop's invoice with it, and has the shop wait for the money.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"tollgate.example/tollgate"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: shop tollgate-data/admin/issuer.key")
	}
	ctx, config := context.Background(), must(tollgate.ConfigFromEnv())
	client, index := must(tollgate.NewClient(config)), must(tollgate.NewIndex(config))
	ledger := must(client.Ledger(ctx))
	issuer, alice, shop := must(tollgate.LoadKey(os.Args[1])), tollgate.GenerateKey(), tollgate.GenerateKey()

	mint := tollgate.Mint([]tollgate.Output{{Owner: alice.Owner(), Amount: 100}}, client.Expiry(5*time.Minute))
	if err := client.Submit(ctx, must(mint.Sign(ledger, issuer))); err != nil {
		log.Fatal(err)
	}

	invoice := tollgate.PaymentRequest{Ledger: ledger.ID, Payee: shop.Owner(), Amount: 70, Reference: "order-42"}
	coins := must(index.CoinsFor(ctx, alice.Owner(), invoice.Amount))
	draft := must(invoice.Pay(ledger, coins, alice.Owner(), client.Expiry(5*time.Minute)))
	payment := must(draft.Sign(ledger, alice))
	// A real payer saves payment.Bytes() here, and submits them again after tollgate.ErrInDoubt or a crash.
	if err := client.Submit(ctx, payment); err != nil {
		log.Fatal(err)
	}

	fmt.Println("The shop got", must(index.WaitForInvoice(ctx, invoice)).Received, "and Alice has", must(index.Balance(ctx, alice.Owner())))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
