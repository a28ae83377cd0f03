package tollgate

import (
	"crypto/ecdh"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	maxPolicyKeys  = 16
	maxPolicyParts = 32
	maxPolicyDepth = 4
	p256Prefix     = "p256:"
)

const (
	tagEd25519 byte = iota + 1
	tagP256
	tagBefore
	tagAfter
	tagAtLeast
)

var (
	policyWords       = regexp.MustCompile(`[(),]|[^\s(),]+`)
	errPolicySyntax   = errors.New("a policy is an address, p256:KEY, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...)")
	errPolicyTooLarge = fmt.Errorf("a policy has at most %d keys and %d parts", maxPolicyKeys, maxPolicyParts)
)

// Policy says who may spend a coin, and when, as docs/policies.md describes.
// Keep its text: without it, the policy's coins cannot be spent.
type Policy struct {
	root condition
	// The names of its distinct keys, in the order in which each first appears.
	keys []string
}

// condition is one part of a policy.
type condition struct {
	// encoded begins with the tag, and includes the parts.
	encoded []byte
	text    string
	parts   []condition
}

// ParsePolicy reads text such as `at_least(2, ADDRESS, ADDRESS, p256:KEY)`. Times are Unix seconds.
func ParsePolicy(text string) (*Policy, error) {
	parser := policyParser{words: policyWords.FindAllString(text, -1)}
	root, err := parser.condition(0)
	switch {
	case err != nil:
		return nil, err
	case len(parser.words) > 0:
		return nil, errPolicySyntax
	case len(parser.keys) > maxPolicyKeys:
		return nil, errPolicyTooLarge
	case root.needsNoKey():
		return nil, errors.New("anybody could meet that policy, since it has a way that needs no key")
	}
	return &Policy{root, parser.keys}, nil
}

// Owner is what outputs name. A lone Ed25519 key is its own owner.
func (p *Policy) Owner() Owner {
	if p.root.encoded[0] == tagEd25519 {
		return Owner(p.root.encoded[1:])
	}
	return sha256.Sum256(append([]byte("tollgate/policy/v1"), p.root.encoded...))
}

func (p *Policy) String() string { return p.root.text }

func (c condition) needsNoKey() bool {
	if c.encoded[0] != tagAtLeast {
		return c.encoded[0] >= tagBefore
	}
	open := slices.DeleteFunc(slices.Clone(c.parts), func(part condition) bool { return !part.needsNoKey() })
	return len(open) >= int(c.encoded[1])
}

// metFrom gives the first second in which a payment with this expiry and these signatures meets the condition.
func (c condition) metFrom(expiry uint32, signatures map[string][]byte) (second uint32, isMet bool) {
	switch field := c.encoded[1:]; c.encoded[0] {
	case tagBefore:
		return 0, expiry < bigEndian.Uint32(field)
	case tagAfter:
		return bigEndian.Uint32(field), bigEndian.Uint32(field) <= expiry
	case tagAtLeast:
		var seconds []uint32
		for _, part := range c.parts {
			if second, isMet := part.metFrom(expiry, signatures); isMet {
				seconds = append(seconds, second)
			}
		}
		if slices.Sort(seconds); len(seconds) < int(field[0]) {
			return 0, false
		}
		return seconds[field[0]-1], true
	}
	return 0, signatures[c.text] != nil
}

type policyParser struct {
	words, keys []string
	parts       int
}

func (p *policyParser) next() (word string) {
	if len(p.words) > 0 {
		word, p.words = p.words[0], p.words[1:]
	}
	return word
}

func (p *policyParser) number(bits int, end string) (uint64, error) {
	number, err := strconv.ParseUint(p.next(), 10, bits)
	if err != nil || p.next() != end {
		return 0, errPolicySyntax
	}
	return number, nil
}

func (p *policyParser) condition(depth int) (condition, error) {
	if p.parts++; p.parts > maxPolicyParts {
		return condition{}, errPolicyTooLarge
	}
	word := p.next()
	if len(p.words) == 0 || p.words[0] != "(" {
		key, err := parseKey(word)
		if !slices.Contains(p.keys, key.text) {
			p.keys = append(p.keys, key.text)
		}
		return key, err
	}
	p.next()
	switch word {
	case "before", "after":
		second, err := p.number(32, ")")
		tag := map[string]byte{"before": tagBefore, "after": tagAfter}[word]
		return condition{encoded: bigEndian.AppendUint32([]byte{tag}, uint32(second)), text: fmt.Sprintf("%s(%d)", word, second)}, err
	case "all", "any", "at_least":
		return p.threshold(word, depth)
	}
	return condition{}, errPolicySyntax
}

func (p *policyParser) threshold(word string, depth int) (c condition, err error) {
	if depth == maxPolicyDepth {
		return c, fmt.Errorf("a policy's thresholds are at most %d deep", maxPolicyDepth)
	}
	needed := uint64(1)
	if word == "at_least" {
		if needed, err = p.number(8, ","); err != nil {
			return c, err
		}
	}
	var texts []string
	for mark := ","; mark != ")"; mark = p.next() {
		if mark != "," {
			return c, errPolicySyntax
		}
		part, err := p.condition(depth + 1)
		if err != nil {
			return c, err
		}
		if slices.Contains(texts, part.text) {
			return c, errors.New("a threshold names a part twice, which would count twice")
		}
		c.parts, c.encoded, texts = append(c.parts, part), append(c.encoded, part.encoded...), append(texts, part.text)
	}
	count, opening := uint64(len(texts)), fmt.Sprintf("at_least(%d, ", needed)
	if word == "all" {
		needed = count
	}
	switch {
	case needed == 0 || needed > count:
		return c, errors.New("a threshold is from 1 to the number of its parts")
	case needed == 1:
		opening = "any("
	case needed == count:
		opening = "all("
	}
	c.encoded, c.text = append([]byte{tagAtLeast, byte(needed), byte(count)}, c.encoded...), opening+strings.Join(texts, ", ")+")"
	return c, nil
}

func parseKey(word string) (condition, error) {
	digits, isP256 := strings.CutPrefix(word, p256Prefix)
	if !isP256 {
		owner, err := ParseAddress(word)
		return condition{encoded: append([]byte{tagEd25519}, owner[:]...), text: owner.Address()}, err
	}
	point, err := hex.DecodeString(digits)
	if _, offCurve := ecdh.P256().NewPublicKey(point); err != nil || offCurve != nil {
		return condition{}, errors.New("a P-256 key is an uncompressed point on the curve, in hexadecimal")
	}
	return condition{encoded: append([]byte{tagP256}, point[1:]...), text: p256Prefix + hex.EncodeToString(point)}, nil
}
