package feed

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"tollgate.example/tollgate/tollgatev1"
)

func TestAStoredCursorNamesTheEpochThatIssuedIt(t *testing.T) {
	cursor := &tollgatev1.FeedCursor{}
	places := []*tollgatev1.FeedPlace{{Range: &tollgatev1.PrefixRange{Last: math.MaxUint32}}}
	batch := &tollgatev1.FeedBatch{Ledger: make([]byte, 16), After: places, IssuedIn: proto.Uint32(2)}
	if err := advance(cursor, batch); err != nil {
		t.Fatal(err)
	}
	if stored, err := encode(cursor).decode(); err != nil || stored.GetIssuedIn() != 2 {
		t.Fatal(stored, err)
	}
}
