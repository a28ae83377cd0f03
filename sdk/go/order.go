package tollgate

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// ErrWrongBody says that the index gave a payment that is not the one asked for. It was not signed.
var ErrWrongBody = errors.New("the index gave a payment that is not the one asked for, so it was not signed")

// order is an item of the index's POST /v1/transfers.
type order struct {
	From      string         `json:"from"`
	Key       string         `json:"key"`
	Asset     Asset          `json:"asset,omitempty"`
	To        []orderedPayee `json:"to,omitempty"`
	Reference string         `json:"reference_hex,omitempty"`
	Refund    *orderedRefund `json:"refund,omitempty"`
	After     string         `json:"after,omitempty"`

	payer Owner
	// A refund may leave its payee's fields zero, for the index to fill in.
	payees    []Payee
	reference []byte
}

type orderedPayee struct {
	Address string `json:"address,omitempty"`
	Amount  uint64 `json:"amount,string,omitempty"`
}

type orderedRefund struct {
	Payment PaymentID `json:"payment"`
	orderedPayee
}

// offer is a body that pays Count payees, or that only merges the payer's coins.
type offer struct {
	Body         hexBytes
	First, Count uint32
}

func payoutOrder(payer Owner, payees []Payee, details Details) (*order, error) {
	o, err := newOrder(payer, payees, details)
	if err != nil {
		return nil, err
	}
	if len(payees) == 0 || slices.ContainsFunc(payees, func(payee Payee) bool { return payee.Amount == 0 || payee.Owner.isWeak() }) {
		return nil, errors.New("a transfer needs payees, each with an owner and an amount")
	}
	o.Reference = hex.EncodeToString(details.Reference)
	for _, payee := range payees {
		o.To = append(o.To, orderedPayee{payee.Owner.Address(), payee.Amount})
	}
	return o, nil
}

func refundOrder(payer Owner, refund Refund, details Details) (*order, error) {
	if len(details.Reference) > 0 {
		return nil, errors.New("a refund has its own reference")
	}
	if refund.All == (refund.Amount > 0) {
		return nil, errors.New("a refund needs either an Amount above zero, or All")
	}
	// A whole ID would not fit.
	details.Reference = fmt.Appendf(nil, "refund:%x", refund.Sale[:28])
	o, err := newOrder(payer, []Payee{{refund.To, refund.Amount}}, details)
	if err != nil {
		return nil, err
	}
	o.Refund = &orderedRefund{refund.Sale, orderedPayee{Amount: refund.Amount}}
	if refund.To != (Owner{}) {
		o.Refund.Address = refund.To.Address()
	}
	return o, nil
}

func newOrder(payer Owner, payees []Payee, details Details) (*order, error) {
	// JSON would turn different keys that are not UTF-8 into one.
	if details.Key == "" || len(details.Key) > 255 || !utf8.ValidString(details.Key) {
		return nil, errors.New("a transfer's key is 1 to 255 bytes of UTF-8")
	}
	o := order{From: payer.Address(), Key: details.Key, Asset: details.Asset, payer: payer, payees: payees, reference: details.Reference}
	return &o, details.Asset.check()
}

// checkAll takes the bodies of one answer, no two of which may pay the same payee.
func (o *order) checkAll(offers ...offer) ([]*Payment, error) {
	payments, isPaid := make([]*Payment, len(offers)), map[uint32]bool{}
	for i, offer := range offers {
		var err error
		if payments[i], err = o.check(offer); err != nil {
			return nil, err
		}
		for payee := offer.First; payee < offer.First+offer.Count; payee++ {
			if isPaid[payee] {
				return nil, ErrWrongBody
			}
			isPaid[payee] = true
		}
	}
	return payments, nil
}

// check is what keeps the money safe from the index, which holds no key.
func (o *order) check(offer offer) (*Payment, error) {
	payment, err := decodeBody(offer.Body)
	first, count := uint64(offer.First), uint64(offer.Count)
	if err != nil || first+count > uint64(len(o.payees)) || count > uint64(len(payment.draft.Outputs)) {
		return nil, ErrWrongBody
	}
	d := payment.draft
	key := sha256.Sum256(append(bigEndian.AppendUint32([]byte("tollgate/transfer/v1"), offer.First), o.Key...))
	isPaid := func(payee Payee, output Output) bool {
		isOpen := o.Refund != nil
		return (payee.Owner == output.Owner || isOpen && payee.Owner == Owner{}) && (payee.Amount == output.Amount || isOpen && payee.Amount == 0)
	}
	if d.Kind != KindTransfer ||
		slices.ContainsFunc(d.Inputs, func(coin Coin) bool { return coin.Owner != o.payer || coin.Asset != o.Asset }) ||
		!slices.EqualFunc(o.payees[first:first+count], d.Outputs[:count], isPaid) ||
		slices.ContainsFunc(d.Outputs[count:], func(change Output) bool { return change.Owner != o.payer }) ||
		count == 0 && len(d.Outputs) >= len(d.Inputs) ||
		count > 0 && (d.Key != [keyBytes]byte(key[:]) || !bytes.Equal(d.Reference, o.reference)) {
		return nil, ErrWrongBody
	}
	return payment, nil
}
