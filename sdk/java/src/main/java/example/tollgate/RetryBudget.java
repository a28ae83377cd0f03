package example.tollgate;

import java.time.Duration;

/**
 * Lets final answers pay for retries, so that those which keep failing stay a small share of what
 * is sent.
 */
final class RetryBudget {
  private static final double LARGEST = 64;
  private static final double PER_ANSWER = 0.2;
  private static final double PER_ANSWERED_RETRY = 2;
  // With no final answers at all, these find out when the cluster is back.
  private static final double PER_SECOND = 20;
  private static final Duration POLL = Duration.ofMillis(20);

  private double spent;
  private long countedAt = System.nanoTime();

  synchronized void noteAnswer(boolean wasRetry) {
    spent = Math.max(0, spent - (wasRetry ? PER_ANSWERED_RETRY : PER_ANSWER));
  }

  /** Says whether a retry may be sent, and if so counts it. */
  synchronized boolean take(long nanoTime) {
    if (nanoTime - countedAt > 0) {
      spent = Math.max(0, spent - PER_SECOND * (nanoTime - countedAt) / 1e9);
      countedAt = nanoTime;
    }
    boolean hasRoom = spent + 1 <= LARGEST;
    spent += hasRoom ? 1 : 0;
    return hasRoom;
  }

  boolean takeBy(Deadline deadline) {
    while (!take(System.nanoTime())) {
      if (!deadline.outlasts(POLL)) {
        return false;
      }
    }
    return true;
  }
}
