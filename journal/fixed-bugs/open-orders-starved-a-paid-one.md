# Beside 400 open orders, Go's and TypeScript's wait for a paid invoice timed out

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `sdk/go/open_orders_test.go` and `sdk/typescript/test/open-orders.test.ts`.
- **Cost:** Each wait beyond 64 asks the index every 2 s.

Each wait held one of 64 places for 10 s, so a further one was not sent within its deadline. One that finds no place now asks without being held.
