# Takes about 60 s.
# May not show: it depends on the garbage collector.
"""The Javadoc of `Client` says that it needs no closing. A platform makes a `Transfers` for each of 300 signed tokens, uses it once,
and drops it. The script closes it if it can be closed. In the control one `Transfers` makes all the calls."""

from labs import jdk
from labs.services import *

c, index, shop = jdk.scene()
sign = signer(c)
open("tokens", "w").write("\n".join(sign(shop, f"{900 + n}s") for n in range(300)))
out = jdk.run(
    f"""
    Transfers shared = new Transfers(config); int n = 0;
    for (String token : java.nio.file.Files.readAllLines(java.nio.file.Path.of("tokens"))) {{
      Transfers own = {str(CONTROL).lower()} ? shared : new Transfers(new Config(config.endpoints(), config.indexUrls(), token, config.tls(), config.deadline()));
      own.transfer(shop, new Output(payee, 1), "order " + n++, "");
      if (own != shared && (Object) own instanceof AutoCloseable it) it.close();
    }}
    System.out.println(java.lang.management.ManagementFactory.getThreadMXBean().getPeakThreadCount());
"""
)
say("one caller made 300 transfers, and the JVM had up to", out, "threads")
verdict(int(out) > 200, "dropped clients keep hundreds of threads")
