//go:build linux || darwin

package tollgate

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime ignores steps of the wall clock. Unlike Go's monotonic clock, it runs on while the machine sleeps.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(uptimeClock, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}
