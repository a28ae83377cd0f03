package example.tollgate;

import java.time.Instant;

/** No payment of an invoice came, but the index began from an export, and so lacks earlier ones. */
public final class MaybePaidEarlierException extends TollgateException {
  private static final long serialVersionUID = 1;

  MaybePaidEarlierException(Instant start) {
    super("the invoice may have been paid before the index began, at " + start);
  }
}
