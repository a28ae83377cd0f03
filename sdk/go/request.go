package tollgate

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// PaymentRequest is what a payee hands out for an invoice.
type PaymentRequest struct {
	Ledger LedgerID
	Payee  Owner
	// Amount is zero if the payer chooses it.
	Amount    uint64
	Reference string
	Asset     Asset
}

// ParseRequest reads a request's URI.
func ParseRequest(uri string) (PaymentRequest, error) {
	rest, isRequest := strings.CutPrefix(uri, "tollgate:")
	address, query, _ := strings.Cut(rest, "?")
	fields, err := url.ParseQuery(strings.ReplaceAll(query, ";", "%3B"))
	if !isRequest || err != nil {
		return PaymentRequest{}, errors.New("this is not a payment request")
	}
	for name, values := range fields {
		if len(values) > 1 || !slices.Contains([]string{"amount", "asset", "reference", "ledger"}, name) {
			return PaymentRequest{}, fmt.Errorf("the request's field %q is unknown or repeated", name)
		}
	}
	r := PaymentRequest{Reference: fields.Get("reference"), Asset: Asset(fields.Get("asset"))}
	if fields.Has("asset") && r.Asset == "" {
		return PaymentRequest{}, errAssetCode
	}
	if fields.Has("amount") {
		if r.Amount, err = strconv.ParseUint(fields.Get("amount"), 10, 64); err != nil || r.Amount == 0 {
			return PaymentRequest{}, errors.New("a request's amount is from 1 to 2^64 - 1")
		}
	}
	r.Payee, err = ParseAddress(address)
	if err := errors.Join(err, r.checkReference(), r.Asset.check(), r.Ledger.UnmarshalText([]byte(fields.Get("ledger")))); err != nil {
		return PaymentRequest{}, err
	}
	return r, nil
}

// URI is the request as text.
func (r PaymentRequest) URI() (string, error) {
	if err := errors.Join(r.checkReference(), r.Asset.check()); err != nil {
		return "", err
	}
	money := ""
	if r.Amount > 0 {
		money = fmt.Sprintf("amount=%d&", r.Amount)
	}
	if r.Asset != "" {
		money += fmt.Sprintf("asset=%s&", r.Asset)
	}
	reference := strings.ReplaceAll(url.QueryEscape(r.Reference), "~", "%7E")
	reference = strings.ReplaceAll(reference, "%2A", "*")
	return fmt.Sprintf("tollgate:%s?%sreference=%s&ledger=%s", r.Payee.Address(), money, reference, r.Ledger), nil
}

// Pay builds the payment that settles the request, as [Pay] does. If the payer chooses the amount, set Amount first.
func (r PaymentRequest) Pay(ledger Ledger, coins []Coin, changeTo Owner, expiry time.Time) (Draft, error) {
	if r.Ledger != ledger.ID {
		return Draft{}, fmt.Errorf("the request is for another ledger, %s", r.Ledger)
	}
	draft, err := Pay(coins, []Output{{r.Payee, r.Amount, r.Asset}}, changeTo, expiry)
	draft.Reference = []byte(r.Reference)
	return draft, err
}

func (r PaymentRequest) checkReference() error {
	if r.Reference == "" || len(r.Reference) > MaxReferenceBytes || strings.ContainsRune(r.Reference, utf8.RuneError) {
		return errors.New("a request's reference is 1 to 64 bytes of UTF-8")
	}
	return nil
}
