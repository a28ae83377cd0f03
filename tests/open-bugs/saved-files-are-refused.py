# Takes about 8 s.
"""A file as a spreadsheet or Windows saves it is read, or refused with its true cause. The control saves the same rows plainly."""

from labs.wallets import *

Cluster().init().start()
ann, ben = new_key().address, new_key().address
register("EUR", "--freeze-authority", new_key().address)
importing = ["import", "file", "--decimals", 2, "--check"]
freezing = ["proposal", "freeze", "--from-file", "file", "--asset", "EUR", "--out", "order.json"]
table, names = (
    f"owner;amount\r\n{ann};12,50\r\n{ben};1\xa0234,56\r\n",
    f"Owner,Address,Balance\r\nAnn,{ann},12.50\r\nBen,{ben},1234.56\r\n",
)
cases = [  # the command, the file, the control's file, and words that would name the cause
    (
        "an owner's name beside its address",
        importing,
        names.encode(),
        names.replace("Owner", "Name").encode(),
        "[Rr]ename|column",
    ),
    ("grouped digits in Windows-1252", importing, table.encode("cp1252"), table.encode(), "UTF|encod"),
    (
        "quoted addresses",
        freezing,
        f'"{ann}"\r\n"{ben}"\r\n'.encode(),
        f"{ann}\r\n{ben}\r\n".encode(),
        "quot",
    ),
    (
        "lines that end with CR",
        freezing,
        f"{ann}\r{ben}\r".encode(),
        f"{ann}\n{ben}\n".encode(),
        "line end|carriage|CR",
    ),
    (
        "UTF-16 with a byte order mark",
        freezing,
        f"{ann}\r\n{ben}\r\n".encode("utf-16"),
        f"{ann}\r\n{ben}\r\n".encode("utf-8-sig"),
        "UTF",
    ),
]
faults = []
for name, command, saved, plain, cause in cases:
    open("file", "wb").write(plain if CONTROL else saved)
    if os.path.exists("order.json"):
        os.remove("order.json")
    done = tg(*command, must=False, quiet=True)
    say(name + ":", "read" if done.ok else done.text)
    is_right = "124,706" in done.text or ann in done.text and ben in done.text
    if not (is_right if done.ok else re.search(cause, done.text)):
        faults.append(name)
verdict(faults, "good files are refused with a false cause: " + "; ".join(faults))
