// Package tollgate builds, signs, submits and looks up the payments of a Tollgate ledger, and asks its index for balances.
// The package feed reads every accepted payment.
//
// Save a payment's bytes before you submit it. If the outcome is in doubt, submit the same bytes again: however many copies
// arrive, the payment happens once. Never sign it anew unless it was rejected.
package tollgate
