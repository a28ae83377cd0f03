"""Runs statements with the Java SDK, as sdk/java/check has built it."""

import os
import subprocess as sp

from labs import services as lab

JAVA = lab.SRC + "/sdk/java"
JARS = open(JAVA + "/target/classpath").read().strip().split(":")


def run(body, jars=JARS):
    """Runs these statements with `config`, `shop` and `payee`, and gives what they print. The shop's key is in shop.key."""
    open("Main.java", "w").write(
        """import example.tollgate.*; import java.time.*; import java.util.*; import java.util.concurrent.*;
        public class Main { public static void main(String[] words) throws Exception {
          Config config = Config.fromEnv(); Owner payee = SecretKey.generate().owner();
          Account shop = Account.of(SecretKey.load(java.nio.file.Path.of("shop.key")));"""
        + body
        + "System.exit(0); } }"
    )
    path = ":".join([".", JAVA + "/target/classes", *jars])
    sp.run(["javac", "-cp", path, "Main.java"], check=True)
    d = sp.run(
        ["java", "-Xms1g", "-Xmx2g", "-XX:ActiveProcessorCount=4", "-cp", path, "Main"],
        text=True,
        capture_output=True,
        timeout=200,
        check=False,
    )
    if d.returncode:
        lab.say("cannot tell:", d.stderr[-1500:])
        lab.leave(2)
    return d.stdout.strip()


def scene():
    cluster = lab.Cluster().init().start()
    index = lab.Server().start()
    os.environ["TOLLGATE_INDEX"] = index.url
    shop = lab.SecretKey.generate()
    shop.save("shop.key")
    cluster.mint(*[(shop, 1000)] * 100)
    return cluster, index, shop
