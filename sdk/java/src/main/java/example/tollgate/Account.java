package example.tollgate;

import java.util.List;

/** An owner, with keys that sign for it. */
public record Account(Policy policy, List<Signer> signers) {
  public Account {
    signers = List.copyOf(signers);
  }

  /** Gives the owner that is this key alone. */
  public static Account of(Signer signer) {
    return new Account(Policy.parse(signer.keyName()), List.of(signer));
  }

  public Owner owner() {
    return policy.owner();
  }
}
