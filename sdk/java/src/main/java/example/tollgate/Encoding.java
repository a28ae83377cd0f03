package example.tollgate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A payment's body as bytes. */
final class Encoding {
  private static final int HEADER_BYTES = 20;
  private static final int INPUT_BYTES = 74;
  private static final int OUTPUT_BYTES = 40;
  private static final int KEY_BYTES = 16;
  private static final int ASSET_BYTES = 8;
  // Each is written as its place here.
  private static final List<Draft.Kind> KINDS = List.of(Draft.Kind.values());
  private static final List<Draft.Placement> PLACEMENTS = List.of(Draft.Placement.values());

  private Encoding() {}

  /** It is 2 only for a payment that needs it, so that each payment has one encoding. */
  private static int version(Draft draft) {
    boolean isPlain =
        draft.kind() != Draft.Kind.SEIZE
            && draft.keyHex().equals(Draft.NO_KEY)
            && draft.assets().stream().allMatch(Asset.FOUNDING::equals);
    return isPlain ? 1 : 2;
  }

  private static int size(int version, int referenceBytes, int inputs, int outputs) {
    int plain = HEADER_BYTES + INPUT_BYTES * inputs + OUTPUT_BYTES * outputs + referenceBytes;
    return version == 1 ? plain : plain + KEY_BYTES + ASSET_BYTES * (inputs + outputs);
  }

  static byte[] encode(Draft draft) {
    int version = version(draft);
    byte[] reference = Bytes.unhex(draft.referenceHex());
    ByteBuffer body =
        ByteBuffer.allocate(
            size(version, reference.length, draft.inputs().size(), draft.outputs().size()));
    body.put((byte) version)
        .put((byte) KINDS.indexOf(draft.kind()))
        .put((byte) PLACEMENTS.indexOf(draft.placement()))
        .put((byte) reference.length);
    body.putShort((short) draft.inputs().size()).putShort((short) draft.outputs().size());
    body.putLong(draft.nonce()).put(Bytes.u32(draft.expiry().getEpochSecond()));
    Consumer<Output> put = it -> body.put(it.owner().bytes()).putLong(it.amount().longValue());
    for (Coin coin : draft.inputs()) {
      body.put(Bytes.unhex(coin.id().parent().hex())).putShort((short) coin.id().index());
      put.accept(coin.output());
    }
    draft.outputs().forEach(put);
    body.put(reference);
    if (version == 2) {
      body.put(Bytes.unhex(draft.keyHex()));
      draft.assets().forEach(it -> body.put(Arrays.copyOf(Bytes.utf8(it.code()), ASSET_BYTES)));
    }
    return body.array();
  }

  /** Reads the body with which the bytes begin. */
  static Payment decode(byte[] encoded) {
    Rules.require(encoded.length >= HEADER_BYTES, "malformed", "the header is cut short");
    ByteBuffer body = ByteBuffer.wrap(encoded);
    int version = body.get();
    Rules.require(
        version == 1 || version == 2, "unsupported_version", "the payment's version is not 1 or 2");
    int kind = Byte.toUnsignedInt(body.get());
    int placement = Byte.toUnsignedInt(body.get());
    Rules.require(
        kind < KINDS.size() && placement < PLACEMENTS.size(),
        "malformed",
        "the kind or the placement is unknown");
    int referenceBytes = Byte.toUnsignedInt(body.get());
    int inputCount = body.getChar();
    int outputCount = body.getChar();
    Rules.checkSizes(referenceBytes, inputCount, outputCount);
    int size = size(version, referenceBytes, inputCount, outputCount);
    Rules.require(encoded.length >= size, "malformed", "the body is cut short");
    long nonce = body.getLong();
    Instant expiry = Instant.ofEpochSecond(Integer.toUnsignedLong(body.getInt()));

    ByteBuffer tail = body.duplicate().position(size(1, referenceBytes, inputCount, outputCount));
    String key = version == 1 ? Draft.NO_KEY : Bytes.hex(Bytes.take(tail, KEY_BYTES));
    Supplier<Output> next =
        () ->
            new Output(
                new Owner(Bytes.hex(Bytes.take(body, 32))),
                new BigInteger(1, Bytes.take(body, 8)),
                version == 1 ? Asset.FOUNDING : asset(Bytes.take(tail, ASSET_BYTES)));
    List<Coin> inputs = new ArrayList<>();
    List<Output> outputs = new ArrayList<>();
    while (inputs.size() < inputCount) {
      inputs.add(
          new Coin(
              new CoinId(new PaymentId(Bytes.hex(Bytes.take(body, 32))), body.getChar()),
              next.get()));
    }
    while (outputs.size() < outputCount) {
      outputs.add(next.get());
    }
    Draft draft =
        new Draft(
            KINDS.get(kind),
            PLACEMENTS.get(placement),
            nonce,
            expiry,
            inputs,
            outputs,
            Bytes.hex(Bytes.take(body, referenceBytes)),
            key);
    Rules.require(version(draft) == version, "malformed", "the payment needs the other version");
    return draft.seal();
  }

  private static Asset asset(byte[] padded) {
    try {
      return new Asset(new String(padded, UTF_8).replaceFirst("\\x00+\\z", ""));
    } catch (IllegalArgumentException e) {
      throw new RejectedException("malformed", e.getMessage(), -1);
    }
  }
}
