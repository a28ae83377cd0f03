package example.tollgate;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** When a call must end. An interrupt ends it too, and stays set on the thread. */
record Deadline(long nanoTime) {
  static Deadline after(Duration time) {
    // A century is as good as for ever, and does not overflow.
    return new Deadline(
        System.nanoTime()
            + Math.min(TimeUnit.NANOSECONDS.convert(time), TimeUnit.DAYS.toNanos(36_500)));
  }

  long nanosLeft() {
    return nanoTime - System.nanoTime();
  }

  boolean hasPassed() {
    return nanosLeft() <= 0 || Thread.currentThread().isInterrupted();
  }

  /** Sleeps, and says whether any time is left. */
  boolean outlasts(Duration pause) {
    try {
      TimeUnit.NANOSECONDS.sleep(Math.min(pause.toNanos(), nanosLeft()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return !hasPassed();
  }

  /** Takes a place, unless the time runs out first. */
  boolean acquires(Semaphore places) {
    try {
      return places.tryAcquire(nanosLeft(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
