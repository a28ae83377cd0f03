package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the figures of sdk/README.md. The first round warms the JVM up. */
final class Timing {
  private static final int CALLERS = 64;

  private Timing() {}

  public static void main(String[] arguments) throws Exception {
    Cluster cluster = new Cluster();
    for (int round = 0; round < 3; round++) {
      submit(cluster);
      transfer(cluster);
    }
  }

  private static void submit(Cluster cluster) {
    SecretKey key = SecretKey.generate();
    List<Coin> coins =
        IntStream.range(0, 200)
            .boxed()
            .flatMap(i -> cluster.mint(key.owner(), 500, 1).stream())
            .toList();
    long began = System.nanoTime();
    var payments =
        coins.stream().map(it -> cluster.pass(it, key.owner()).sign(cluster.ledger, key)).toList();
    long signed = System.nanoTime();
    assertTrue(cluster.client.submitAll(payments).stream().allMatch(Optional::isEmpty));
    System.out.printf(
        "%.0f microseconds to sign, and %.0f submitted a second%n",
        (signed - began) / 1e3 / coins.size(), coins.size() * 1e9 / (System.nanoTime() - signed));
  }

  private static void transfer(Cluster cluster) {
    Output price = new Output(SecretKey.generate().owner(), 1);
    List<Account> payers =
        Stream.generate(() -> Account.of(SecretKey.generate())).limit(CALLERS).toList();
    payers.forEach(it -> cluster.mint(it.owner(), 1, 1000));
    long began = System.nanoTime();
    double[] waitsMs =
        Cluster.atOnce(
                CALLERS,
                caller ->
                    IntStream.range(0, 100)
                        .mapToDouble(
                            n -> {
                              long asked = System.nanoTime();
                              cluster.transfers.transfer(
                                  payers.get(caller), price, "sale " + n, "");
                              return (System.nanoTime() - asked) / 1e6;
                            })
                        .toArray())
            .stream()
            .flatMapToDouble(Arrays::stream)
            .sorted()
            .toArray();
    System.out.printf(
        "%.0f transfers a second, p50 %.0f ms, p99 %.0f ms%n",
        waitsMs.length * 1e9 / (System.nanoTime() - began),
        waitsMs[waitsMs.length / 2],
        waitsMs[waitsMs.length * 99 / 100]);
  }
}
