package example.tollgate;

import java.util.regex.Pattern;

/** A currency, by a code such as "EUR". */
public record Asset(String code) {
  private static final Pattern CODE = Pattern.compile("([A-Z][A-Z0-9]{0,7})?");

  /** The asset with which the ledger began. Its code is empty. */
  public static final Asset FOUNDING = new Asset("");

  public Asset {
    if (!CODE.matcher(code).matches()) {
      throw new IllegalArgumentException(
          "an asset's code is 1 to 8 capital letters and digits, and begins with a letter");
    }
  }

  /** Continues a query. */
  String parameter() {
    return equals(FOUNDING) ? "" : "&asset=" + code;
  }
}
