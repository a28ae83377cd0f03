//go:build !linux && !darwin

package tollgate

import "time"

var started = time.Now()

// uptime is Go's monotonic clock, which on Windows runs on while the machine sleeps.
func uptime() time.Duration {
	return time.Since(started)
}
