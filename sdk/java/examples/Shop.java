import example.tollgate.Account;
import example.tollgate.Asset;
import example.tollgate.Client;
import example.tollgate.Config;
import example.tollgate.Draft;
import example.tollgate.Entry;
import example.tollgate.Index;
import example.tollgate.Ledger;
import example.tollgate.Output;
import example.tollgate.PaymentRequest;
import example.tollgate.SecretKey;
import example.tollgate.Transfers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Mints a coin for Alice, pays a shop's invoice with it, and has the shop wait for the money. */
public final class Shop {
  private Shop() {}

  /** Takes the path of the issuer's key, such as tollgate-data/admin/issuer.key. */
  public static void main(String[] arguments) throws Exception {
    Config config = Config.fromEnv();
    Client client = new Client(config);
    Ledger ledger = client.ledger();
    SecretKey alice = SecretKey.generate();
    Draft mint =
        Draft.mint(List.of(new Output(alice.owner(), 100)), client.expiry(Duration.ofMinutes(5)));
    client.submit(mint.sign(ledger, SecretKey.load(Path.of(arguments[0]))));

    Output price = new Output(SecretKey.generate().owner(), 70);
    PaymentRequest invoice = new PaymentRequest(ledger, price, "order-42");
    // After an exception or a crash, a real payer repeats this call with the same key.
    new Transfers(config).transfer(Account.of(alice), price, "shop order-42", invoice.reference());

    Index index = new Index(config);
    Entry sale = index.waitForInvoice(invoice, Duration.ofMinutes(1)).orElseThrow();
    System.out.println(
        "The shop got "
            + sale.received()
            + " and Alice has "
            + index.balance(alice.owner(), Asset.FOUNDING));
  }
}
