package tollgate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func same[T any](t *testing.T, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// vectors reads one section of docs/vectors.json, with those of version 2 and of seizures.
func vectors[T any](section string) (value T) {
	var all map[string]json.RawMessage
	must(0, json.Unmarshal(must(os.ReadFile("../../docs/vectors.json")), &all))
	for _, name := range []string{section + "_v2", map[string]string{"valid": "seizures", "invalid": "invalid_seizures"}[section]} {
		if more, has := all[name]; has {
			all[section] = slices.Concat(bytes.TrimSuffix(all[section], []byte("]")), []byte(","), more[1:])
		}
	}
	must(0, json.Unmarshal(all[section], &value))
	return value
}

var testLedger = func() Ledger {
	ledger := vectors[Ledger]("ledger")
	for _, code := range []Asset{"", "EUR", "USD"} {
		ledger.Assets = append(ledger.Assets, AssetInfo{code, 2, ledger.Issuer, ledger.Issuer, ledger.Issuer, true})
	}
	return ledger
}()

func testKey(n byte) *SecretKey { return KeyFromSeed([32]byte(slices.Repeat([]byte{n}, 32))) }

func TestValidPayments(t *testing.T) {
	for _, v := range vectors[[]struct {
		Name          string
		ID            PaymentID
		Encoded       hexBytes
		SignedMessage hexBytes `json:"signed_message"`
		Signers       []Owner
		Fields        struct {
			Kind, Placement string
			Nonce           uint64 `json:",string"`
			Expiry          int64
			Inputs          []Coin
			Outputs         []Output
			Reference, Key  hexBytes
		}
	}]("valid") {
		t.Run(v.Name, func(t *testing.T) {
			f := v.Fields
			kind := Kind(slices.Index([]string{"transfer", "mint", "redeem", "seize"}, f.Kind))
			placement := Placement(slices.Index([]string{"scatter", "follow"}, f.Placement))
			draft := Draft{
				Kind: kind, Placement: placement, Nonce: f.Nonce, Expiry: time.Unix(f.Expiry, 0), Inputs: f.Inputs, Outputs: f.Outputs,
				Reference: f.Reference, Key: [16]byte(append(f.Key, make([]byte, 16)...)),
			}
			signed := must(draft.Sign(testLedger, testKey(2), testKey(1), testKey(0)))
			same(t, signed.ID(), v.ID)
			same(t, signed.Signers(testLedger), v.Signers)
			same(t, signed.Message(testLedger), v.SignedMessage)
			same(t, signed.Bytes(), v.Encoded)
			same(t, must(Decode(v.Encoded)).ID(), v.ID)
		})
	}
}

func TestInvalidPayments(t *testing.T) {
	for _, v := range vectors[[]struct {
		Name, Code string
		Encoded    hexBytes
		Input      *int
	}]("invalid") {
		t.Run(v.Name, func(t *testing.T) {
			signed, err := Decode(v.Encoded)
			if err == nil {
				_, err = signed.WithSignatures(testLedger, slices.Collect(slices.Chunk(signed.encoded[len(signed.body):], 64))...)
			}
			rejection, ok := errors.AsType[*RejectionError](err)
			if !ok {
				t.Fatalf("not rejected: %v", err)
			}
			if v.Input == nil {
				v.Input = new(-1)
			}
			same(t, rejection.Code, v.Code)
			same(t, rejection.Input, *v.Input)
		})
	}
}

func TestProofs(t *testing.T) {
	signedHere := 0
	for _, v := range vectors[[]struct {
		Name    string
		Encoded hexBytes
	}]("proofs") {
		signed := must(Decode(v.Encoded))
		if v.Name == "a mint by a later issuer" {
			signed = must(signed.Sign(Ledger{ID: testLedger.ID, Issuer: testLedger.Issuer, CurrentIssuer: testKey(2).Owner()}, testKey(2)))
			signedHere++
		}
		same(t, signed.Bytes(), v.Encoded)
	}
	same(t, signedHere, 1)
}

func TestKeysAndAddresses(t *testing.T) {
	type key struct {
		Seed             hexBytes
		Public           Owner
		Address, Invoice string
	}
	for _, v := range vectors[[]key]("keys") {
		same(t, KeyFromSeed([32]byte(v.Seed)).Owner().Address(), v.Address)
		same(t, must(ParseAddress(strings.ToUpper(v.Address))), v.Public)
	}
	for _, v := range vectors[[]key]("invoice_keys") {
		same(t, KeyFromSeed([32]byte(v.Seed)).ForInvoice(v.Invoice).Owner(), v.Public)
	}
	for _, v := range vectors[[]key]("invalid_addresses") {
		if _, err := ParseAddress(v.Address); err == nil {
			t.Errorf("%s passes for an address", v.Address)
		}
	}
	for _, owner := range vectors[[]Owner]("weak_keys") {
		same(t, owner.isWeak(), true)
	}
}

func TestRequests(t *testing.T) {
	type request struct {
		Address, Reference, Request string
		Amount                      uint64 `json:",string"`
		Ledger                      LedgerID
		Asset                       Asset
	}
	for _, v := range vectors[[]request]("requests") {
		want := PaymentRequest{v.Ledger, must(ParseAddress(v.Address)), v.Amount, v.Reference, v.Asset}
		same(t, must(ParseRequest(v.Request)), want)
		same(t, must(want.URI()), v.Request)
	}
	for _, v := range vectors[[]request]("invalid_requests") {
		if _, err := ParseRequest(v.Request); err == nil {
			t.Errorf("%s passes for a request", v.Request)
		}
	}
}

func TestAKeyIsNeitherOverwrittenNorPrinted(t *testing.T) {
	key, path := testKey(0xab), filepath.Join(t.TempDir(), "key")
	same(t, key.Save(path), nil)
	same(t, errors.Is(GenerateKey().Save(path), os.ErrExist), true)
	same(t, os.WriteFile(path, fmt.Appendf(nil, "\ufeff%s\r\n", must(os.ReadFile(path))), 0o600), nil)
	same(t, must(LoadKey(path)).Owner(), key.Owner())
	if text := fmt.Sprintf("%v %+v %#v", key, *key, key); strings.Contains(text, "171 171") || strings.Contains(text, "0xab, 0xab") {
		t.Error(text)
	}
}

func BenchmarkSign(b *testing.B) {
	key, expiry := testKey(1), time.Now()
	inputs, outputs := []Coin{{Owner: key.Owner(), Amount: 2}}, []Output{{key.Owner(), 1, ""}, {key.Owner(), 1, ""}}
	for b.Loop() {
		must(Transfer(inputs, outputs, expiry).Sign(testLedger, key))
	}
}
