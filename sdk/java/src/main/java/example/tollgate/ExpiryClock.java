package example.tollgate;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The time from which a payment's lifetime counts, in Unix seconds. Too early an expiry costs one
 * rejection, and too late a one prolongs the doubt. So it takes the earlier of this machine's clock
 * and a node's, and ignores a clock only when the ledger has shown it to be slow.
 */
final class ExpiryClock {
  // A clock counts as slow when it is this far behind the ledger. Good clocks differ by less.
  private static final long TOLERANCE_S = 10;
  // While a clock is ignored, a node's is read again this often.
  private static final Duration READING_LIFE = Duration.ofSeconds(10);

  /** Another clock's time, which runs on with this machine's. */
  private record Reading(long unixS, long nanoTime) {
    Reading(long unixS) {
      this(unixS, System.nanoTime());
    }

    long nowS() {
      return unixS + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - nanoTime);
    }
  }

  private final Runnable askNodeLater;
  private Optional<Reading> node = Optional.empty();
  private Deadline nextReading = Deadline.after(Duration.ZERO);
  // The latest expiry that the ledger is known to have passed.
  private long passedS;
  // A lower bound on the ledger's time, unless that was ahead and has stood still since.
  private Reading floor = new Reading(0);

  ExpiryClock(Runnable askNodeLater) {
    this.askNodeLater = askNodeLater;
  }

  synchronized long nowS() {
    long own = Instant.now().getEpochSecond();
    long other = node.map(Reading::nowS).orElse(own);
    long lowest = floor.nowS();
    if (Math.min(own, other) + TOLERANCE_S >= lowest) {
      return Math.max(Math.min(own, other), lowest);
    }
    if (nextReading.nanosLeft() <= 0) {
      nextReading = Deadline.after(READING_LIFE);
      askNodeLater.run();
    }
    if (Math.max(own, other) + TOLERANCE_S >= lowest) {
      return Math.max(Math.max(own, other), lowest);
    }
    // Both clocks are behind the floor, so the ledger's time may have stood still.
    floor = new Reading(passedS);
    return Math.max(Math.min(own, other), passedS);
  }

  /** If the two clocks disagree, gives their midpoint. Ask whether the ledger has passed it. */
  synchronized OptionalLong heardNode(long unixS) {
    node = Optional.of(new Reading(unixS));
    long own = Instant.now().getEpochSecond();
    long midpoint = (own + unixS) / 2;
    boolean isDisputed = midpoint > Math.max(Math.min(own, unixS), floor.nowS()) + TOLERANCE_S;
    return isDisputed && midpoint >>> 32 == 0 ? OptionalLong.of(midpoint) : OptionalLong.empty();
  }

  synchronized void heardExpired(long expiryS) {
    passedS = Math.max(passedS, expiryS);
    if (expiryS > floor.nowS()) {
      floor = new Reading(expiryS);
    }
  }
}
