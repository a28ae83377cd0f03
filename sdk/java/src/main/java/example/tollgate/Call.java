package example.tollgate;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What one call of {@link Transfers} has done and heard.
 *
 * <p>It does not take the index's word that a body has failed. If the index offers another for the
 * same payee, or calls that payee unpaid, the call submits its own body again, until the nodes
 * reject it.
 */
final class Call {
  // After these, the index makes another body, once it has heard of them too.
  private static final Set<String> LOST_RACES = Set.of("spent_or_missing", "expired", "maybe_lost");

  record Body(SignedPayment signed, Order.Offer offer) {}

  private final Account from;
  private final Order order;
  // The bodies that it has signed, and that no node has rejected.
  private final List<Body> live = new ArrayList<>();
  private final Set<PaymentId> accepted = new HashSet<>();
  private String reason = "no body was accepted";
  private volatile String deferral = "";

  Call(Account from, Order order) {
    this.from = from;
    this.order = order;
  }

  List<Body> toSubmit(Ledger ledger, List<Order.Offer> offers) {
    List<Payment> payments = order.check(offers);
    List<Body> bodies = new ArrayList<>();
    for (int i = 0; i < offers.size(); i++) {
      Order.Offer offer = offers.get(i);
      List<Body> chosen = paying(offer.first(), offer.end());
      if (chosen.isEmpty()) {
        chosen =
            List.of(
                new Body(
                    payments.get(i).sign(ledger, List.of(from.policy()), from.signers()), offer));
        live.addAll(offer.count() > 0 ? chosen : List.of());
      }
      bodies.addAll(chosen);
    }
    return bodies;
  }

  /** Gives the bodies whose payees the refusal calls unpaid, or throws it if there are none. */
  List<Body> deniedBy(RefusedException refusal) {
    List<Body> denied = paying(refusal.payeesPaid(), Integer.MAX_VALUE);
    if (denied.isEmpty()) {
      throw refusal;
    }
    return denied;
  }

  private List<Body> paying(int first, int end) {
    return live.stream()
        .filter(it -> Math.max(it.offer.first(), first) < Math.min(it.offer.end(), end))
        .toList();
  }

  /** Says whether that is progress. It throws a failure that ends the call. */
  boolean note(Body body, Optional<TollgateException> failure) {
    if (failure.isEmpty()) {
      boolean isNew = accepted.add(body.signed.id());
      if (isNew) {
        reason = "the index has yet to hear of an accepted payment";
        deferral = "";
      }
      return isNew;
    }
    if (!(failure.get() instanceof RejectedException rejection
        && LOST_RACES.contains(rejection.code()))) {
      throw failure.get();
    }
    live.remove(body);
    reason = rejection.getMessage();
    return false;
  }

  void waitsFor(String why) {
    reason = why;
  }

  /** Notes that a node has put off a body. */
  void defer(ApiException why) {
    deferral = "; a node last said: " + why.code();
  }

  InDoubtException inDoubt(TollgateException cause) {
    return new InDoubtException(cause, "; before that: " + reason + deferral);
  }
}
