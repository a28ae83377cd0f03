package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** The merchant that sdk/amid_faults.py runs. */
final class Merchant {
  private Merchant() {}

  public static void main(String[] arguments) throws Exception {
    Cluster cluster = new Cluster();
    AtomicBoolean isOpen = new AtomicBoolean(true);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    for (int i = 0; i < 8; i++) {
      new Thread(() -> sell(cluster, isOpen)).start();
    }
    System.in.readAllBytes();
    isOpen.set(false);
  }

  private static void sell(Cluster cluster, AtomicBoolean isOpen) {
    Owner shop = SecretKey.generate().owner();
    List<PaymentId> sales = new ArrayList<>();
    cluster.index.webhooks(shop).set(System.getenv("WEBHOOK_URL"), "");
    while (isOpen.get()) {
      PaymentRequest invoice =
          new PaymentRequest(cluster.ledger, new Output(shop, 5), "order " + sales.size());
      SignedPayment sale =
          Draft.mint(List.of(new Output(shop, 5)), cluster.expiry())
              .withReference(invoice.reference())
              .sign(cluster.ledger, cluster.issuer);
      cluster.client.submit(sale);
      sales.add(sale.id());
      assertEquals(
          Optional.of(sale.id()),
          cluster.index.waitForInvoice(invoice, Duration.ofMinutes(2)).map(Entry::id));
      assertEquals(
          sales.stream().map(PaymentId::hex).sorted().toList(),
          cluster
              .index
              .history(shop, Asset.FOUNDING, Instant.EPOCH)
              .map(it -> it.id().hex())
              .sorted()
              .toList());
      assertEquals(5L * sales.size(), cluster.balance(shop));
      System.out.println(sale.id());
    }
  }
}
