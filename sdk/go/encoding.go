package tollgate

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"
)

const (
	headerBytes = 20
	inputBytes  = 74
	outputBytes = 40
	keyBytes    = 16
	assetBytes  = 8
)

var bigEndian = binary.BigEndian

// version is 2 only for a payment that needs it, so that each payment has one encoding.
func (d Draft) version() byte {
	if d.Kind == KindSeize || d.Key != [keyBytes]byte{} || slices.Max(append(d.assets(), "")) != "" {
		return 2
	}
	return 1
}

func (d Draft) encode() []byte {
	body := make([]byte, 0, headerBytes+inputBytes*len(d.Inputs)+outputBytes*len(d.Outputs)+len(d.Reference))
	body = append(body, d.version(), byte(d.Kind), byte(d.Placement), byte(len(d.Reference)))
	body = bigEndian.AppendUint16(body, uint16(len(d.Inputs)))
	body = bigEndian.AppendUint16(body, uint16(len(d.Outputs)))
	body = bigEndian.AppendUint64(body, d.Nonce)
	body = bigEndian.AppendUint32(body, uint32(d.Expiry.Unix()))
	for _, input := range d.Inputs {
		body = bigEndian.AppendUint16(append(body, input.ID.Parent[:]...), input.ID.Index)
		body = bigEndian.AppendUint64(append(body, input.Owner[:]...), input.Amount)
	}
	for _, output := range d.Outputs {
		body = bigEndian.AppendUint64(append(body, output.Owner[:]...), output.Amount)
	}
	if body = append(body, d.Reference...); body[0] == 1 {
		return body
	}
	body = append(body, d.Key[:]...)
	for _, asset := range d.assets() {
		body = append(append(body, asset...), make([]byte, assetBytes-len(asset))...)
	}
	return body
}

// Decode reads what [SignedPayment.Bytes] gives. It keeps the signatures, or the proofs of policies, and does not check them.
func Decode(encoded []byte) (*SignedPayment, error) {
	payment, err := decodeBody(encoded)
	if err != nil {
		return nil, err
	}
	return &SignedPayment{payment, bytes.Clone(encoded)}, nil
}

func decodeBody(encoded []byte) (*Payment, error) {
	if len(encoded) < headerBytes {
		return nil, reject("malformed", "the header is cut short")
	}
	rest := bytes.NewBuffer(encoded)
	header := rest.Next(headerBytes)
	version := header[0]
	if version != 1 && version != 2 {
		return nil, reject("unsupported_version", "the payment's version is not 1 or 2")
	}
	d := Draft{
		Kind:      Kind(header[1]),
		Placement: Placement(header[2]),
		Nonce:     bigEndian.Uint64(header[8:]),
		Expiry:    time.Unix(int64(bigEndian.Uint32(header[16:])), 0),
	}
	if d.Kind == KindSeize && version == 1 {
		return nil, reject("malformed", "a seizure is of version 2")
	}
	referenceBytes, inputs, outputs := int(header[3]), int(bigEndian.Uint16(header[4:])), int(bigEndian.Uint16(header[6:]))
	if err := d.checkHeader(referenceBytes, inputs, outputs); err != nil {
		return nil, err
	}
	if rest.Len() < inputBytes*inputs+outputBytes*outputs+referenceBytes+int(version-1)*(keyBytes+assetBytes*(inputs+outputs)) {
		return nil, reject("malformed", "the body is cut short")
	}
	for range inputs {
		id := CoinID{PaymentID(rest.Next(32)), bigEndian.Uint16(rest.Next(2))}
		d.Inputs = append(d.Inputs, Coin{ID: id, Owner: Owner(rest.Next(32)), Amount: bigEndian.Uint64(rest.Next(8))})
	}
	for range outputs {
		d.Outputs = append(d.Outputs, Output{Owner: Owner(rest.Next(32)), Amount: bigEndian.Uint64(rest.Next(8))})
	}
	d.Reference = rest.Next(referenceBytes)
	if version == 2 {
		d.Key = [keyBytes]byte(rest.Next(keyBytes))
		nextAsset := func() Asset { return Asset(strings.TrimRight(string(rest.Next(assetBytes)), "\x00")) }
		for i := range d.Inputs {
			d.Inputs[i].Asset = nextAsset()
		}
		for i := range d.Outputs {
			d.Outputs[i].Asset = nextAsset()
		}
	}
	if d.version() != version {
		return nil, reject("malformed", "the payment needs no version 2")
	}
	return d.Seal()
}
