package example.tollgate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.Provider;
import java.security.Security;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ClusterTest {
  private final Cluster cluster = new Cluster();
  private final SecretKey alice = SecretKey.generate();
  private final SecretKey shop = SecretKey.generate();

  ClusterTest() throws Exception {}

  @Test
  void aCoinIsSpentOnce() {
    Coin coin = cluster.mint(alice.owner(), 1, 10).get(0);
    assertEquals(Optional.of(List.of(coin)), cluster.index.coinsFor(new Output(alice.owner(), 10)));
    assertEquals(Optional.empty(), cluster.index.coinsFor(new Output(alice.owner(), 11)));
    var rivals =
        Stream.of(alice, shop)
            .map(to -> cluster.pass(coin, to.owner()).sign(cluster.ledger, alice))
            .toList();
    var failures = cluster.client.submitAll(rivals);
    int won = failures.indexOf(Optional.empty());
    RejectedException lost =
        assertInstanceOf(RejectedException.class, failures.get(1 - won).orElseThrow());
    assertEquals("spent_or_missing 0", lost.code() + " " + lost.input());
    SignedPayment winner = rivals.get(won);
    cluster.client.submit(SignedPayment.decode(winner.bytes()));
    assertEquals(
        List.of(Status.ACCEPTED, Status.NOT_FOUND),
        List.of(
            cluster.client.status(winner.id()), cluster.client.status(rivals.get(1 - won).id())));
    assertEquals(
        List.of(Status.SPENT_OR_MISSING, Status.UNSPENT),
        List.of(
            cluster.client.coinStatus(coin),
            cluster.client.coinStatus(winner.payment().coins().get(0))));
    assertArrayEquals(
        winner.bytes(), cluster.client.read(winner.id()).orElseThrow().payment().bytes());
  }

  @Test
  void eachKeyPaysOnceAndRefundsStopAtTheSale() {
    Account payer = Account.of(alice);
    Account till = Account.of(shop);
    Transfers transfers = cluster.transfers;
    cluster.mint(alice.owner(), 1, 2000);
    List<PaymentId> sales =
        Cluster.atOnce(
            40,
            i ->
                transfers.transfer(
                    payer, new Output(shop.owner(), 10), "sale " + i % 20, "é & " + i % 20));
    assertEquals(sales.subList(0, 20), sales.subList(20, 40));
    assertEquals(
        2,
        transfers
            .payout(payer, Collections.nCopies(1001, new Output(shop.owner(), 1)), "wages", "")
            .size());
    assertEquals(
        "key_reused",
        assertThrows(
                RefusedException.class,
                () -> transfers.transfer(payer, new Output(shop.owner(), 11), "sale 0", ""))
            .code());
    assertEquals(
        "insufficient_funds",
        assertThrows(
                RefusedException.class,
                () -> transfers.transfer(payer, new Output(shop.owner(), 800), "more", ""))
            .code());
    Refund whole = Refund.of(sales.get(0), Asset.FOUNDING);
    transfers.refund(till, whole.withAmount(4), "a");
    assertEquals(
        "refund_exceeds_sale",
        assertThrows(RefusedException.class, () -> transfers.refund(till, whole.withAmount(7), "b"))
            .code());
    transfers.refund(till, whole, "b");
    assertEquals(
        Map.of(Asset.FOUNDING, BigInteger.valueOf(1191)), cluster.index.balances(shop.owner()));
    Asset mistyped = new Asset("EURO");
    assertEquals(
        "unknown_asset",
        assertThrows(ApiException.class, () -> cluster.index.balance(shop.owner(), mistyped))
            .code());
    assertEquals(Optional.of(sales.get(3)), paymentOf(10, "é & 3"));
    assertEquals(Optional.empty(), paymentOf(11, "é & 3"));
  }

  private Optional<PaymentId> paymentOf(long amount, String reference) {
    return cluster
        .index
        .waitForInvoice(
            new PaymentRequest(cluster.ledger, new Output(shop.owner(), amount), reference),
            Duration.ofSeconds(1))
        .map(Entry::id);
  }

  @Test
  void aKeyInAnHsmMakesTransfersAloneAndInAPolicy(@TempDir Path folder) throws Exception {
    // sdk/java/check makes the token.
    Path settings =
        Files.writeString(
            folder.resolve("pkcs11.cfg"),
            """
        name = SoftHSM
        library = /usr/lib/softhsm/libsofthsm2.so
        slotListIndex = 0
        attributes(generate, CKO_PRIVATE_KEY, *) = {
          CKA_SENSITIVE = true
          CKA_EXTRACTABLE = false
        }
        """);
    Provider hsm = Security.getProvider("SunPKCS11").configure(settings.toString());
    KeyStore.getInstance("PKCS11", hsm).load(null, "1234".toCharArray());
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC", hsm);
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    KeyPair keys = generator.generateKeyPair();
    assertEquals(null, keys.getPrivate().getEncoded(), "the secret stays in the HSM");

    Signer card = Signer.of(keys, hsm);
    Signer other =
        Signer.of(
            KeyPairGenerator.getInstance("Ed25519").generateKeyPair(),
            Security.getProvider("SunEC"));
    Account both =
        new Account(
            Policy.parse("all(%s, %s)".formatted(other.keyName(), card.keyName())),
            List.of(other, card));
    cluster.mint(Account.of(card).owner(), 1, 100);
    Cluster.atOnce(
        20,
        i ->
            cluster.transfers.transfer(
                Account.of(card), new Output(both.owner(), 5), "in " + i, ""));
    cluster.transfers.transfer(both, new Output(shop.owner(), 100), "out", "");
    assertEquals(100, cluster.balance(shop.owner()));
  }

  @Test
  void webhooksAreSetListedAndDeleted() throws Exception {
    try (var receiver = MockServer.saying("200")) {
      String url = receiver.config().endpoints().get(0);
      Webhooks hooks = cluster.index.webhooks(shop.owner());
      Webhooks.Webhook gone = hooks.set(url + "/gone", "");
      Webhooks.Webhook kept = hooks.set(url + "/kept", gone.secret());
      hooks.delete(gone.id());
      hooks.delete(gone.id());
      assertEquals(gone.secret(), kept.secret());
      assertEquals(List.of(kept.url()), hooks.list().stream().map(Webhooks.Webhook::url).toList());
    }
  }

  @Test
  void wrongSettingsFailWithTheirCause() throws Exception {
    Config good = cluster.config;
    Client anonymous =
        new Client(new Config(good.endpoints(), List.of(), "", good.tls(), good.deadline()));
    Client distrustful =
        new Client(
            new Config(
                good.endpoints(),
                List.of(),
                good.token(),
                SSLContext.getDefault(),
                good.deadline()));
    assertThrows(ApiException.class, anonymous::ledger);
    assertEquals(
        "no endpoint has a certificate that is trusted",
        assertThrows(TollgateException.class, distrustful::ledger).getMessage());
  }

  // It comes last, since the node stays dead.
  @Test
  @org.junit.jupiter.api.Order(Integer.MAX_VALUE)
  void paymentsAndTheHistoryOutliveANode() {
    var payments =
        cluster.mint(alice.owner(), 1500, 1).stream()
            .map(it -> cluster.pass(it, shop.owner()).sign(cluster.ledger, alice))
            .toList();
    var failures = CompletableFuture.supplyAsync(() -> cluster.client.submitAll(payments));
    ProcessHandle.of(Long.parseLong(System.getenv("NODE_PIDS").lines().findFirst().orElseThrow()))
        .orElseThrow()
        .destroyForcibly();
    assertEquals(Collections.nCopies(1500, Optional.empty()), failures.join());
    assertEquals(
        payments.stream().map(it -> it.id().hex()).sorted().toList(),
        cluster
            .index
            .history(shop.owner(), Asset.FOUNDING, Instant.EPOCH)
            .map(it -> it.id().hex())
            .sorted()
            .toList());
    // Each client begins at a random endpoint, so some begin at the dead one.
    for (int i = 0; i < 20; i++) {
      assertEquals(Status.ACCEPTED, new Client(cluster.config).status(payments.get(0).id()));
    }
  }
}
