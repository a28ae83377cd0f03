package example.tollgate;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * How to reach a cluster.
 *
 * @param endpoints nodes' URLs, such as https://pay.example.com:7400; give several, from different
 *     zones
 * @param indexUrls needed only by {@link Index}
 * @param token empty for a cluster without credentials
 * @param tls {@link SSLContext#getDefault} trusts the system's authorities
 * @param deadline how long each call retries and fails over
 */
public record Config(
    List<String> endpoints,
    List<String> indexUrls,
    String token,
    SSLContext tls,
    Duration deadline) {
  private static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);
  private static final Pattern TOKEN = Pattern.compile("[!-~]*");
  private static final Pattern WORD = Pattern.compile("[^,\\s]+");

  public Config {
    endpoints = List.copyOf(endpoints);
    indexUrls = List.copyOf(indexUrls);
    if (!TOKEN.matcher(token).matches()) {
      throw new IllegalArgumentException("a token is one word of ASCII");
    }
    if (deadline.isNegative() || deadline.isZero()) {
      throw new IllegalArgumentException("a deadline is above zero");
    }
  }

  /**
   * Reads TOLLGATE_ENDPOINTS, TOLLGATE_INDEX, TOLLGATE_CA, and TOLLGATE_TOKEN_FILE or else
   * TOLLGATE_TOKEN. If there are no URLs, it names the cluster of {@code tollgate up}.
   */
  public static Config fromEnv() throws IOException, GeneralSecurityException {
    return of(System.getenv());
  }

  /** Is like {@link #fromEnv}, for variables that come from elsewhere. */
  public static Config of(Map<String, String> variables)
      throws IOException, GeneralSecurityException {
    UnaryOperator<String> get = name -> variables.getOrDefault("TOLLGATE_" + name, "");
    List<String> endpoints = words(get.apply("ENDPOINTS"));
    List<String> indexUrls = words(get.apply("INDEX"));
    if (endpoints.isEmpty() && indexUrls.isEmpty()) {
      endpoints = List.of("http://127.0.0.1:7400");
      indexUrls = List.of("http://127.0.0.1:11400");
    }
    String token =
        get.apply("TOKEN_FILE").isEmpty()
            ? get.apply("TOKEN").strip()
            : Bytes.readText(Path.of(get.apply("TOKEN_FILE")));
    SSLContext tls =
        get.apply("CA").isEmpty() ? SSLContext.getDefault() : trusting(Path.of(get.apply("CA")));
    return new Config(endpoints, indexUrls, token, tls, DEFAULT_DEADLINE);
  }

  public Config withDeadline(Duration other) {
    return new Config(endpoints, indexUrls, token, tls, other);
  }

  @Override
  public String toString() {
    return "Config[endpoints=" + endpoints + ", indexUrls=" + indexUrls + "]";
  }

  private static List<String> words(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  private static SSLContext trusting(Path pem) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (var it :
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(Bytes.utf8(Bytes.readText(pem))))) {
      authorities.setCertificateEntry(Integer.toString(authorities.size()), it);
    }
    if (authorities.size() == 0) {
      throw new CertificateException(pem + " holds no certificate");
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }
}
