package tollgate

import (
	"math"
	"sync"
	"time"
)

const (
	// A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
	clockToleranceS = 10
	// While a clock is ignored, a node's is read again this often.
	nodeReadingLife = 10 * time.Second
)

// expiryClock gives the time from which a payment's lifetime counts. Too early an expiry costs one rejection, and too
// late a one prolongs the doubt. So it takes the earlier of this machine's clock and a node's, and ignores a clock only
// when the ledger has shown it to be slow.
type expiryClock struct {
	lock    sync.Mutex
	node    reading
	askedAt time.Time
	// The latest expiry that the ledger is known to have passed.
	passedS int64
	// A lower bound on the ledger's time, unless that was ahead and has stood still since.
	floor reading
}

// reading is another clock's time, which runs on with this machine's uptime. Its zero value stays at zero.
type reading struct {
	unixS int64
	taken time.Duration
}

func (r reading) nowS() int64 {
	if r == (reading{}) {
		return 0
	}
	return r.unixS + int64((uptime() - r.taken).Seconds())
}

// now also tells one caller when to read a node's clock again.
func (c *expiryClock) now() (unixS int64, asksNode bool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	own, node, floor := time.Now().Unix(), c.node.nowS(), c.floor.nowS()
	if node == 0 {
		node = own
	}
	earlier, later := min(own, node), max(own, node)
	if earlier+clockToleranceS >= floor {
		return max(earlier, floor), false
	}
	if asksNode = time.Since(c.askedAt) >= nodeReadingLife; asksNode {
		c.askedAt = time.Now()
	}
	if later+clockToleranceS >= floor {
		return max(later, floor), asksNode
	}
	// Both clocks are behind the floor, so the ledger's time may have stood still.
	c.floor = reading{c.passedS, uptime()}
	return max(earlier, c.passedS), asksNode
}

// heardNode gives the midpoint of the two clocks. If they disagree, ask whether the ledger has passed it.
func (c *expiryClock) heardNode(unixS int64) (midpointS int64, isDisputed bool) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.node = reading{unixS, uptime()}
	own := time.Now().Unix()
	midpointS = (own + unixS) / 2
	return midpointS, midpointS > max(min(own, unixS), c.floor.nowS())+clockToleranceS && midpointS <= math.MaxUint32
}

func (c *expiryClock) heardExpired(expiryS int64) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.passedS = max(c.passedS, expiryS)
	if expiryS > c.floor.nowS() {
		c.floor = reading{expiryS, uptime()}
	}
}
