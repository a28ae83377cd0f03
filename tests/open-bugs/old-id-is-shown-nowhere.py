# Takes about 25 s.
"""After a new disk, the manual says to remove the node's old ID, and not to give its name. So `status` must show that ID,
unless it needs no removal any more. The control looks while the node is still down."""

from labs.wallets import *

c = Cluster().init().start()
ids = lambda: {it["id"]: it for it in json.loads(tg("status", "--json", quiet=True).out)["nodes"]}
old = next(n for n, it in ids().items() if it["name"] == "m1")
c.kill("m1")
if not CONTROL:
    shutil.rmtree("a/m1/data")
    c.start("m1")
    need(lambda: tg("status", "--restartable", must=False, quiet=True).ok, 90, "repair")
time.sleep(6)
text = tg("status", "--all", quiet=True).out
say("\n".join(line for line in text.splitlines() if re.match(r"nodes|NODE|m\d|ALARM node", line)))
is_hidden = old not in ids() and not re.search(rf"\bn{old}\b", text)
is_asked_for = "remove the node's old ID" in open(SRC + "/docs/deployment.md").read()
verdict(
    is_hidden and is_asked_for and f"n{old} is removed" in tg("node", "remove", f"n{old}", must=False).text,
    "the ID that must be removed is in no output of `status`",
)
