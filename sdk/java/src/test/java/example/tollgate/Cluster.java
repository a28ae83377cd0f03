package example.tollgate;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The cluster that sdk/with-cluster starts. */
final class Cluster {
  final Config config = Config.fromEnv().withDeadline(Duration.ofMinutes(2));
  final Client client = new Client(config);
  final Index index = new Index(config);
  final Transfers transfers = new Transfers(config);
  final Ledger ledger = client.ledger();
  final SecretKey issuer = SecretKey.load(Path.of(System.getenv("ISSUER_KEY")));

  Cluster() throws IOException, GeneralSecurityException {}

  Instant expiry() {
    return client.expiry(Duration.ofMinutes(5));
  }

  List<Coin> mint(Owner owner, int count, long amount) {
    SignedPayment mint =
        Draft.mint(Collections.nCopies(count, new Output(owner, amount)), expiry())
            .sign(ledger, issuer);
    client.submit(mint);
    return mint.payment().coins();
  }

  Draft pass(Coin coin, Owner to) {
    return Draft.transfer(
        List.of(coin), List.of(new Output(to, coin.output().amount(), Asset.FOUNDING)), expiry());
  }

  long balance(Owner owner) {
    return index.balance(owner, Asset.FOUNDING).longValueExact();
  }

  /** Makes each call on a thread of its own. */
  static <T> List<T> atOnce(int count, IntFunction<T> call) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                CompletableFuture.supplyAsync(
                    () -> call.apply(i), work -> new Thread(work).start()))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
