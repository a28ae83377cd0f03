package feed

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tollgate.example/tollgate/tollgatev1"
)

// Cursor says how far a reader has come. Every SDK reads the same bytes.
type Cursor []byte

// FromStart is the cursor before the ledger's first payment.
func FromStart() Cursor { return begin(&tollgatev1.FeedCursor{}) }

// FromNow begins at the present. [Since] would skip payments while the ledger's time is behind this machine's.
func FromNow() Cursor { return begin(&tollgatev1.FeedCursor{Began: uint64(time.Now().UnixMicro())}) }

// Since gives only the payments with a later timestamp.
func Since(t time.Time) Cursor {
	return begin(&tollgatev1.FeedCursor{Since: uint64(max(0, t.UnixMicro()))})
}

func begin(cursor *tollgatev1.FeedCursor) Cursor {
	cursor.Range = &tollgatev1.PrefixRange{Last: math.MaxUint32}
	return encode(cursor)
}

func encode(cursor *tollgatev1.FeedCursor) Cursor {
	encoded, err := proto.Marshal(cursor)
	if err != nil {
		panic(err) // It has only numbers and bytes.
	}
	return encoded
}

// decode refuses a cursor that has lost its end. That can be a valid message, whose reader would leave out shards.
func (c Cursor) decode() (*tollgatev1.FeedCursor, error) {
	cursor := &tollgatev1.FeedCursor{}
	if len(c) == 0 || proto.Unmarshal(c, cursor) != nil {
		return nil, errors.New("this is not a cursor")
	}
	unread, last := uint64(cursor.Range.GetFirst()), uint64(math.MaxUint32)
	if cursor.Range != nil {
		last = uint64(cursor.Range.Last)
	}
	slices.SortFunc(cursor.Places, byRange)
	for _, place := range cursor.Places {
		if uint64(place.Range.GetFirst()) <= unread {
			unread = uint64(place.Range.GetLast()) + 1
		}
	}
	if len(cursor.Ledger)+len(cursor.Places) > 0 && unread <= last {
		return nil, errors.New("the cursor has been cut short")
	}
	return cursor, nil
}

// advance keeps the places in the order of their ranges.
func advance(cursor *tollgatev1.FeedCursor, batch *tollgatev1.FeedBatch) error {
	slices.SortFunc(batch.After, byRange)
	if batch.Before != nil {
		i, found := slices.BinarySearchFunc(cursor.Places, batch.Before, byRange)
		if !found || !proto.Equal(cursor.Places[i], batch.Before) {
			return errors.New("a batch does not follow on from the cursor")
		}
		cursor.Places = slices.Replace(cursor.Places, i, i+1, batch.After...)
	} else if len(batch.After) > 0 {
		cursor.Ledger, cursor.IssuedIn, cursor.Places = batch.Ledger, batch.IssuedIn, batch.After
	}
	return nil
}

func byRange(a, b *tollgatev1.FeedPlace) int {
	return cmp.Compare(a.Range.GetFirst(), b.Range.GetFirst())
}
