package tollgate

import (
	"syscall"
	"testing"
	"testing/synctest"
)

// In a bubble, Go's monotonic clock stands still during a system call, as it does while the machine sleeps.
func TestANodesClockRunsOnWhileThisMachineSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock expiryClock
		clock.heardNode(1000)
		for left := (syscall.Timespec{Sec: 1}); syscall.Nanosleep(&left, &left) == syscall.EINTR; {
		}
		nowS, _ := clock.now()
		same(t, nowS > 1000, true)
	})
}
