package example.tollgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a payee hands out for an invoice. {@link #toString} gives its URI.
 *
 * @param ledger the ledger's ID
 * @param amount empty if the payer chooses it
 */
public record PaymentRequest(
    String ledger, Owner payee, Optional<BigInteger> amount, Asset asset, String reference) {
  private static final Pattern URI = Pattern.compile("tollgate:([^?]*)\\?(.*)");
  private static final Pattern FIELD =
      Pattern.compile("amount=[0-9]{1,20}|(asset|reference|ledger)=.+");

  public PaymentRequest {
    ledger = Bytes.checkedHex(ledger, 16, "a ledger's ID");
    if (amount.filter(it -> it.signum() <= 0 || it.bitLength() > 64).isPresent()) {
      throw new IllegalArgumentException("a request's amount is from 1 to 2^64 - 1");
    }
    if (reference.isEmpty()
        || Bytes.utf8(reference).length > Rules.MAX_REFERENCE_BYTES
        || reference.contains("\uFFFD")) {
      throw new IllegalArgumentException("a request's reference is 1 to 64 bytes of UTF-8");
    }
  }

  public PaymentRequest(Ledger ledger, Output wanted, String reference) {
    this(ledger.id(), wanted.owner(), Optional.of(wanted.amount()), wanted.asset(), reference);
  }

  public static PaymentRequest parse(String uri) {
    Matcher parts = URI.matcher(uri);
    if (!parts.matches()) {
      throw new IllegalArgumentException("this is not a payment request");
    }
    Map<String, String> fields = new HashMap<>();
    for (String field : parts.group(2).split("&", -1)) {
      String[] pair = field.split("=", 2);
      if (!FIELD.matcher(field).matches()
          || fields.put(pair[0], URLDecoder.decode(pair[1], UTF_8)) != null) {
        throw new IllegalArgumentException(
            "the request's field " + pair[0] + " is unknown, malformed or repeated");
      }
    }
    return new PaymentRequest(
        fields.getOrDefault("ledger", ""),
        Owner.parse(parts.group(1)),
        Optional.ofNullable(fields.get("amount")).map(BigInteger::new),
        new Asset(fields.getOrDefault("asset", "")),
        fields.getOrDefault("reference", ""));
  }

  @Override
  public String toString() {
    String query =
        amount.map(it -> "&amount=" + it).orElse("")
            + asset.parameter()
            + "&reference="
            + URLEncoder.encode(reference, UTF_8)
            + "&ledger="
            + ledger;
    return "tollgate:" + payee + "?" + query.substring(1);
  }
}
