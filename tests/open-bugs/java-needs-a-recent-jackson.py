# Takes about 15 s.
# May not show: the old version may not have been fetched.
"""The SDK "needs Java 17", and names no other need. The program's build pins Jackson 2.18, as a framework's list of versions does.
The script passes if sdk/java/README.md names Jackson. The control has the SDK's own version."""

from labs import jdk
from labs.services import *

need(lambda: glob.glob(SRC + "/target/tools/old-jackson/*.jar"), 0, "old Jackson")
jdk.scene()
jars = (
    jdk.JARS
    if CONTROL
    else glob.glob(SRC + "/target/tools/old-jackson/*.jar") + [it for it in jdk.JARS if "fasterxml" not in it]
)
out = jdk.run(
    """try { new Transfers(config).transfer(shop, new Output(payee, 1), "rent", ""); System.out.println("paid"); }
                 catch (LinkageError e) { System.out.println(e); }""",
    jars,
)
say(out)
verdict(
    out != "paid" and "Jackson" not in open(jdk.JAVA + "/README.md").read(),
    "every transfer fails beside Jackson 2.18",
)
