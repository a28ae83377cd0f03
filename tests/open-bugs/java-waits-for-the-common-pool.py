# Takes about 45 s.
# May not show: it depends on the version of Java.
"""A call returns once its payment is final. The program's own work, in a parallel stream, keeps Java's common pool busy.
Its main thread then submits a payment to a sound cluster. In the control that work has a pool of its own."""

from labs import jdk
from labs.services import *

jdk.scene()
out = jdk.run(
    f"""
    Client client = new Client(config); Ledger ledger = client.ledger();
    SecretKey issuer = SecretKey.load(java.nio.file.Path.of("a/admin/issuer.key"));
    SignedPayment payment = Draft.mint(List.of(new Output(payee, 1)), client.expiry(Duration.ofMinutes(5))).sign(ledger, issuer);
    CountDownLatch over = new CountDownLatch(1);
    Runnable report = () -> java.util.stream.IntStream.range(0, 16).parallel().forEach(n -> {{ try {{ over.await(); }} catch (Exception e) {{}} }});
    if ({str(CONTROL).lower()}) new ForkJoinPool(3).submit(report); else new Thread(report).start();
    Thread.sleep(1000);
    long began = System.nanoTime(); String outcome = "returned";
    try {{ client.submit(payment); }} catch (TollgateException e) {{ outcome = "threw " + e; }}
    long ms = (System.nanoTime() - began) / 1000000; over.countDown();
    System.out.println("submit " + outcome + " after " + ms + " ms. The payment is " + client.status(payment.id()));
"""
)
say(out)
need(lambda: out.endswith("ACCEPTED"), 0, "accepted payment")
verdict("threw" in out, "a busy common pool leaves every Java call without its answer")
