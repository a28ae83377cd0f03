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
	// After an error or a crash, a real payer repeats this call with the same key.
	details := tollgate.Details{Key: "shop order-42", Reference: []byte(invoice.Reference)}
	must(tollgate.NewTransfers(client, index).Transfer(ctx, must(tollgate.AccountOf(alice)), invoice.Payee, invoice.Amount, details))

	fmt.Println("The shop got", must(index.WaitForInvoice(ctx, invoice)).Received, "and Alice has", must(index.Balance(ctx, alice.Owner())))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
