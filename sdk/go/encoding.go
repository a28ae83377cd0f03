package tollgate

import (
	"bytes"
	"encoding/binary"
	"time"
)

const (
	version     = 1
	headerBytes = 20
	inputBytes  = 74
	outputBytes = 40
)

var bigEndian = binary.BigEndian

func (d Draft) encode() []byte {
	body := make([]byte, 0, headerBytes+inputBytes*len(d.Inputs)+outputBytes*len(d.Outputs)+len(d.Reference))
	body = append(body, version, byte(d.Kind), byte(d.Placement), byte(len(d.Reference)))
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
	return append(body, d.Reference...)
}

// Decode reads what [SignedPayment.Bytes] gives. It keeps the signatures, or the proofs of policies, and does not check them.
func Decode(encoded []byte) (*SignedPayment, error) {
	if len(encoded) < headerBytes {
		return nil, reject("malformed", "the header is cut short")
	}
	rest := bytes.NewBuffer(encoded)
	header := rest.Next(headerBytes)
	if header[0] != version {
		return nil, reject("unsupported_version", "the payment's version is not 1")
	}
	d := Draft{
		Kind:      Kind(header[1]),
		Placement: Placement(header[2]),
		Nonce:     bigEndian.Uint64(header[8:]),
		Expiry:    time.Unix(int64(bigEndian.Uint32(header[16:])), 0),
	}
	referenceBytes, inputs, outputs := int(header[3]), int(bigEndian.Uint16(header[4:])), int(bigEndian.Uint16(header[6:]))
	if err := d.checkHeader(referenceBytes, inputs, outputs); err != nil {
		return nil, err
	}
	if rest.Len() < inputBytes*inputs+outputBytes*outputs+referenceBytes {
		return nil, reject("malformed", "the body is cut short")
	}
	for range inputs {
		id := CoinID{PaymentID(rest.Next(32)), bigEndian.Uint16(rest.Next(2))}
		d.Inputs = append(d.Inputs, Coin{id, Owner(rest.Next(32)), bigEndian.Uint64(rest.Next(8))})
	}
	for range outputs {
		d.Outputs = append(d.Outputs, Output{Owner(rest.Next(32)), bigEndian.Uint64(rest.Next(8))})
	}
	d.Reference = rest.Next(referenceBytes)
	payment, err := d.Seal()
	if err != nil {
		return nil, err
	}
	return &SignedPayment{payment, bytes.Clone(encoded)}, nil
}
