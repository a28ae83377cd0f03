package tollgate

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// LedgerID names a ledger. A signature is valid on only one.
type LedgerID [16]byte

// PaymentID names a payment. It does not depend on the signatures.
type PaymentID [32]byte

// CoinID names an output of a payment.
type CoinID struct {
	Parent PaymentID
	Index  uint16
}

func (id LedgerID) String() string  { return hex.EncodeToString(id[:]) }
func (id PaymentID) String() string { return hex.EncodeToString(id[:]) }
func (id CoinID) String() string    { return fmt.Sprintf("%s:%d", id.Parent, id.Index) }

// MarshalText writes hexadecimal digits.
func (id LedgerID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// MarshalText writes hexadecimal digits.
func (id PaymentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// MarshalText writes the parent's ID, a colon and the index.
func (id CoinID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText writes.
func (id *LedgerID) UnmarshalText(text []byte) error { return fromHex(id[:], text, "a ledger's ID") }

// UnmarshalText reads what MarshalText writes.
func (id *PaymentID) UnmarshalText(text []byte) error { return fromHex(id[:], text, "a payment's ID") }

// UnmarshalText reads what MarshalText writes.
func (id *CoinID) UnmarshalText(text []byte) error {
	parent, digits, _ := strings.Cut(string(text), ":")
	index, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return fmt.Errorf("a coin's ID ends with a colon and an index: %w", err)
	}
	id.Index = uint16(index)
	return id.Parent.UnmarshalText([]byte(parent))
}

// fromHex never quotes the text, which may be a secret.
func fromHex(into, text []byte, what string) error {
	if len(text) == 2*len(into) {
		if _, err := hex.Decode(into, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s has %d hexadecimal digits", what, 2*len(into))
}

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}
