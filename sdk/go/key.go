package tollgate

import (
	"crypto"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// SecretKey is an Ed25519 key. It never prints its secret.
type SecretKey struct {
	// It is a function because fmt prints the contents of unexported fields.
	secret func() ed25519.PrivateKey
	owner  Owner
}

// GenerateKey makes a random key.
func GenerateKey() *SecretKey {
	var seed [32]byte
	rand.Read(seed[:])
	return KeyFromSeed(seed)
}

// KeyFromSeed takes the secret key of RFC 8032.
func KeyFromSeed(seed [32]byte) *SecretKey {
	key := ed25519.NewKeyFromSeed(seed[:])
	return &SecretKey{func() ed25519.PrivateKey { return key }, Owner(key[ed25519.SeedSize:])}
}

// LoadKey reads a key file, such as a wallet's or the issuer's.
func LoadKey(path string) (*SecretKey, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	if err := fromHex(seed[:], []byte(text), "a secret key"); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return KeyFromSeed(seed), nil
}

// Save writes a file that only its owner can read, and syncs it. It never replaces one.
func (k *SecretKey) Save(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%x\n", k.Seed())
	// Windows cannot sync a folder.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || runtime.GOOS == "windows" {
		return err
	}
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Seed is the secret itself.
func (k *SecretKey) Seed() [32]byte { return [32]byte(k.secret().Seed()) }

// Owner is the public key.
func (k *SecretKey) Owner() Owner { return k.owner }

// Public makes the key a [crypto.Signer], together with Sign.
func (k *SecretKey) Public() crypto.PublicKey { return k.secret().Public() }

// Sign is [ed25519.PrivateKey.Sign].
func (k *SecretKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return k.secret().Sign(random, message, options)
}

// ForInvoice derives a key that nobody else can link to this one. If the name is lost, so are that key's coins.
func (k *SecretKey) ForInvoice(name string) *SecretKey {
	mac := hmac.New(sha256.New, k.secret().Seed())
	mac.Write([]byte("tollgate/invoice/v1" + name))
	return KeyFromSeed([32]byte(mac.Sum(nil)))
}

func (k *SecretKey) String() string { return "the secret key of " + k.owner.Address() }

// readText drops what editors add around a file's text.
func readText(path string) (string, error) {
	text, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff")), err
}
