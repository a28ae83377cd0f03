# Takes about 20 s.
"""One note has a damaged ledger ID in both stores, and the archive is moved by the manual. If `move-archive` refuses and names the note,
it is deleted everywhere, as the manual says, and the command is repeated. `control`: no damage."""

from labs.secure import *

c = Cluster(top="archive_interval_s = 1").init().start()
c.mint((new_key(), 5))
c.archived()
time.sleep(12)
ledger = c.client.ledger.id
c.kill()
note = need(lambda: [it for it in files(A) & files(M) if "/notes/" in it], 0, "note")[0]
for store in A, M:
    text = open(f"{store}/{note}").read()
    assert ledger in text
    if not CONTROL:
        open(f"{store}/{note}", "w").write(text.replace(ledger, ledger[:-1] + "01"[ledger[-1] == "0"], 1))
    shutil.copytree(store, store + "-new")
move = lambda: tg("move-archive", "--archive", A + "-new", "--archive", M + "-new", must=False)
if not (done := move()).ok and os.path.basename(note) in done.text and "damaged" in done.text:
    for store in A, M, A + "-new", M + "-new":
        os.remove(f"{store}/{note}")
    done = move()
verdict(not done.ok, "the move is refused, and the message does not lead to the manual's remedy")
