package tollgate

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// Owner is an Ed25519 public key, or the hash of a policy.
type Owner [32]byte

const (
	addressPrefix  = "toll"
	addressVersion = 1
)

// ParseAddress checks an address's checksum, and refuses a key for which anybody could sign.
func ParseAddress(address string) (Owner, error) {
	prefix, words, checksum, err := bech32.DecodeGeneric(address)
	if err != nil || checksum != bech32.VersionM {
		return Owner{}, errors.New("the address is mistyped or cut short")
	}
	if prefix != addressPrefix || len(words) == 0 || words[0] != addressVersion {
		return Owner{}, errors.New("an address begins with toll1p")
	}
	key, err := bech32.ConvertBits(words[1:], 5, 8, false)
	if err != nil || len(key) != len(Owner{}) || Owner(key).isWeak() {
		return Owner{}, errors.New("the address holds no usable key")
	}
	return Owner(key), nil
}

// Address is the form in which people should exchange an owner.
func (o Owner) Address() string {
	words, converting := bech32.ConvertBits(o[:], 8, 5, true)
	address, encoding := bech32.EncodeM(addressPrefix, append([]byte{addressVersion}, words...))
	if err := errors.Join(converting, encoding); err != nil {
		panic(fmt.Errorf("any 32 bytes have an address: %w", err))
	}
	return address
}

func (o Owner) String() string { return hex.EncodeToString(o[:]) }

// MarshalText writes hexadecimal digits, as the API does.
func (o Owner) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads what MarshalText writes. For what people type, use [ParseAddress].
func (o *Owner) UnmarshalText(text []byte) error { return fromHex(o[:], text, "an owner") }

// isWeak reports whether the key is a point of small order.
func (o Owner) isWeak() bool {
	o[31] &= 0x7f
	switch o.String() {
	case "0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f":
		return true
	}
	return false
}
